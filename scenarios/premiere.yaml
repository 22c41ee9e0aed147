# An announced premiere that needs over 4 times the rate of its 12 servers, the fastest of which
# pauses during the ramp. The warm-up is the notice period.
# Slow servers and 8 gateways keep request coalescing from absorbing the crowd.
version: 1
load: 0.87
warmup: 40s
duration: 150s
cluster: {gateways: 8, admission_reserve: 0}
fleet:
  - {servers: 96, fastest: 30ms, slowest: 60ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  groups:
    - {videos: 400, length: 10m, zipf: 0.8}
behavior: {resume_probability: 0.1, leave_probability: 0.3, leave_after: 1m, seek_interval: 10m}
premieres:
  - {name: premiere, at: 0s, ramp: 120s, share: 0.8, length: 10m, announced: true}
faults:
  - {at: 60s, action: pause, target: premiere}
windows:
  - {name: peak, at: 120s}
efficiency_window: peak
