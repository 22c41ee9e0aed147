# Scrapes the --metrics-listen ports of deploy/systemd. The alert rules need the job name.
global:
  scrape_interval: 15s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: vodstore
    static_configs:
      - targets: [meta-1:9701, control-1:9702, gateway-1:9703, storage-1:9704]
