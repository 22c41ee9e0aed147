# hard-disk.yaml at its capacity, without any controller for 22 s. Nobody may be refused.
extends: hard-disk.yaml
viewers_per_disk: 148
cluster: {gateways: 4}
duration: 60s
faults:
  - {at: 15s, duration: 22s, action: kill, target: controller, count: 2}
limits: {no_refusals: true}
