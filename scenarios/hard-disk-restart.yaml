# A rolling restart of all storage nodes, at 85% of the capacity.
extends: hard-disk.yaml
viewers_per_disk: 119
cluster: {admission_reserve: 0.2} # the default
duration: 3m
faults:
  - {at: 10s, duration: 144s, action: restart, target: storage, count: 48}
limits: {no_refusals: true}
