# A check of hard-disk-library.yaml that needs no converted budget. Each video stands for equally many, and
# each group has the starts of its part of 40 million. Fewer starts are cold, and memory hits more often,
# so the gateways have no cache.
extends: hard-disk-library.yaml
cluster: {memory_per_viewer: 16MB, gateway_memory_share: 0, admission_reserve: 0}
catalog:
  groups:
    - {videos: 54, weight: 41.6, lengths: &lengths [{length: 2m, weight: 35}, {length: 5m, weight: 30}, {length: 10m, weight: 22}, {length: 22m, weight: 10}, {length: 45m, weight: 3}]}
    - {videos: 54, weight: 6.6, lengths: *lengths}
    - {videos: 72, weight: 5.5, lengths: *lengths}
    - {videos: 180, weight: 8.4, lengths: *lengths}
    - {videos: 360, weight: 9.6, lengths: *lengths}
    - {videos: 720, weight: 11.1, lengths: *lengths}
    - {videos: 1080, weight: 10.1, lengths: *lengths}
    - {videos: 1080, weight: 7.1, lengths: *lengths}
