# outage-metadata.yaml with the site near its admission limit.
extends: outage-metadata.yaml
viewers: 385
