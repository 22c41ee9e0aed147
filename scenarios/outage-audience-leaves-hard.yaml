# outage-audience-leaves.yaml behind a proxy, so that an exit closes no connection.
extends: outage-audience-leaves.yaml
players: [{}, {no_cmcd: true, any_gateway: true}]
