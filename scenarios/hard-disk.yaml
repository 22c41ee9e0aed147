# Single files on 48 hard disks, with mixed bitrates and players, and memory for read-ahead only.
version: 1
viewers_per_disk: 140
byte_scale: 0.001
wait_for_replicas: true
preroll: 1s
ramp: 2m
warmup: 135s
duration: 75s
cluster: {memory_per_viewer: 16MB, admission_reserve: 0}
fleet:
  # 7,200 rpm: 1 ms to settle, a mean of 5 ms to travel, and half a rotation.
  - {servers: 48, fastest: 10.2ms, seek: 5ms, shift_fraction: 0.75, bytes_per_second: 196MB, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  bitrates: # mean 5 Mbit/s
    - {mbps: 1.5, weight: 18}
    - {mbps: 3, weight: 27}
    - {mbps: 5, weight: 32}
    - {mbps: 8, weight: 16}
    - {mbps: 15, weight: 7}
  groups:
    - videos: 4000
      zipf: 0.8
      sample: {of: 40000000, stride: 37.5, head: 8} # 1,800 servers / 48
      lengths: # mean 8 minutes
        - {length: 2m, weight: 35}
        - {length: 5m, weight: 30}
        - {length: 10m, weight: 22}
        - {length: 22m, weight: 10}
        - {length: 45m, weight: 3}
players:
  - {buffer: 30s, any_gateway: true}
  - {buffer: 30s, no_cmcd: true}
  - {buffer: 50s} # ExoPlayer
  - {buffer: 50s, no_cmcd: true, any_gateway: true}
  - {buffer_bytes: 60MB} # hls.js
  - {buffer_bytes: 60MB, no_cmcd: true}
behavior: {resume_probability: 0.1, leave_probability: 0.4, leave_after: 27s, watch_time: 15m, seek_interval: 5m, link_speed: 8}
