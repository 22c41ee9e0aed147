# A small, short run that shows whether a build and a machine work.
version: 1
load: 0.5
preroll: 2s
warmup: 4s
duration: 10s
fleet:
  - {servers: 16, fastest: 5ms, slowest: 20ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  groups:
    - {videos: 40, length: 2m, zipf: 0.8}
behavior: {seek_interval: 1m}
