# crowd.yaml with a 0.5% cache, with which nobody may be refused.
extends: crowd.yaml
cluster: {cache_fraction: 0.005, admission_reserve: 0.2} # the default reserve
limits: {admitted_only: false, no_refusals: true}
