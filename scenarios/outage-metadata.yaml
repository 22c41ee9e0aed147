# No metadata majority for 10 minutes, in which a gateway restarts.
extends: outage-site.yaml
duration: 630s
faults:
  - {at: 10s, duration: 10m, action: kill, target: metadata, count: 2}
  - {at: 60s, duration: 60s, action: restart, target: gateway-1}
limits: {no_refusals: false}
