# Viewers arrive at twice the roofline and retry. With admission at its limit, one server per set
# pauses. Then the load falls to half of the roofline.
extends: unequal.yaml
load: 0.8
cluster: {admission_reserve: 0.2} # the default
duration: 420s
behavior: {resume_probability: 0.1, leave_probability: 0.3, leave_after: 1m, seek_interval: 10m, retries: 3}
load_changes:
  - {at: 0s, factor: 2.5}
  - {at: 370s, factor: 0.625}
faults:
  - {name: paused, at: 70s, duration: 300s, action: pause, target: one-per-set, limits: {admitted_only: true, min_efficiency: 0.8}}
limits: {admitted_only: true}
windows:
  - {name: recovered, at: 400s, limits: {}}
efficiency_window: paused
