# Viewers who seek, an announced premiere for a third of the load, and a pause of one of its servers.
version: 1
load: 0.8
warmup: 60s
duration: 5m
cluster: {gateways: 3, admission_reserve: 0}
fleet:
  - {servers: 36, fastest: 10ms, slowest: 40ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  groups:
    - {videos: 300, zipf: 0.8, lengths: [{length: 5m}, {length: 22m}, {length: 45m}]}
players: [{}, {no_cmcd: true}]
behavior: {resume_probability: 0.1, leave_probability: 0.3, leave_after: 1m, seek_interval: 5m}
premieres:
  - {name: premiere, at: 0s, ramp: 2m, share: 0.33, length: 45m, announced: true}
faults:
  - {at: 90s, action: pause, target: premiere}
windows:
  - {name: peak, at: 2m}
efficiency_window: peak
