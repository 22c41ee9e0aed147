# library-peak-eighth.yaml with 32 GB of memory in each server instead of flash. After the faults, viewers arrive at 1.6 times the rate.
extends: library-peak-eighth.yaml
duration: 525s
cluster: {flash_bytes: 0, storage_cache_bytes: 24GB, memory_per_viewer: 7MB, gateway_memory_share: 1}
load_changes:
  - {at: 345s, factor: 1.6}
limits: {admitted_only: true}
windows:
  - {name: pause-premiere-server, at: 30s, duration: 45s, limits: {}}
  - {name: storage-power-loss, at: 75s, duration: 45s, limits: {}}
  - {name: kill-gateway, at: 120s, duration: 45s, limits: {}}
  - {name: kill-controller, at: 165s, duration: 45s, limits: {}}
  - {name: restart-zone, at: 210s, duration: 60s, limits: {}}
  - {name: kill-metadata-leader, at: 270s, duration: 45s, limits: {}}
  - {name: peak, at: 315s, duration: 30s, limits: {}}
  - {name: surge, at: 345s}
  - {name: limit, at: 465s}
