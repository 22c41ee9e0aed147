# hard-disk.yaml with real segment sizes and no injection, for a running cluster of 24 machines
# whose disks are capped at 40 operations and 100 MiB a second.
extends: hard-disk.yaml
viewers_per_disk: 85
byte_scale: 1
cluster: {no_injection: true}
fleet:
  - {servers: 24, fastest: 25ms, bytes_per_second: 100MiB}
catalog:
  groups:
    - videos: 360
      zipf: 0.8
      sample: {of: 40000000, stride: 75, head: 1}
      lengths: [{length: 2m, weight: 35}, {length: 5m, weight: 30}, {length: 10m, weight: 22}, {length: 22m, weight: 10}, {length: 45m, weight: 3}]
