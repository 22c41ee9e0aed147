# Assigned memory serves much of a skewed catalog at the admission limit. The node with the most read video
# pauses, and later all storage nodes restart in turn, which empties that memory.
extends: hard-disk-library.yaml
viewers_per_disk: 45
duration: 7m
cluster: {gateways: 2, memory_per_viewer: 0, storage_cache_bytes: 12GB, extra_copy_fraction: 0.5}
fleet:
  - {servers: 13, fastest: 30ms, seek: 15ms, shift_fraction: 0.75, bytes_per_second: 65MB, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  history: {views_per_video: 1000, drift: 0.1}
  groups:
    - {videos: 150, length: 22m, zipf: 1}
behavior: {leave_probability: 0, watch_time: 0s}
load_changes:
  - {at: -15s, factor: 20} # after the ramp, whose viewers must not be refused
faults:
  - {name: paused, at: 90s, duration: 1m, action: pause, target: hottest}
  - {name: restarts, at: 190s, duration: 130s, action: restart, target: storage, count: 13}
windows:
  - {name: afterwards, at: 320s}
limits: {admitted_only: true, stall_ratio: 0.01}
