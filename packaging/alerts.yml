# Example Prometheus alert rules, for nodes scraped as the job "kintsugi".
groups:
  - name: kintsugi
    rules:
      - alert: KintsugiShardsUnavailable
        expr: max(kintsugi_shards_unavailable) > 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} shards have no usable placement."}
      - alert: KintsugiShardsDamaged
        expr: max(kintsugi_cluster_damaged_shards) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $value }} shards have lost pages. See is_damaged in kintsugi.shards."}
      - alert: KintsugiPlacementsDiffer
        expr: max(kintsugi_cluster_disputed_shards) > 0
        labels: {severity: page}
        annotations: {summary: "The placements of {{ $value }} shards differ. See is_disputed in kintsugi.shards."}
      - alert: KintsugiRedundancyLost
        expr: max(kintsugi_shards_degraded) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} shards have fewer active placements than their placement_count."}
      - alert: KintsugiShardsWithoutWitness
        expr: max(kintsugi_shards_without_witness) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} shards acknowledge writes that are on only one machine."}
      - alert: KintsugiRepairStalled
        expr: >
          max(kintsugi_shards_degraded) > 0
          and sum(rate(kintsugi_repair_progress_bytes_total[5m])) == 0
          and sum(rate(kintsugi_repairs_completed_total[5m])) == 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Shards are degraded and no repair makes progress."}
      - alert: KintsugiNoPrimary
        expr: absent(kintsugi_is_primary == 1)
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No coordinator is the primary."}
      - alert: KintsugiNoCoordinatorServes
        expr: max(kintsugi_ready and kintsugi_is_primary >= 0) == 0  # Only coordinators have both.
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No coordinator serves. Their /health says what they wait for."}
      - alert: KintsugiMetadataLogFailing
        expr: kintsugi_raft_write_failing > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} cannot write its metadata log."}
      - alert: KintsugiWorkersUnreachable
        expr: max(kintsugi_workers_unreachable) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} workers answer no coordinator at their advertise_address."}
      - alert: KintsugiNodeDown
        expr: up{job="kintsugi"} == 0 or kintsugi_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not serve requests."}
      - alert: KintsugiDiskFillingUp
        expr: predict_linear(kintsugi_worker_free_disk_bytes[1h], 6 * 3600) < 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} will run out of disk space in 6 hours."}
      - alert: KintsugiDiskNearlyFull
        expr: kintsugi_worker_free_disk_bytes < 2 * 268435456  # Twice min_free_disk_bytes.
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} is about to refuse inserts, or does."}
      - alert: KintsugiExpiryPaused
        expr: max(kintsugi_expiry_paused) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "No row expires until kintsugi.resume_expiry() is called."}
      - alert: KintsugiSubscriptionFailed
        expr: max(kintsugi_subscriptions_failed) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A subscription has stopped, and its source keeps its log: see pg_stat_subscription."}
      - alert: KintsugiBackupBehind
        expr: min(kintsugi_backup_lag_ms != 0) > 60000  # A coordinator without a session has 0.
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The backups cannot restore the last minute."}
      - alert: KintsugiBackupFailing
        expr: max(kintsugi_backup_failing) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "A node cannot write the backup: see kintsugi.get_backup_status()."}
      - alert: KintsugiBackupIncomplete
        expr: min(kintsugi_backup_pending_shards != 0) > 0
        for: 7d
        labels: {severity: warning}
        annotations: {summary: "No backup has completed for a week, so none is removed either."}
      - alert: KintsugiCertificateExpiring
        expr: (kintsugi_tls_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "A TLS certificate of {{ $labels.instance }} expires within 14 days."}
