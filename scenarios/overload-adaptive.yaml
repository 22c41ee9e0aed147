# Adaptive players keep 13 hard disks at the admission limit, with one server paused. Every read then takes half as long again.
extends: hard-disk-ladder.yaml
viewers_per_disk: 90
metadata_byte_scale: 0.001
wait_for_replicas: false
duration: 7m
cluster: {memory_per_viewer: 24MB}
fleet:
  - {servers: 13, fastest: 10.2ms, seek: 5ms, shift_fraction: 0.75, bytes_per_second: 196MB, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  groups:
    - {videos: 200, length: 45m, zipf: 0.5}
players:
  - {adaptation: hls.js, buffer_bytes: 60MB, any_gateway: true}
  - {adaptation: hls.js, buffer_bytes: 60MB, any_gateway: true, no_cmcd: true}
  - {adaptation: shaka, cmsd: true, buffer: 14s, any_gateway: true}
  - {adaptation: shaka, cmsd: true, buffer: 14s, any_gateway: true, no_cmcd: true}
  - {adaptation: dash.js, buffer: 22s, any_gateway: true}
  - {adaptation: dash.js, buffer: 22s, any_gateway: true, no_cmcd: true}
behavior: {leave_probability: 0, watch_time: 0s} # Departures would soon end the overload.
load_changes:
  - {at: -15s, factor: 12}
faults:
  - {name: paused, at: 1m, action: pause, target: one-per-set}
  - {name: slow, at: 150s, duration: 3m, action: slow, target: storage, count: 12, factor: 1.5}
windows:
  - {name: full, at: 1m, duration: 90s}
  - {name: restored, at: 390s}
limits: {admitted_only: true, stall_ratio: 0.01}
efficiency_window: full
