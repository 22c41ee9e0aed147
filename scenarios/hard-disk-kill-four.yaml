# At 70% of the capacity of 24 servers with long films, four servers of the hottest film die.
extends: hard-disk.yaml
viewers_per_disk: 82
cluster: {admission_reserve: 0.2} # the default
duration: 150s
fleet:
  - {servers: 24, fastest: 10.2ms, seek: 5ms, shift_fraction: 0.75, bytes_per_second: 196MB, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  groups:
    - {videos: 200, length: 90m, zipf: 0.8}
faults:
  - {at: 5s, action: kill, target: hottest, count: 4}
