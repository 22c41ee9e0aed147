# An unannounced crowd of the size of premiere.yaml arrives within 60 s, in the middle of a video.
# Admitted viewers must not stall, and refusals must end within 30 s of the last arrival.
# Slow servers and 8 gateways keep request coalescing from absorbing the crowd.
version: 1
load: 0.85
duration: 110s
cluster: {gateways: 8, admission_reserve: 0}
fleet:
  - {servers: 96, fastest: 30ms, slowest: 60ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  groups:
    - {videos: 400, length: 10m, zipf: 0.8}
behavior: {resume_probability: 0.1, leave_probability: 0.3, leave_after: 1m, seek_interval: 10m, retries: 30}
premieres:
  - {name: crowd, at: 0s, ramp: 60s, share: 0.8, length: 10m, position: 4m}
faults:
  - {at: 30s, action: pause, target: crowd}
limits: {admitted_only: true}
windows:
  - {name: settled, at: 90s, limits: {no_refusals: true}}
efficiency_window: settled
