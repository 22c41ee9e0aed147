# capacity-library.yaml on disks that are 91% full, which left 5% of the stored bytes for replicas in v0.7.0.
extends: capacity-library.yaml
cluster: {fill: 0.907}
