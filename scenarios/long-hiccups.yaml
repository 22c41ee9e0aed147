# Rare hiccups of several seconds: the fleet has about one every 3 s.
extends: unequal.yaml
load: 0.85
fleet:
  - {servers: 48, fastest: 5ms, slowest: 20ms, shift_fraction: 0.4, hiccup_probability: 0.0001, hiccup: 5s}
