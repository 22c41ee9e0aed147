# hard-disk.yaml with this fleet's share of 6.4 TB of gateway caches: 171 GB for 48 of 1,800 servers.
extends: hard-disk.yaml
viewers_per_disk: 160
cluster: {gateways: 4, cache_bytes: 42.67GB}
ramp: 5m
warmup: 6m
