# 36 starts a second fill 13 idle hard disks with viewers who never leave early. They share long
# windows at first, and seeks then disperse them. One server pauses for the rest of the run.
version: 1
viewers: 10
byte_scale: 0.001
warmup: 2s
duration: 1290s
cluster: {storage_cache_bytes: 2080MB} # 16 MB for each of 130 viewers
fleet:
  - {servers: 13, fastest: 10.2ms, seek: 5ms, shift_fraction: 0.75, bytes_per_second: 196MB, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  bitrates: [{mbps: 1.5, weight: 18}, {mbps: 3, weight: 27}, {mbps: 5, weight: 32}, {mbps: 8, weight: 16}, {mbps: 15, weight: 7}]
  groups:
    - {videos: 200, length: 22m, zipf: 0.8}
players: [{}, {no_cmcd: true}]
behavior: {seek_interval: 5m}
load_changes:
  - {at: 0s, factor: 3460}
faults:
  - {name: paused, at: 90s, action: pause, target: one-per-set}
limits: {admitted_only: true, stall_ratio: 0.003}
efficiency_window: paused
