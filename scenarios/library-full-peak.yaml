# full-peak.yaml with library-flash.yaml's ladders, on one hard disk and flash in each server.
# To shorten the set-up, it stores only 40 videos for each disk. Each starts every 50 s, so many manifests stay
# cached, which saves disk time that a real library would spend.
extends: library-flash.yaml
viewers: 350000
duration: 345s
# The default settings. The machines' disks are shared, so a budget stands for the free space of 16 TB disks that hold 10 TB.
cluster: {gateways: 100, least_requests: true, admission_reserve: 0.2, extra_copy_fraction: 0.55}
fleet:
  - {servers: 1800, fastest: 10.2ms, seek: 5ms, shift_fraction: 0.75, bytes_per_second: 196MB, hiccup_probability: 0.01, hiccup: 400ms,
     open_operations: 1, flash_latency: 100us, flash_bytes_per_second: 500MB}
catalog:
  groups:
    - videos: 72000
      zipf: 0.8
      sample: {of: 40000000, stride: 1, head: 2400}
      lengths: [{length: 2m, weight: 35}, {length: 5m, weight: 30}, {length: 10m, weight: 22}, {length: 22m, weight: 10}, {length: 45m, weight: 3}]
premieres:
  - {name: premiere, at: 0s, ramp: 270s, share: 0.142857, length: 20m, announced: true}
windows:
  - {name: pause-premiere-server, at: 30s, duration: 45s}
  - {name: storage-power-loss, at: 75s, duration: 45s}
  - {name: kill-gateway, at: 120s, duration: 45s}
  - {name: kill-controller, at: 165s, duration: 45s}
  - {name: restart-zone, at: 210s, duration: 60s}
  - {name: kill-metadata-leader, at: 270s, duration: 45s}
  - {name: peak, at: 315s}
efficiency_window: peak
