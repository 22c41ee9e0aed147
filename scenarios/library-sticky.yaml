# hard-disk-library.yaml on two gateways, each viewer staying with one.
extends: hard-disk-library.yaml
cluster: {gateways: 2}
players: [{}, {no_cmcd: true}, {buffer: 50s}, {buffer: 50s, no_cmcd: true}, {buffer_bytes: 60MB}, {buffer_bytes: 60MB, no_cmcd: true}]
