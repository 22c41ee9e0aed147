# Playback takes about 80% of the disks of a cluster without replicas. The catalog is too large for the replicas
# of one trial to lower that much.
extends: new-cluster-overload.yaml
viewers_per_disk: 78
load_changes: []
ramp: 90s
warmup: 3m # The copies that began on idle disks end meanwhile.
duration: 3m
cluster: {memory_per_viewer: 23MB}
catalog:
  groups:
    - {videos: 1000, zipf: 0.2, lengths: [{length: 2m, weight: 35}, {length: 5m, weight: 30}, {length: 10m, weight: 22}, {length: 22m, weight: 10}, {length: 45m, weight: 3}]}
limits: {admitted_only: false}
