# A CDN that serves five times the site's capacity loses its cache. The disks may read each segment once.
# That takes about as long as the viewers' buffers last. With a larger catalog they stall.
extends: outage-site.yaml
viewers: 2100
cluster: {storage_cache_bytes: 1MB} # too little to cache the catalog
catalog:
  groups:
    - {videos: 12, length: 10m, zipf: 0.5}
shared_cache: {bytes: 100MB, loss_at: [10s]}
limits: {admitted_only: true, no_refusals: false}
windows:
  - {name: refill, at: 10s, limits: {admitted_only: true, max_catalog_reads: 1.2}}
