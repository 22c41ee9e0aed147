#!/usr/bin/env python3
"""Each request reaches a random gateway of four. SLOW_COUNT of them (default 2) keep a sixth of their CPU time, which is
too little to forward their share. No start may be refused, and 99% take at most 2 s. It needs 5 idle cores."""
import os

from library.trial import run_trial_main

SCENARIO = """
version: 1
viewers: 2800
byte_scale: 0.001
metadata_byte_scale: 0.001
preroll: 1s
ramp: 26s
warmup: 31s
duration: 16s
cluster: {gateways: 4, memory_per_viewer: 23MB, gateway_memory_share: 0.304, extra_copy_fraction: 0.9}
fleet:
  - {servers: 12, channels: 16, fastest: 10.2ms, seek: 5ms, shift_fraction: 0.75, bytes_per_second: 196MB}
catalog:
  bitrates: [{mbps: 1.5, weight: 1}, {mbps: 3, weight: 2}, {mbps: 5, weight: 1}]
  ladder: {audio_mbps: 0.128, switch_interval: 2m}
  history: {views_per_video: 15, drift: 0.5, new_share: 0.03}
  groups:
    - {videos: 400, length: 10m, zipf: 0.3}
players:
  - {buffer: 30s, any_gateway: true}
  - {buffer: 30s, any_gateway: true, no_cmcd: true}
behavior: {resume_probability: 0.1, leave_probability: 0.4, leave_after: 27s, watch_time: 15m, seek_interval: 5m, link_speed: 8}
faults:
"""
FAULT = "  - {{name: slow-{0}, at: 2s, duration: 14s, action: slow, target: gateway-{0}, factor: 6}}\n"

run_trial_main(SCENARIO + "".join(FAULT.format(1 + index) for index in range(int(os.environ.get("SLOW_COUNT", 2)))))
