# hard-disk-library.yaml with flatter popularity.
extends: hard-disk-library.yaml
viewers_per_disk: 95
catalog:
  groups:
    - videos: 3600
      zipf: 0.6
      sample: {of: 40000000, stride: 75, head: 32}
      lengths: [{length: 2m, weight: 35}, {length: 5m, weight: 30}, {length: 10m, weight: 22}, {length: 22m, weight: 10}, {length: 45m, weight: 3}]
