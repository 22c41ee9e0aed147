# The leading controller dies, and later its successor. Nobody may be refused.
extends: outage-site.yaml
faults:
  - {name: first, at: 5s, duration: 30s, action: kill, target: controller}
  - {name: second, at: 50s, action: kill, target: controller}
