# hard-disk.yaml at its capacity without a reserve, on 20 servers and without any controller for 22 s. Nobody may be refused.
extends: hard-disk.yaml
viewers_per_disk: 144
cluster: {gateways: 4}
fleet:
  - {servers: 20, fastest: 10.2ms, seek: 5ms, shift_fraction: 0.75, bytes_per_second: 196MB, hiccup_probability: 0.01, hiccup: 400ms}
duration: 60s
faults:
  - {at: 15s, duration: 22s, action: kill, target: controller, count: 2}
limits: {no_refusals: true}
