# overload-hard-disk.yaml with ladders, whose players begin to switch six times as often.
extends: overload-hard-disk.yaml
metadata_byte_scale: 0.001
catalog:
  ladder: {audio_mbps: 0.128, switch_interval: 2m}
behavior_changes:
  - {at: 150s, switch_interval: 20s}
limits: {stall_ratio: 0.01}
