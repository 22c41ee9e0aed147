# overload-hard-disk.yaml, whose viewers begin to seek five times as often. P4 holds for 4 minutes,
# and throughout with --admission-reserve 0.35.
extends: overload-hard-disk.yaml
behavior_changes:
  - {at: 150s, seek_interval: 1m}
windows:
  - {name: changed, at: 150s, duration: 4m}
limits: {stall_ratio: 0.01}
