# Every node restarts, one every 5 s, with the site near its admission limit. Nobody may be refused.
extends: outage-rolling-restart.yaml
viewers: 385
duration: 140s
faults:
  - {at: 5s, duration: 120s, action: restart, target: all}
