# overload-hard-disk.yaml, in which half of the viewers seek within 10 s.
extends: overload-hard-disk.yaml
behavior_changes:
  - {at: 150s, seek_share: 0.5, spread: 10s}
