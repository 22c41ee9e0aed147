# A template for `vodstore plan`: 12 PB of ladders on 1,800 servers with one hard disk each. Copy it, and
# enter your own hardware, library and audience. It is too large to run as a benchmark.
version: 1
viewers: 350000
cluster:
  fill: 0.625 # the share of the disks that fragments take; replicas get the rest
  storage_cache_bytes: 4GB # of each storage node
  flash_bytes: 650GB
  cache_bytes: 24GB # of each gateway
fleet:
  - servers: 1800
    channels: 1 # disks in each server
    disk_bytes: 16TB
    fastest: 10.2ms # the mean positioning time at 7,200 rpm
    seek: 5ms
    bytes_per_second: 196MB
    hiccup_probability: 0.01
    hiccup: 400ms
    open_operations: 1
catalog:
  ladder: {audio_mbps: 0.128, switch_interval: 2m} # null if each video has one bitrate
  bitrates: [{mbps: 1.5, weight: 18}, {mbps: 3, weight: 27}, {mbps: 5, weight: 32}, {mbps: 8, weight: 16}, {mbps: 15, weight: 7}]
  history: {views_per_video: 100, drift: 0.5, new_share: 0.03} # in a week
  groups:
    - videos: 6150000
      zipf: 0.8
      lengths: [{length: 2m, weight: 35}, {length: 5m, weight: 30}, {length: 10m, weight: 22}, {length: 22m, weight: 10}, {length: 45m, weight: 3}]
# Add any_gateway: true to each player unless the load balancer keeps a stream on one gateway.
players: [{buffer: 30s}, {buffer: 50s}, {buffer_bytes: 60MB}]
behavior: {resume_probability: 0.1, leave_probability: 0.4, leave_after: 27s, watch_time: 15m, seek_interval: 5m, link_speed: 8}
