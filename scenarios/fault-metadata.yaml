# At 70% of the capacity, the metadata leader dies.
extends: unequal.yaml
load: 0.65
faults:
  - {at: 5s, action: kill, target: metadata}
