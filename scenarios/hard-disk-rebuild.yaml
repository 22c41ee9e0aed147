# At 80% of the capacity, one server loses its disk and is rebuilt.
extends: hard-disk.yaml
viewers_per_disk: 106
cluster: {admission_reserve: 0.2} # the default
duration: 120s
faults:
  - {at: 0s, action: wipe, target: storage, count: 1}
