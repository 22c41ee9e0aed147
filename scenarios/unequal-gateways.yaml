# Ladders on disks with spare time, so that the gateways' CPU time is the limit. Two gateways have a CPU each, and two
# share one. Equal shares of the work would use only two of these three CPUs. It needs 6 CPUs.
version: 1
viewers: 4200
byte_scale: 0.001
metadata_byte_scale: 0.001
wait_for_replicas: true
preroll: 1s
ramp: 45s
warmup: 55s
duration: 30s
cluster: {gateways: 4, gateway_cpus: [0, 1, 2, 2], memory_per_viewer: 23MB, gateway_memory_share: 0.304, extra_copy_fraction: 0.9}
fleet:
  - {servers: 12, channels: 16, fastest: 10.2ms, seek: 5ms, shift_fraction: 0.75, bytes_per_second: 196MB}
catalog:
  bitrates: [{mbps: 1.5, weight: 1}, {mbps: 3, weight: 2}, {mbps: 5, weight: 1}]
  ladder: {audio_mbps: 0.128, switch_interval: 2m}
  history: {views_per_video: 15, drift: 0.5, new_share: 0.03}
  groups:
    - {videos: 400, length: 10m, zipf: 0.3}
players:
  - {buffer: 30s, any_gateway: true}
  - {buffer: 30s, any_gateway: true, no_cmcd: true}
behavior: {resume_probability: 0.1, leave_probability: 0.4, leave_after: 27s, watch_time: 15m, seek_interval: 5m, link_speed: 8}
