# capacity-library.yaml with 32 GB of memory in each server, of which a storage node takes three quarters by default.
extends: capacity-library.yaml
cluster: {storage_cache_bytes: 24GB, memory_per_viewer: 7MB, gateway_memory_share: 1}
