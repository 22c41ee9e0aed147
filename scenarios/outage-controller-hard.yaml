# outage-controller.yaml with the site near its admission limit.
extends: outage-controller.yaml
viewers: 385
