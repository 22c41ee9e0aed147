# overload-hard-disk.yaml on slower disks. The leading controller dies during the surge, and its successor pauses.
extends: overload-hard-disk.yaml
duration: 8m
cluster: {storage_cache_bytes: 700MB}
fleet:
  - {servers: 13, fastest: 30ms, seek: 15ms, shift_fraction: 0.75, bytes_per_second: 65MB, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  groups:
    - {videos: 70, length: 22m, zipf: 0.8}
faults:
  - {name: paused, at: 90s, action: pause, target: one-per-set}
  - {name: first, at: 12s, duration: 20s, action: kill, target: controller}
  - {name: second, at: 45s, duration: 40s, action: pause, target: controller}
