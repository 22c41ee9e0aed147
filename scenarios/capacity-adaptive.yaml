# capacity-library.yaml with players that lower their rung when responses are slow, with their default buffers.
extends: capacity-library.yaml
players:
  - {adaptation: hls.js, buffer_bytes: 60MB, any_gateway: true}
  - {adaptation: hls.js, buffer_bytes: 60MB, any_gateway: true, no_cmcd: true}
  - {adaptation: shaka, cmsd: true, buffer: 14s, any_gateway: true}
  - {adaptation: shaka, cmsd: true, buffer: 14s, any_gateway: true, no_cmcd: true}
  - {adaptation: dash.js, buffer: 22s, any_gateway: true}
  - {adaptation: dash.js, buffer: 22s, any_gateway: true, no_cmcd: true}
