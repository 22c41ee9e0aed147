# overload-hard-disk.yaml, whose viewers begin to seek five times as often.
extends: overload-hard-disk.yaml
behavior_changes:
  - {at: 150s, seek_interval: 1m}
windows:
  - {name: changed, at: 150s, duration: 4m}
limits: {stall_ratio: 0.01}
