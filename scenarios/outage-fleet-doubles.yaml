# The fleet doubles, and so does the demand. Nobody may stall, and the audience must grow.
extends: outage-site.yaml
duration: 5m
load_changes:
  - {at: 5s, factor: 2}
faults:
  - {at: 5s, action: add, target: storage, count: 16}
limits: {admitted_only: true, no_refusals: false, idle_disks: true}
windows:
  - {name: grown, at: 4m, limits: {admitted_only: true, min_efficiency: 0.55}}
