# The site of the outage-*.yaml files at 90% of its capacity, without a fault: 16 slow disks in 4 zones.
version: 1
viewers: 345
preroll: 1s
ramp: 110s
warmup: 130s
duration: 90s
metadata_byte_scale: 0.004
wait_for_replicas: true
cluster: {gateways: 3, zones: 4, storage_cache_bytes: 3MB, cache_bytes: 1MB}
fleet:
  - {servers: 16, fastest: 60ms, shift_fraction: 0.75, bytes_per_second: 133kB}
catalog:
  segment_bytes: 10000
  groups:
    - {videos: 200, length: 20m, zipf: 0.5}
players: [{}, {no_cmcd: true, any_gateway: true}]
behavior: {resume_probability: 0.5, watch_time: 5m, seek_interval: 10m}
limits: {no_refusals: true}
