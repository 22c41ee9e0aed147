# At 70% of the capacity, the fastest server of the hottest video pauses.
extends: unequal.yaml
load: 0.65
cluster: {admission_reserve: 0.2} # the default
faults:
  - {at: 5s, action: pause, target: hottest}
