# full-peak with the premiere's ramp compressed to 90 s and without faults, for comparisons.
version: 1
viewers: 350000
preroll: 80s
warmup: 30s
duration: 2m
fleet:
  - {servers: 1800, channels: 8, fastest: 5ms, slowest: 21ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  segment_bytes: 1024
  groups:
    - {videos: 100000, length: 10m, zipf: 0.8}
premieres:
  - {name: premiere, at: 10s, ramp: 90s, share: 0.142857, length: 20m, announced: true}
windows:
  - {name: peak, at: 100s}
efficiency_window: peak
