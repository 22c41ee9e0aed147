# hard-disk.yaml with packaged ladders: five rungs, separate audio, and players that switch rungs.
# Viewers spread over the rungs, so a quarter of the videos share as few reads.
extends: hard-disk.yaml
viewers_per_disk: 75
cluster: {admission_reserve: 0.2} # the default
catalog:
  ladder: {audio_mbps: 0.128, switch_interval: 2m}
  groups:
    - videos: 1000
      zipf: 0.8
      sample: {of: 40000000, stride: 37.5, head: 8}
      lengths: [{length: 2m, weight: 35}, {length: 5m, weight: 30}, {length: 10m, weight: 22}, {length: 22m, weight: 10}, {length: 45m, weight: 3}]
