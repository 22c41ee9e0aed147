# A cluster without replicas or view counts is offered 220 viewers for each disk, and carries about 185 with replicas.
# Its catalog is about 1/250 of what such disks hold, so the replicas take as much less time.
# Run it with test/bench/new_cluster.py.
extends: hard-disk-library.yaml
viewers_per_disk: 88
wait_for_replicas: false
ramp: 40s
warmup: 45s
duration: 11m
load_changes: [{at: -45s, factor: 2.5}]
cluster: {gateways: 3, memory_per_viewer: 30MB, gateway_memory_share: 0, extra_copy_fraction: 0.5}
fleet:
  - {servers: 13, fastest: 10.2ms, seek: 5ms, shift_fraction: 0.75, bytes_per_second: 196MB, hiccup_probability: 0.01, hiccup: 400ms, open_operations: 1}
catalog:
  history: null
  groups:
    - {videos: 160, zipf: 0.5, lengths: [{length: 2m, weight: 35}, {length: 5m, weight: 30}, {length: 10m, weight: 22}, {length: 22m, weight: 10}, {length: 45m, weight: 3}]}
limits: {admitted_only: true}
