# 25 starts a second fill an idle cluster with viewers of 30-minute films. Their hit ratio is high
# at first, because all are near the beginning. Then the fastest server pauses.
version: 1
load: 0.01
warmup: 2s
duration: 20m
cluster: {cache_fraction: 0.018}
fleet:
  - {servers: 16, fastest: 5ms, slowest: 20ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  groups:
    - {videos: 60, length: 30m, zipf: 0.8}
players: [{}, {no_cmcd: true}]
load_changes:
  - {at: 0s, factor: 8500}
faults:
  - {name: paused, at: 100s, action: pause, target: one-per-set}
limits: {admitted_only: true}
efficiency_window: paused
