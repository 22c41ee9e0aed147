# The whole audience leaves at once, and the next one arrives at three times the usual rate. Players that leave
# close their connections. Behind a proxy that shares connections, an exit looks like a pause.
extends: outage-site.yaml
duration: 110s
players: [{own_connections: true}, {own_connections: true, no_cmcd: true}]
behavior_changes:
  - {at: 5s, leave_share: 1}
load_changes:
  - {at: 5s, factor: 0}
  - {at: 35s, factor: 3}
limits: {admitted_only: true, no_refusals: false}
windows:
  - {name: next, at: 35s, duration: 70s, limits: {no_refusals: true}}
