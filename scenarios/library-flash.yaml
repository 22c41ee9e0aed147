# hard-disk-library.yaml with flash for 1.5% of the source bytes, which are 43 TB on each server.
extends: hard-disk-library.yaml
viewers_per_disk: 194
cluster: {flash_bytes: 650GB, admission_reserve: 0}
