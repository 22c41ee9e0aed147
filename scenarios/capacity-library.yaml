# hard-disk-library.yaml on disks of 16 TB that hold 10 TB. All capacity-*.yaml files use the default settings, and need root.
extends: hard-disk-library.yaml
cluster: {fill: 0.625}
