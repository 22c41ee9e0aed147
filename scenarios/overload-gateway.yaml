# Real segment sizes on fast disks, so that one gateway with little memory is the bottleneck. Run it on
# two cores (taskset -c 0,1), and set viewers to half of what they carry. The arrivals then rise eightfold.
version: 1
viewers: 300
ramp: 40s
warmup: 60s
duration: 5m
cluster: {gateways: 1, flags: {gateway: [--memory-bytes=1GiB]}}
fleet:
  - {servers: 12, channels: 8, fastest: 1ms}
catalog:
  bitrates: [{mbps: 5}]
  groups:
    - {videos: 12, length: 10m, zipf: 0.5}
players: [{}, {no_cmcd: true}]
behavior: {resume_probability: 0.3, seek_interval: 5m, link_speed: 8}
load_changes:
  - {at: 0s, factor: 8}
limits: {admitted_only: true, stall_ratio: 0.01, idle_disks: true}
