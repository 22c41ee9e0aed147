# At 70% of the capacity, one of the two gateways dies.
extends: unequal.yaml
load: 0.65
cluster: {admission_reserve: 0.2} # the default
faults:
  - {at: 5s, action: kill, target: gateway}
