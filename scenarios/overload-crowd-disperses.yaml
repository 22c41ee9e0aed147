# A crowd that does not seek arrives for 2 minutes, with nine times the uncached capacity.
# Each gateway caches a twentieth of its episode. A server pauses, and then the viewers begin to seek.
version: 1
viewers: 10
warmup: 2s
duration: 15m
cluster: {gateways: 3, cache_bytes: 280kB}
fleet:
  - {servers: 24, fastest: 10ms, slowest: 20ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  groups:
    - {videos: 1, length: 45m, weight: 999}
    - {videos: 400, length: 10m, zipf: 0.8}
players: [{}, {no_cmcd: true, any_gateway: true}]
load_changes:
  - {at: 0s, factor: 14000}
  - {at: 2m, factor: 0}
behavior_changes:
  - {at: 3m, seek_interval: 5m}
faults:
  - {name: paused, at: 100s, action: pause, target: one-per-set}
limits: {admitted_only: true, stall_ratio: 0.01}
efficiency_window: paused
