# A gateway runs for 20 ms of every 2 s. It has 5 s to become unready, and the balancer then needs 6 s to eject it.
extends: outage-site.yaml
faults:
  - {at: 10s, action: slow, target: gateway-1, factor: 100}
limits: {admitted_only: true, no_refusals: false}
windows:
  - {name: ejected, at: 21s, limits: {no_refusals: true}}
