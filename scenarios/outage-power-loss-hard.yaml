# outage-power-loss.yaml with the site near its admission limit.
extends: outage-power-loss.yaml
viewers: 385
