# A gateway runs for 20 ms of every 2 s. It has 5 s to become unready, and the balancer then needs 6 s to eject it.
# The viewers who waited for it then refill their buffers, which saturates the disks for about 30 s.
extends: outage-site.yaml
faults:
  - {at: 10s, action: slow, target: gateway-1, factor: 100}
limits: {admitted_only: true, no_refusals: false}
windows:
  - {name: recovered, at: 55s, limits: {no_refusals: true}}
