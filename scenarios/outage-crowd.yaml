# An unannounced crowd of four times the other viewers joins the site within a minute. The gateways can cache
# its whole episode. Nobody may be refused, also in its first seconds.
extends: outage-site.yaml
viewers: 1725
cluster: {cache_bytes: 7MB}
premieres:
  - {name: crowd, at: 5s, ramp: 60s, share: 0.8, length: 20m}
