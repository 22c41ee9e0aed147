# library-clips.yaml on the disks of capacity-library.yaml, with the default reserve. Use a new cluster for each trial.
extends: library-clips.yaml
cluster: {fill: 0.625, admission_reserve: 0.2}
