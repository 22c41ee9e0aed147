# capacity-memory.yaml on disks with zones. The ratio was measured on an HGST HUH721212AL5200 (journal/zoned-disks.md).
extends: capacity-memory.yaml
fleet:
  - {servers: 24, fastest: 10.2ms, seek: 5ms, shift_fraction: 0.75, bytes_per_second: 196MB, hiccup_probability: 0.01, hiccup: 400ms,
     open_operations: 1, inner_rate_ratio: 0.54}
