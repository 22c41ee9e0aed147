# A smaller, slower version of unequal.yaml that needs about one core, for comparing many policies.
version: 1
load: 0.88
cluster: {admission_reserve: 0}
warmup: 35s
duration: 60s
fleet:
  - {servers: 32, fastest: 8ms, slowest: 40ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  segment_bytes: 2048
  groups:
    - {videos: 200, length: 3m, zipf: 0.9}
behavior: {resume_probability: 0.1, leave_probability: 0.3, leave_after: 1m, seek_interval: 10m}
