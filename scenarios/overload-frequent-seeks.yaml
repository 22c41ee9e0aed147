# overload-hard-disk.yaml, whose viewers begin to seek five times as often. P4 holds, but their buffers drain
# until enough of them have left.
extends: overload-hard-disk.yaml
behavior_changes:
  - {at: 150s, seek_interval: 1m}
windows:
  - {name: changed, at: 150s, duration: 4m}
limits: {stall_ratio: 0.01}
