# Browsing and long sessions with long buffers and seeks, an unannounced premiere, and a pause.
version: 1
load: 1
cluster: {admission_reserve: 0}
preroll: 15s
warmup: 60s
duration: 3m
fleet:
  - {servers: 48, fastest: 10ms, slowest: 40ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  segment_bytes: 1024
  groups:
    - {videos: 300, length: 5m, zipf: 0.8, weight: 3}
    - {videos: 60, length: 40m, zipf: 0.8}
players: [{}, {buffer: 50s, no_cmcd: true}, {buffer: 96s, no_cmcd: true}]
behavior: {resume_probability: 0.1, leave_probability: 0.5, leave_after: 25s, seek_interval: 5m}
premieres:
  - {name: premiere, at: 0s, ramp: 90s, share: 0.14, length: 10m}
faults:
  - {at: 60s, duration: 60s, action: pause, target: premiere}
