# At 70% of the capacity, the fastest server of the hottest video becomes 10 times slower.
version: 1
load: 0.65
fleet:
  - {servers: 48, fastest: 5ms, slowest: 20ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  groups:
    - {videos: 480, length: 10m, zipf: 0.8}
behavior: {resume_probability: 0.1, leave_probability: 0.3, leave_after: 1m, seek_interval: 10m}
faults:
  - {at: 5s, action: slow, target: hottest, factor: 10}
