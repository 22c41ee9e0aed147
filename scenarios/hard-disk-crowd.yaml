# An unannounced crowd for one episode joins a fleet at 44% load, with small gateway caches. A gateway restarts.
extends: hard-disk.yaml
viewers_per_disk: 300
duration: 10m
cluster: {gateways: 3, memory_per_viewer: 0, storage_cache_bytes: 2080MB, cache_bytes: 256MB, admission_reserve: 0.2} # the default reserve
fleet:
  - {servers: 16, fastest: 10.2ms, seek: 5ms, shift_fraction: 0.75, bytes_per_second: 196MB, hiccup_probability: 0.01, hiccup: 400ms}
premieres:
  - {name: crowd, at: 0s, ramp: 2m, share: 0.8, length: 45m}
faults:
  - {at: 40s, duration: 5s, action: kill, target: gateway}
limits: {no_refusals: true}
