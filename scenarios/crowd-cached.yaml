# crowd.yaml with a 0.5% cache, with which nobody may be refused.
extends: crowd.yaml
cluster: {cache_fraction: 0.005}
limits: {admitted_only: false, no_refusals: true}
