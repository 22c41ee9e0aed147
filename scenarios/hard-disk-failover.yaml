# A CDN fails: the whole audience joins cold gateways within 30 s, at 70% of the capacity. Refusals and
# stalls must have ended 30 s later.
extends: hard-disk-library.yaml
viewers_per_disk: 77
ramp: 30s
warmup: 60s
duration: 60s
limits: {admitted_only: true}
windows:
  - {name: recovered, at: 0s, limits: {no_refusals: true}}
