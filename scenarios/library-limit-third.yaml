# library-limit-eighth.yaml at a third of the full size.
extends: library-limit-eighth.yaml
viewers: 116667
cluster: {gateways: 33}
fleet:
  - {servers: 600, fastest: 10.2ms, seek: 5ms, shift_fraction: 0.75, bytes_per_second: 196MB, hiccup_probability: 0.01, hiccup: 400ms, open_operations: 1}
catalog:
  groups:
    - videos: 24000
      zipf: 0.8
      sample: {of: 40000000, stride: 3, head: 800}
      lengths: [{length: 2m, weight: 35}, {length: 5m, weight: 30}, {length: 10m, weight: 22}, {length: 22m, weight: 10}, {length: 45m, weight: 3}]
