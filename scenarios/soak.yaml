# Two hours of viewers who watch whole videos, with uploads. The report has each process's memory.
version: 1
load: 0.7
preroll: 15s
warmup: 96s
duration: 2h
cluster: {cache_fraction: 0.005}
fleet:
  - {servers: 24, fastest: 5ms, slowest: 20ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  groups:
    - {videos: 160, length: 10m, zipf: 0.8, weight: 9}
    - {videos: 8, length: 2h, zipf: 0.8, weight: 1}
  drift: {interval: 5m, ranks: 3}
players:
  - {weight: 3}
  - {weight: 1, buffer: 96s, separate_audio: true, no_cmcd: true}
uploads: {interval: 1m, length: 2m}
