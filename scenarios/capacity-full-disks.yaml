# capacity-library.yaml on disks that leave 5% of the stored bytes for replicas, beside the 5% that stay free.
extends: capacity-library.yaml
cluster: {fill: 0.907}
