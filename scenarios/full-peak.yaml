# Sovira's peak on two hard disks in each server, for a running cluster and many shards: 300,000
# viewers and a premiere of 50,000. Apply the faults by hand at the start of the declared windows.
extends: hard-disk.yaml
viewers: 350000
duration: 5m
cluster: {gateways: 100, admission_reserve: 0.2} # the default reserve
fleet:
  - {servers: 1800, channels: 2, fastest: 10.2ms, seek: 5ms, shift_fraction: 0.75, bytes_per_second: 196MB, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  groups:
    - videos: 150000
      zipf: 0.8
      sample: {of: 40000000, stride: 1, head: 300}
      lengths: [{length: 2m, weight: 35}, {length: 5m, weight: 30}, {length: 10m, weight: 22}, {length: 22m, weight: 10}, {length: 45m, weight: 3}]
premieres:
  - {name: premiere, at: 0s, ramp: 270s, share: 0.142857, length: 20m, announced: true}
windows:
  - {name: pause-premiere-server, at: 30s, duration: 45s}
  - {name: storage-power-loss, at: 75s, duration: 45s}
  - {name: kill-gateway, at: 120s, duration: 45s}
  - {name: kill-controller, at: 165s, duration: 45s}
  - {name: restart-zone, at: 210s, duration: 60s}
  - {name: peak, at: 270s}
efficiency_window: peak
