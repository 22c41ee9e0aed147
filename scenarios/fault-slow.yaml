# At 70% of the capacity, the fastest server of the hottest video becomes 10 times slower.
extends: unequal.yaml
load: 0.65
cluster: {admission_reserve: 0.2} # the default
faults:
  - {at: 5s, action: slow, target: hottest, factor: 10}
