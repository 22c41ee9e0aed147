# A cluster without replicas or view counts is offered more than its full capacity from the start. Its catalog is
# about 1/300 of what such disks hold, so the replicas take as much less time. test/bench/new_cluster.py prints the progress.
extends: hard-disk-library.yaml
viewers_per_disk: 220
wait_for_replicas: false
ramp: 40s
warmup: 45s
duration: 20m
cluster: {gateways: 3, memory_per_viewer: 12MB, gateway_memory_share: 0, extra_copy_fraction: 0.5}
fleet:
  - {servers: 13, fastest: 10.2ms, seek: 5ms, shift_fraction: 0.75, bytes_per_second: 196MB, hiccup_probability: 0.01, hiccup: 400ms, open_operations: 1}
catalog:
  history: null
  groups:
    - {videos: 160, zipf: 0.5, lengths: [{length: 2m, weight: 35}, {length: 5m, weight: 30}, {length: 10m, weight: 22}, {length: 22m, weight: 10}, {length: 45m, weight: 3}]}
limits: {admitted_only: true}
