# A ladder of 0.4 to 6 Mbit/s whose players climb from the lowest rung, without view counts.
extends: library-no-history.yaml
viewers_per_disk: 100
catalog:
  ladder: {climb: true}
  bitrates: [{mbps: 0.4, weight: 5}, {mbps: 1.1, weight: 15}, {mbps: 3, weight: 30}, {mbps: 6, weight: 50}]
