# peak-eighth.yaml on one hard disk in each server, with the flash and the popularity of hard-disk-flash.yaml.
extends: peak-eighth.yaml
ramp: 300s
warmup: 330s
cluster: {flash_bytes: 750MB, admission_reserve: 0}
fleet:
  - {servers: 225, fastest: 10.2ms, seek: 5ms, shift_fraction: 0.75, bytes_per_second: 196MB, hiccup_probability: 0.01, hiccup: 400ms,
     flash_latency: 100us, flash_bytes_per_second: 500MB}
catalog:
  groups:
    - videos: 18750
      zipf: 0.8
      sample: {of: 40000000, stride: 1067, head: 1125}
      lengths: [{length: 2m, weight: 35}, {length: 5m, weight: 30}, {length: 10m, weight: 22}, {length: 22m, weight: 10}, {length: 45m, weight: 3}]
