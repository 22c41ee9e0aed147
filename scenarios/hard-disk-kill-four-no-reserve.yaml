# hard-disk-kill-four.yaml at 70% of the capacity without a reserve.
extends: hard-disk-kill-four.yaml
viewers_per_disk: 102
cluster: {admission_reserve: 0}
