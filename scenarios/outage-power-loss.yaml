# Every process is killed for 35 s, and all viewers return at once. The measurement begins 20 s after the
# processes start. Nobody may stall from then on, and from 60 s after that start nobody may be refused.
extends: outage-site.yaml
warmup: 185s
duration: 100s
behavior: {retries: 3}
faults:
  - {at: -55s, duration: 35s, action: kill, target: all}
limits: {admitted_only: true, no_refusals: false}
windows:
  - {name: recovered, at: 40s, limits: {no_refusals: true}}
