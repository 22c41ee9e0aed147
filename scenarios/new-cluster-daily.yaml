# A cluster without replicas meets a daily cycle of arrivals, from 16% to 90% of its full capacity. A day lasts 10 minutes,
# and the run ends after the second peak. The peak exceeds the capacity without replicas.
extends: new-cluster-overload.yaml
duration: 800s
load_changes:
  - {at: 0s, factor: 1.6}
  - {at: 100s, factor: 1.9}
  - {at: 200s, factor: 1.6}
  - {at: 300s, factor: 0.7}
  - {at: 400s, factor: 0.35}
  - {at: 500s, factor: 0.7}
  - {at: 600s, factor: 1.6}
  - {at: 700s, factor: 1.9}
