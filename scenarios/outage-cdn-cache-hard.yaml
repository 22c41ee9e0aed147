# outage-cdn-cache.yaml with a catalog that takes the disks longer than the viewers' buffers last.
extends: outage-cdn-cache.yaml
catalog:
  groups:
    - {videos: 20, length: 10m, zipf: 0.5}
