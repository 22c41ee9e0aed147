# Short clips whose 20 most popular titles are replaced every 5 s.
version: 1
load: 0.85
cluster: {admission_reserve: 0}
fleet:
  - {servers: 48, fastest: 5ms, slowest: 20ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  groups:
    - {videos: 3000, length: 32s, zipf: 1.0}
  drift: {interval: 5s, ranks: 20}
