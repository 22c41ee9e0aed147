# hard-disk.yaml with flash for 1.5% of the source bytes, which is 600,000 of 40 million videos. A real
# cache needs a day to fill. Here each of 120 videos has the starts of 5,000, and the flash holds 120
# videos, so the hit ratio is the same after minutes.
extends: hard-disk.yaml
viewers_per_disk: 170
ramp: 300s
warmup: 330s
cluster: {flash_bytes: 750MB}
fleet:
  - {servers: 48, fastest: 10.2ms, seek: 5ms, shift_fraction: 0.75, bytes_per_second: 196MB, hiccup_probability: 0.01, hiccup: 400ms,
     flash_latency: 100us, flash_bytes_per_second: 500MB}
catalog:
  groups:
    - videos: 4000
      zipf: 0.8
      sample: {of: 40000000, stride: 5000, head: 240}
      lengths:
        - {length: 2m, weight: 35}
        - {length: 5m, weight: 30}
        - {length: 10m, weight: 22}
        - {length: 22m, weight: 10}
        - {length: 45m, weight: 3}
