# At 70% of the capacity, two servers are drained.
extends: unequal.yaml
load: 0.65
cluster: {admission_reserve: 0.2} # the default
faults:
  - {at: 5s, action: drain, target: storage, count: 2, limits: {min_spare_use: 0.5}}
