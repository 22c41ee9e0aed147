# A few fast servers with 70% of the capacity, and many slow ones. Placement decides the capacity.
version: 1
load: 0.88
cluster: {admission_reserve: 0}
duration: 60s
fleet:
  - {servers: 8, channels: 4, fastest: 20ms, slowest: 20ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}
  - {servers: 40, fastest: 40ms, slowest: 100ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  groups:
    - {videos: 200, length: 4m, zipf: 0.8}
behavior: {resume_probability: 0.1, leave_probability: 0.3, leave_after: 1m, seek_interval: 10m}
