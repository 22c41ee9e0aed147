# A ladder with real segment sizes and no injection, on the 12 slow disks of test/bench/real_size.py. So few videos
# fit that they are equally popular, and that memory is limited to read-ahead.
extends: library-capped-disks.yaml
viewers_per_disk: 25
ramp: 90s
warmup: 105s
duration: 90s
cluster: {gateways: 2, fill: 0.625, memory_per_viewer: 8MB}
fleet:
  - {servers: 12, fastest: 50ms, bytes_per_second: 49MB}
catalog:
  bitrates: [{mbps: 3, weight: 33}, {mbps: 5, weight: 45}, {mbps: 8, weight: 22}]
  groups:
    - {videos: 60, length: 2m}
