# Service times 12 times apart, and a steeper popularity curve.
version: 1
load: 0.9
cluster: {admission_reserve: 0}
fleet:
  - {servers: 48, fastest: 4ms, slowest: 48ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  groups:
    - {videos: 480, length: 10m, zipf: 1.1}
behavior: {resume_probability: 0.1, leave_probability: 0.3, leave_after: 1m, seek_interval: 10m}
