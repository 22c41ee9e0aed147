# capacity-cdn-origin.yaml without view counts, on 15 disks of one size and three speeds. The fast ones are full before they have their share of the load.
extends: capacity-cdn-origin.yaml
viewers_per_disk: 135
cluster: {gateways: 4}
ramp: 60s
warmup: 90s
fleet:
  - &newest {servers: 5, bytes_per_second: 250MB, fastest: 9ms, seek: 4.5ms, shift_fraction: 0.75,
             hiccup_probability: 0.01, hiccup: 400ms, open_operations: 1}
  - {<<: *newest, bytes_per_second: 170MB, fastest: 10.2ms, seek: 5ms}
  - {<<: *newest, bytes_per_second: 110MB, fastest: 13ms, seek: 6ms}
catalog:
  history: null
  groups:
    - videos: 1800
      zipf: 0.8
      sample: {of: 40000000, stride: 120, skip: 2000000}
      lengths: [{length: 2m, weight: 40}, {length: 4m, weight: 40}, {length: 8m, weight: 20}]
