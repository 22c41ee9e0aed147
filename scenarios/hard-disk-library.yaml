# The headline: a library of 40 million ladders, on 24 of its 1,800 hard disks. Each request reaches any
# gateway, and about three quarters of the starts are cold.
extends: hard-disk-ladder.yaml
viewers_per_disk: 110
metadata_byte_scale: 0.001
# For each viewer, 16 MB on the storage nodes and 7 MB on the gateways: the default cache of 100 machines
# with 64 GB, over 350,000 viewers.
cluster: {gateways: 12, memory_per_viewer: 23MB, gateway_memory_share: 0.304}
fleet:
  - {servers: 24, fastest: 10.2ms, seek: 5ms, shift_fraction: 0.75, bytes_per_second: 196MB, hiccup_probability: 0.01, hiccup: 400ms,
     open_operations: 1, flash_latency: 100us, flash_bytes_per_second: 500MB}
catalog:
  history: {views_per_video: 15, drift: 0.5, new_share: 0.03} # a mean of 1,000 starts a second, half of the peak
  groups:
    - videos: 3600
      zipf: 0.8
      sample: {of: 40000000, stride: 75, head: 200} # 1,800 servers / 24
      lengths: [{length: 2m, weight: 35}, {length: 5m, weight: 30}, {length: 10m, weight: 22}, {length: 22m, weight: 10}, {length: 45m, weight: 3}]
players:
  - {buffer: 30s, any_gateway: true}
  - {buffer: 30s, any_gateway: true, no_cmcd: true}
  - {buffer: 50s, any_gateway: true} # ExoPlayer
  - {buffer: 50s, any_gateway: true, no_cmcd: true}
  - {buffer_bytes: 60MB, any_gateway: true} # hls.js
  - {buffer_bytes: 60MB, any_gateway: true, no_cmcd: true}
