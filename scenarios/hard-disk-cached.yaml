# hard-disk.yaml with 6.4 TB of cache memory divided among 1,800 storage nodes.
extends: hard-disk.yaml
viewers_per_disk: 160
cluster: {storage_cache_bytes: 3.56GB}
ramp: 5m
warmup: 6m
