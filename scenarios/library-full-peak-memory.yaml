# library-full-peak.yaml with 32 GB of memory in each server instead of flash. A storage node takes three quarters of it by default.
extends: library-full-peak.yaml
cluster: {flash_bytes: 0, storage_cache_bytes: 24GB, memory_per_viewer: 7MB, gateway_memory_share: 1}
