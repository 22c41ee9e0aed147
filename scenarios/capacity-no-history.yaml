# capacity-library.yaml without view counts. Use a new cluster for each trial.
extends: capacity-library.yaml
viewers_per_disk: 85
catalog: {history: null}
