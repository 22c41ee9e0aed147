# At 70% of the capacity, the 4 fastest servers of the hottest video die.
extends: unequal.yaml
load: 0.65
cluster: {admission_reserve: 0.2} # the default
faults:
  - {at: 5s, action: kill, target: hottest, count: 4}
