# outage-zone.yaml at 73% of the capacity.
extends: outage-zone.yaml
viewers: 280
