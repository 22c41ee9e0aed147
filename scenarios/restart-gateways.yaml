# All gateways are killed and restarted together. Starts fail meanwhile, but no viewer may stall.
version: 1
load: 0.5
preroll: 8s
warmup: 20s
duration: 48s
cluster: {gateways: 8}
fleet:
  - {servers: 120, fastest: 5ms, slowest: 21ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  segment_bytes: 1024
  groups:
    - {videos: 1000, length: 10m, zipf: 0.8}
faults:
  - {at: 8s, duration: 1s, action: kill, target: gateway, count: 8}
limits: {admitted_only: true}
