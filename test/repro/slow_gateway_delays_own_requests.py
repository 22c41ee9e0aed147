#!/usr/bin/env python3
"""Each of 3,200 viewers has a connection to every gateway of six. One gateway runs for 20 ms of every FACTOR times
that (default 100). No viewer may stall, and 99% of the starts take at most 2 s. It needs 5 idle cores."""
import os

from library.trial import run_trial_main

run_trial_main("""
version: 1
viewers: 4000
ramp: 15s
warmup: 25s
duration: 18s
cluster: {gateways: 6, zones: 4}
fleet:
  - {servers: 16, channels: 32, fastest: 5ms, slowest: 15ms}
catalog:
  segment_bytes: 1024
  groups:
    - {videos: 200, length: 10m, zipf: 0.6}
players: [{any_gateway: true, own_connections: true}, {any_gateway: true, no_cmcd: true, own_connections: true}]
behavior: {resume_probability: 0.5, watch_time: 3m, seek_interval: 4m}
faults:
  - {name: slow, at: 1s, duration: 16s, action: slow, target: gateway-1, factor: %s}
""" % os.environ.get("FACTOR", 100))
