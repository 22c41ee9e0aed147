# hard-disk-library.yaml without view counts, so that every video gets the same replicas. Use a new cluster
# for each trial, because a cluster learns from the previous one.
extends: hard-disk-library.yaml
viewers_per_disk: 92
cluster: {admission_reserve: 0}
catalog: {history: null}
