# hard-disk.yaml with 6.4 TB of cache memory divided among 1,800 storage nodes. This fleet's share holds
# 570 videos, so twice as many have a popularity of their own.
extends: hard-disk.yaml
viewers_per_disk: 135
ramp: 200s
warmup: 240s
cluster: {storage_cache_bytes: 3.56GB}
catalog:
  groups:
    - videos: 4000
      zipf: 0.8
      sample: {of: 40000000, stride: 37.5, head: 1140}
      lengths:
        - {length: 2m, weight: 35}
        - {length: 5m, weight: 30}
        - {length: 10m, weight: 22}
        - {length: 22m, weight: 10}
        - {length: 45m, weight: 3}
