# Ladders on 24 cloud volumes, which answer in a millisecond until they have spent their 40 operations
# a second. The fleet runs at half of its capacity, and then the arrivals quadruple.
extends: hard-disk-ladder.yaml
viewers_per_disk: 30
metadata_byte_scale: 0.001
duration: 8m
cluster: {memory_per_viewer: 64MB}
fleet:
  - {servers: 24, fastest: 1ms, shift_fraction: 0.5, bytes_per_second: 1GB, limit_operations_per_second: 40, limit_bytes_per_second: 100MiB, burst: 1s}
load_changes:
  - {at: 0s, factor: 4}
faults:
  - {name: paused, at: 3m, action: pause, target: one-per-set}
limits: {admitted_only: true, stall_ratio: 0.01}
efficiency_window: paused
