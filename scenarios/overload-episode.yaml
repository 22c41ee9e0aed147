# 1,500 starts of one episode within a minute, on a fleet that carries 132 uncached viewers. A sixth
# of the episode is cached, and seeks disperse the viewers.
extends: overload-films.yaml
load: 0.05
cluster: {cache_fraction: 0.167}
fleet:
  - {servers: 16, fastest: 30ms, slowest: 95ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}
catalog:
  groups:
    - {videos: 1, length: 45m}
behavior: {seek_interval: 10m}
load_changes:
  - {at: 0s, factor: 8000}
  - {at: 60s, factor: 0}
