# Sovira's peak, for a running cluster and many shards: 300,000 viewers and a premiere of 50,000 are
# 76% of the roofline. Apply the faults by hand at the start of the declared windows.
version: 1
viewers: 350000
preroll: 3m
warmup: 30s
duration: 12m
fleet:
  - {servers: 1800, channels: 8, fastest: 5ms, slowest: 21ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  segment_bytes: 1024
  groups:
    - {videos: 100000, length: 10m, zipf: 0.8}
premieres:
  - {name: premiere, at: 1m, ramp: 10m, share: 0.142857, length: 20m, announced: true}
windows:
  - {name: pause-premiere-server, at: 3m, duration: 2m}
  - {name: storage-power-loss, at: 5m, duration: 2m}
  - {name: kill-gateway, at: 7m, duration: 2m}
  - {name: kill-controller, at: 9m, duration: 2m}
  - {name: peak, at: 11m}
efficiency_window: peak
