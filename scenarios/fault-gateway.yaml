# At 70% of the capacity, one of the two gateways dies.
extends: unequal.yaml
load: 0.65
faults:
  - {at: 5s, action: kill, target: gateway}
