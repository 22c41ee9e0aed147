# capacity-library.yaml on 18 servers with 3 disks each, of three generations.
extends: capacity-library.yaml
viewers_per_disk: 85
fleet:
  - &newest {servers: 6, channels: 3, disk_bytes: 20TB, bytes_per_second: 220MB, fastest: 10.2ms, seek: 5ms, shift_fraction: 0.75,
             hiccup_probability: 0.01, hiccup: 400ms, open_operations: 1}
  - {<<: *newest, disk_bytes: 16TB, bytes_per_second: 160MB}
  - {<<: *newest, disk_bytes: 12TB, bytes_per_second: 100MB}
catalog:
  groups:
    - videos: 4000
      zipf: 0.8
      sample: {of: 40000000, stride: 33.3, head: 200} # 1,800 disks / 54
      lengths: [{length: 2m, weight: 35}, {length: 5m, weight: 30}, {length: 10m, weight: 22}, {length: 22m, weight: 10}, {length: 45m, weight: 3}]
