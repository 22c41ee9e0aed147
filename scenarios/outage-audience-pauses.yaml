# outage-audience-leaves.yaml, but the audience has only paused. It resumes while the next one is playing.
extends: outage-audience-leaves.yaml
duration: 4m
behavior_changes:
  - {at: 5s, pause_share: 1, pause: 110s}
windows: []
