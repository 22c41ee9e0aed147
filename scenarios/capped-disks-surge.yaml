# capped-disks.yaml at half of its capacity. The arrivals then quadruple.
extends: capped-disks.yaml
viewers_per_disk: 42
duration: 8m
cluster: {memory_per_viewer: 32MB, admission_reserve: 0.2} # the default reserve
load_changes:
  - {at: 0s, factor: 4}
limits: {admitted_only: true, stall_ratio: 0.01}
