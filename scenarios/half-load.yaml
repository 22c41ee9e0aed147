# Half of the capacity: starts and seeks must not wait for a 400 ms hiccup.
extends: unequal.yaml
load: 0.45
cluster: {admission_reserve: 0.2} # the default
behavior: {resume_probability: 0.1, leave_probability: 0.3, leave_after: 1m, seek_interval: 2m}
limits: {delay: 250ms}
