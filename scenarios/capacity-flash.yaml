# capacity-library.yaml with the flash of library-flash.yaml.
extends: capacity-library.yaml
viewers_per_disk: 160
cluster: {flash_bytes: 650GB}
