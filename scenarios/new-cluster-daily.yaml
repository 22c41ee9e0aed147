# A cluster without replicas meets a daily cycle, from 16% to 90% of its full capacity. A day lasts 10 minutes, and the first
# begins in the morning. The peak exceeds the capacity without replicas.
extends: new-cluster-overload.yaml
viewers_per_disk: 100
duration: 30m
load_changes:
  - {at: 0s, factor: 1.4}
  - {at: 100s, factor: 1.7}
  - {at: 200s, factor: 1.4}
  - {at: 300s, factor: 0.6}
  - {at: 400s, factor: 0.3}
  - {at: 500s, factor: 0.6}
  - {at: 600s, factor: 1.4}
  - {at: 700s, factor: 1.7}
  - {at: 800s, factor: 1.4}
  - {at: 900s, factor: 0.6}
  - {at: 1000s, factor: 0.3}
  - {at: 1100s, factor: 0.6}
  - {at: 1200s, factor: 1.4}
  - {at: 1300s, factor: 1.7}
  - {at: 1400s, factor: 1.4}
  - {at: 1500s, factor: 0.6}
  - {at: 1600s, factor: 0.3}
  - {at: 1700s, factor: 0.6}
