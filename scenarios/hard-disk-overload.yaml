# Viewers arrive at twice the capacity. With admission at its limit, one server per set pauses.
extends: hard-disk.yaml
viewers_per_disk: 130
cluster: {admission_reserve: 0.2} # the default
duration: 5m
load_changes:
  - {at: 0s, factor: 2.3}
faults:
  - {name: paused, at: 2m, action: pause, target: one-per-set}
limits: {admitted_only: true}
efficiency_window: paused
