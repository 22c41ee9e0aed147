# At 80% of the capacity, one server loses its disk and is rebuilt.
extends: hard-disk.yaml
viewers_per_disk: 106
duration: 120s
faults:
  - {at: 0s, action: wipe, target: storage, count: 1}
