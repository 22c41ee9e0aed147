# overload-hard-disk.yaml, in which 30% of the viewers pause. New starts must not take their capacity.
extends: overload-hard-disk.yaml
behavior_changes:
  - {at: 5m, pause_share: 0.3, pause: 90s, spread: 10s}
limits: {stall_ratio: 0.01}
