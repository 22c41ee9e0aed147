# outage-crowd.yaml with the site near its admission limit.
extends: outage-crowd.yaml
viewers: 1925
