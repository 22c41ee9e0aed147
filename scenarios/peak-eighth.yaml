# full-peak.yaml with one channel per server and an eighth of the viewers, in 4 minutes. It has the
# same fleet and catalog, and needs a fifth of the cores. Apply the faults by hand.
version: 1
viewers: 43750
preroll: 40s
warmup: 30s
duration: 4m
fleet:
  - {servers: 1800, fastest: 5ms, slowest: 21ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  segment_bytes: 1024
  groups:
    - {videos: 100000, length: 10m, zipf: 0.8}
premieres:
  - {name: premiere, at: 0s, ramp: 210s, share: 0.142857, length: 20m, announced: true}
windows:
  - {name: pause-premiere-server, at: 40s, duration: 40s}
  - {name: storage-power-loss, at: 80s, duration: 40s}
  - {name: kill-gateway, at: 120s, duration: 40s}
  - {name: kill-controller, at: 160s, duration: 40s}
  - {name: peak, at: 210s}
efficiency_window: peak
