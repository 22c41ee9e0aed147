# One point of the scaling curve: the servers and viewers of "unequal", with 55 videos for each server.
version: 1
load: 0.92
preroll: 20s
warmup: 60s
duration: 60s
fleet:
  - {servers: 108, fastest: 5ms, slowest: 20ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  segment_bytes: 1024
  groups:
    - {videos: 6000, length: 10m, zipf: 0.8}
behavior: {resume_probability: 0.1, leave_probability: 0.3, leave_after: 1m, seek_interval: 10m}
