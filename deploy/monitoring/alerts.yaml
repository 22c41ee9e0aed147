groups:
  - name: vodstore
    rules:
      - alert: VodstoreVideosUnreadable
        expr: max(vodstore_controller_unreadable_videos) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} videos have fewer than 8 available fragments. Bring storage nodes back."
      - alert: VodstoreVideosEndangered
        expr: sum(vodstore_controller_degraded_videos{missing_fragments=~"3|4"}) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} videos lack 3 or 4 fragments."
      - alert: VodstoreRepairStalled
        expr: sum(vodstore_controller_degraded_videos) > 0 unless sum(increase(vodstore_controller_copies_total{purpose="repair",result="committed"}[15m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} videos are degraded and no repair succeeds. Repair needs a server that holds none of a video's fragments and reaches the others."
      - alert: VodstoreViewersStalling
        expr: sum(rate(vodstore_gateway_late_seconds_total[5m])) / sum(rate(vodstore_gateway_media_seconds_total[5m])) > 0.001
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The stall ratio is {{ $value | humanizePercentage }}."
      - alert: VodstoreStartsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(vodstore_gateway_startup_seconds_bucket[5m]))) > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 startup delay is {{ $value | humanizeDuration }}."
      - alert: VodstoreStartsRefused
        expr: sum(rate(vodstore_gateway_refusals_total[5m])) / sum(rate(vodstore_gateway_starts_total[5m]) + rate(vodstore_gateway_refusals_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Admission refuses {{ $value | humanizePercentage }} of the starts. Add storage nodes or gateway cache."
      - alert: VodstoreUploadsRefused
        expr: sum by (reason) (increase(vodstore_gateway_upload_refusals_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Uploads get 503 for the reason {{ $labels.reason }}. See vodstore status."
      - alert: VodstoreTooFewNodesHaveSpace
        expr: sum(sum by (instance) (vodstore_storage_disk_free_bytes) / sum by (instance) (vodstore_storage_disk_total_bytes) > bool 0.05) < 12
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value }} storage nodes have 5% of their space free. An upload needs 12 with room."
      - alert: VodstoreNodeDown
        expr: up{job="vodstore"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: VodstoreGatewayUnready
        expr: vodstore_gateway_unready == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} leaves its traffic to other gateways, for the fault {{ $labels.fault }}. Check its network and processors."
      - alert: VodstoreNoController
        expr: absent(vodstore_controller_leader == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No controller leads and reaches the catalog. Playback continues, but nothing is repaired."
      - alert: VodstoreCatalogShardWithoutLeader
        expr: max by (shard) (vodstore_metadata_is_leader) == 0 or absent(vodstore_metadata_is_leader)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Catalog shard {{ $labels.shard }} has no leader. Writes of its videos fail, and cold starts need one running member."
      - alert: VodstoreCatalogClosed
        expr: max(vodstore_controller_catalog_closed) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Starts and uploads fail until the catalog is rebuilt. See vodstore status."
      - alert: VodstoreCatalogDatabaseDamaged
        expr: vodstore_metadata_damaged == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damage in shard {{ $labels.shard }}. Check its disk and memory."
      - alert: VodstoreCatalogAlmostFull
        expr: vodstore_metadata_database_bytes / vodstore_metadata_quota_bytes > 0.6
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} on {{ $labels.instance }} uses {{ $value | humanizePercentage }} of its quota. It refuses uploads from 75%."
      - alert: VodstoreDiskNotWritable
        expr: vodstore_storage_disk_writable == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.directory }} on {{ $labels.instance }} is full, read-only, draining, hung or failed."
      - alert: VodstoreZoneToleranceLost
        expr: vodstore_controller_zone_excess_videos > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} videos have more than 4 fragments in one zone."
      - alert: VodstoreStorageAlmostFull
        expr: sum(vodstore_storage_disk_free_bytes) / sum(vodstore_storage_disk_total_bytes) < 0.1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the disk space is free."
      - alert: VodstorePurgeHookFailing
        expr: sum(increase(vodstore_gateway_purge_failures_total[10m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The purge hook fails, so a CDN may still serve deleted videos."
      - alert: VodstorePurgeEventsLate
        expr: max(vodstore_gateway_purge_backlog_age_seconds) > 120
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A purge event has been undelivered for {{ $value | humanizeDuration }}, so a CDN may still serve deleted videos."
      - alert: VodstoreCertificateExpiring
        expr: min(vodstore_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The node certificate expires in {{ $value | humanizeDuration }}. Run vodstore credentials renew."
      - alert: VodstoreStagedObjectsAreOld
        expr: max(vodstore_gateway_oldest_staged_seconds) > 2 * 86400
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "S3 objects have been uncommitted for {{ $value | humanizeDuration }}. Run vodstore bucket staged."
