# Every gateway serves streams of every other. 30 storage nodes fall silent at once, and then one gateway is slow to
# three degrees, the last of them while the nodes are silent again. No viewer may stall, and none of it may last.
version: 1
viewers: 4000
ramp: 20s
warmup: 40s
duration: 170s
cluster: {gateways: 6, zones: 8}
fleet:
  - {servers: 240, channels: 2, fastest: 5ms, slowest: 15ms}
catalog:
  segment_bytes: 1024
  groups:
    - {videos: 400, length: 10m, zipf: 0.6}
players: [{any_gateway: true}, {any_gateway: true, no_cmcd: true}]
behavior: {resume_probability: 0.5, watch_time: 3m, seek_interval: 4m}
faults:
  - {name: silent-nodes, at: 5s, duration: 30s, action: pause, target: zone-0, limits: {admitted_only: false}}
  - {name: slow-4, at: 45s, duration: 25s, action: slow, target: gateway-1, factor: 4}
  - {name: slow-15, at: 75s, duration: 25s, action: slow, target: gateway-1, factor: 15}
  - {name: slow-50, at: 105s, duration: 30s, action: slow, target: gateway-1, factor: 50}
  - {name: silent-nodes-again, at: 110s, duration: 25s, action: pause, target: zone-1}
limits: {admitted_only: true}
windows:
  - {name: recovered, at: 145s, limits: {admitted_only: false, no_refusals: true}}
