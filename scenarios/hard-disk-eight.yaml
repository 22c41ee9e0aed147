# hard-disk.yaml with 8 disks in each of 12 servers.
extends: hard-disk.yaml
viewers_per_disk: 132
cluster: {gateways: 4}
fleet:
  - {servers: 12, channels: 8, fastest: 10.2ms, seek: 5ms, shift_fraction: 0.75, bytes_per_second: 196MB, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  groups:
    - videos: 10000
      zipf: 0.8
      sample: {of: 40000000, stride: 14, head: 20}
      lengths: [{length: 2m, weight: 35}, {length: 5m, weight: 30}, {length: 10m, weight: 22}, {length: 22m, weight: 10}, {length: 45m, weight: 3}]
