# hard-disk-library.yaml with hiccups in proportion to busy time, so that fewer operations do not avoid them.
# Without replicas, an operation takes a mean of 20 ms.
extends: hard-disk-library.yaml
viewers_per_disk: 95
fleet:
  - {servers: 24, fastest: 10.2ms, seek: 5ms, shift_fraction: 0.75, bytes_per_second: 196MB, hiccup_probability: 0.01, hiccup: 400ms,
     hiccup_period: 20ms, open_operations: 1, flash_latency: 100us, flash_bytes_per_second: 500MB}
