# Every node restarts, one every 5 s. Nobody may be refused.
extends: outage-site.yaml
duration: 140s
faults:
  - {at: 5s, duration: 120s, action: restart, target: all}
