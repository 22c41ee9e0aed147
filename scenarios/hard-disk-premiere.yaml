# An announced premiere for a seventh of the viewers, one of whose servers pauses during the ramp.
extends: hard-disk.yaml
viewers_per_disk: 130
cluster: {admission_reserve: 0.2} # the default
duration: 150s
premieres:
  - {name: premiere, at: 0s, ramp: 120s, share: 0.142857, length: 20m, announced: true}
faults:
  - {at: 60s, action: pause, target: premiere}
windows:
  - {name: peak, at: 120s}
efficiency_window: peak
