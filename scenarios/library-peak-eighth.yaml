# An eighth of library-full-peak.yaml's servers, videos and viewers.
extends: library-full-peak.yaml
viewers: 43750
cluster: {gateways: 12}
fleet:
  - {servers: 225, fastest: 10.2ms, seek: 5ms, shift_fraction: 0.75, bytes_per_second: 196MB, hiccup_probability: 0.01, hiccup: 400ms,
     open_operations: 1, flash_latency: 100us, flash_bytes_per_second: 500MB}
catalog:
  groups:
    - videos: 9000
      zipf: 0.8
      sample: {of: 40000000, stride: 8, head: 300}
      lengths: [{length: 2m, weight: 35}, {length: 5m, weight: 30}, {length: 10m, weight: 22}, {length: 22m, weight: 10}, {length: 45m, weight: 3}]
