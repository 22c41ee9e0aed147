# Three of four gateways share one CPU, so even forwarding overloads them when the arrivals rise sixteenfold.
extends: unequal-gateways.yaml
viewers: 1500
ramp: 15s
warmup: 18s
duration: 70s
cluster: {gateway_cpus: [0, 1, 1, 1]}
load_changes:
  - {at: 0s, factor: 16}
limits: {admitted_only: true, stall_ratio: 0.01, idle_disks: true}
