# A paused server, a slow disk, a lost gateway, and a rolling restart of all storage nodes.
extends: hard-disk.yaml
viewers_per_disk: 120
duration: 330s
cluster: {gateways: 3, admission_reserve: 0.2} # the default reserve
faults:
  - {at: 0s, duration: 45s, action: pause, target: hottest}
  - {at: 60s, duration: 45s, action: slow, target: hottest, factor: 10}
  - {at: 120s, duration: 45s, action: kill, target: gateway}
  - {at: 180s, duration: 144s, action: restart, target: storage, count: 48}
