# One of four zones is lost at 65% of the capacity. Nobody may stall or be refused, and repair must go on.
extends: outage-site.yaml
viewers: 250
duration: 160s
faults:
  - {at: 10s, action: kill, target: zone-3, limits: {no_refusals: true, min_repairs: 5}}
