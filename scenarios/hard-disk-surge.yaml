# 50 starts a second fill 16 idle hard disks with viewers who never leave. Their windows begin in
# phase, and shrink as the 2 GB of each server fill. Then one server pauses.
extends: overload-films.yaml
load: 0.0035
byte_scale: 0.001
duration: 10m
cluster: {cache_fraction: 0, memory_per_viewer: 2GB}
fleet:
  - {servers: 16, fastest: 10.2ms, seek: 5ms, shift_fraction: 0.75, bytes_per_second: 196MB, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  bitrates: [{mbps: 3}, {mbps: 8}]
  groups:
    - {videos: 600, length: 40m, zipf: 0.5}
players: [{}, {buffer: 60s, no_cmcd: true}]
