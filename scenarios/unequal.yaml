# The headline: unequal servers, Zipf popularity, 1% x 400 ms hiccups, no cache.
version: 1
load: 0.9
cluster: {admission_reserve: 0}
fleet:
  - {servers: 48, fastest: 5ms, slowest: 20ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  groups:
    - {videos: 480, length: 10m, zipf: 0.8}
behavior: {resume_probability: 0.1, leave_probability: 0.3, leave_after: 1m, seek_interval: 10m}
