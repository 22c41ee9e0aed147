# hard-disk-library.yaml with real segment sizes and no injection, for a running cluster of 24 machines whose
# disks hold 8 GiB and are capped at 40 operations and 100 MiB a second. So few videos fit that they are
# equally popular, and that memory is limited to read-ahead.
extends: hard-disk-library.yaml
viewers_per_disk: 45
byte_scale: 1
metadata_byte_scale: 1
cluster: {no_injection: true, memory_per_viewer: 10MB, gateway_memory_share: 0}
fleet:
  - {servers: 24, fastest: 25ms, bytes_per_second: 100MiB}
catalog:
  history: null
  groups:
    - {videos: 130, lengths: [{length: 2m, weight: 54}, {length: 5m, weight: 46}]}
