# An unannounced crowd of five times the uncached capacity joins a fleet at 44% load. Each gateway caches
# its whole episode, and one of them restarts. Nobody may be refused after the first 20 s.
version: 1
load: 5.44
duration: 20m
cluster: {gateways: 3, cache_bytes: 7MB}
fleet:
  - {servers: 24, fastest: 10ms, slowest: 20ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  groups:
    - {videos: 400, length: 10m, zipf: 0.8}
players: [{}, {no_cmcd: true, any_gateway: true}]
behavior: {resume_probability: 0.1, leave_probability: 0.3, leave_after: 1m, seek_interval: 10m}
premieres:
  - {name: crowd, at: 0s, ramp: 60s, share: 0.919, length: 45m}
faults:
  - {at: 30s, duration: 5s, action: kill, target: gateway}
limits: {admitted_only: true}
windows:
  - {name: observed, at: 20s, limits: {no_refusals: true}}
