# An eighth of library-full-peak-memory.yaml's servers, videos and viewers.
extends: library-peak-eighth.yaml
cluster: {flash_bytes: 0, storage_cache_bytes: 24GB, memory_per_viewer: 7MB, gateway_memory_share: 1}
