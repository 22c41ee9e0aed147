# capacity-clips.yaml on 15 disks of three generations. The old ones are also small, so they have little space for replicas.
extends: capacity-clips.yaml
viewers_per_disk: 140
cluster: {gateways: 4}
fleet:
  - &newest {servers: 5, disk_bytes: 20TB, bytes_per_second: 220MB, fastest: 10.2ms, seek: 5ms, shift_fraction: 0.75,
             hiccup_probability: 0.01, hiccup: 400ms, open_operations: 1}
  - {<<: *newest, disk_bytes: 16TB, bytes_per_second: 160MB}
  - {<<: *newest, disk_bytes: 12TB, bytes_per_second: 100MB}
catalog:
  groups:
    - {videos: 9000, zipf: 0.8, length: 1m, sample: {of: 40000000, stride: 120, head: 500}}
