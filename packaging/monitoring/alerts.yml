# Prometheus alert rules. They expect a scrape job whose name starts with "hearthdb". See docs/operations/monitoring.md.
groups:
  - name: hearthdb
    rules:
      - alert: HearthDBNodeDown
        expr: up{job=~"hearthdb.*"} == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The node does not answer scrapes." }
      - alert: HearthDBFrontCutOff
        expr: hearthdb_front_has_revocation_proof == 0
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "The front reaches no majority of the regions, and refuses requests." }
      - alert: HearthDBShardWithoutLeader
        expr: hearthdb_store_leaderless_replicas > 0
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "Shards are unavailable. hearthdb status says why." }
      - alert: HearthDBDiskFull
        expr: hearthdb_store_disk_full == 1
        labels: { severity: critical }
        annotations: { summary: "The store refuses writes." }
      - alert: HearthDBDiskFillingUp
        expr: predict_linear(hearthdb_storage_available_bytes[1h], 6 * 3600) < 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "At the rate of the last hour, the disk is full within 6 hours." }
      - alert: HearthDBReplicaDamaged
        expr: increase(hearthdb_store_damaged_replicas_total[1h]) > 0
        labels: { severity: critical }
        annotations: { summary: "A replica was found damaged. Check the disk." }
      - alert: HearthDBLogCorrupt
        expr: increase(hearthdb_log_corruptions_total[1h]) > 0 or (hearthdb_log_corruptions_total > 0 unless hearthdb_log_corruptions_total offset 1h)
        labels: { severity: critical }
        annotations: { summary: "The Raft log had a corrupt part, possibly at the start of the node. Check the disk." }
      - alert: HearthDBLogWriteFailed
        expr: increase(hearthdb_log_write_errors_total[1h]) > 0
        labels: { severity: critical }
        annotations: { summary: "A write of the Raft log failed. Check the disk." }
      - alert: HearthDBReplicaDiverged
        expr: increase(hearthdb_replica_divergences_total[1h]) > 0
        labels: { severity: critical }
        annotations: { summary: "A leader lacked a committed entry." }
      - alert: HearthDBErasureStalled
        expr: hearthdb_storage_erasure_lag_seconds > 120
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "Deleted data may outlast storage.erasure_deadline_seconds." }
      - alert: HearthDBArchiveBehind
        expr: hearthdb_archive_lag_seconds > 60
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The continuous backup lacks the recent commits of a shard. hearthdb status says why." }
      - alert: HearthDBArchiveGap
        expr: increase(hearthdb_archive_gaps_total[1h]) > 0
        labels: { severity: warning }
        annotations: { summary: "A spool has overflowed, so a period of the continuous backup cannot be restored." }
      - alert: HearthDBCertificateExpiring
        expr: hearthdb_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations: { summary: "A certificate expires within 14 days. Replace it, and send SIGHUP." }
      - alert: HearthDBCertificateReloadFailed
        expr: hearthdb_certificate_reload_failed == 1
        labels: { severity: warning }
        annotations: { summary: "The node still uses its previous certificates, and would not start with the current files." }
      - alert: HearthDBDirectoryBehind
        expr: min_over_time(hearthdb_directory_lag_changes[10m]) > 0 and delta(hearthdb_directory_lag_changes[10m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "A region falls behind the catalog." }
      - alert: HearthDBSchemaFailures
        expr: hearthdb_catalog_schema_failures > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Databases cannot adopt their schema. hearthdb list-schema-failures says why." }
      - alert: HearthDBMovesQueueing
        expr: min_over_time(hearthdb_catalog_queued_moves[30m]) > 0 and delta(hearthdb_catalog_queued_moves[30m]) >= 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "The queue of moves does not shrink. hearthdb list-moves says why." }
      - alert: HearthDBWorkerSaturated
        expr: rate(hearthdb_loop_busy_microseconds_total[5m]) > 700000
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "A worker thread is busy for over 70% of the time." }
      - alert: HearthDBSlowRequests
        expr: rate(hearthdb_front_slow_requests_total[5m]) > 0.05 * rate(hearthdb_front_requests_total[5m])
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "Over 5% of the requests are slow. The front logs them." }
      - alert: HearthDBRequestWithheld
        expr: increase(hearthdb_front_withheld_requests_total[1h]) > 0
        labels: { severity: warning }
        annotations: { summary: "A statement may have taken down a leader." }
      - alert: HearthDBConnectionsRefused
        expr: increase(hearthdb_connections_refused_total[10m]) > 0
        labels: { severity: warning }
        annotations: { summary: "A connection limit is reached." }
      - alert: HearthDBPeerUnreachable
        expr: rate(hearthdb_peer_connect_failures_total[2m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "The node cannot connect to another. Its log has the address and the cause." }
      - alert: HearthDBLogLinesDropped
        expr: increase(hearthdb_dropped_log_lines_total[10m]) > 0
        labels: { severity: warning }
        annotations: { summary: "Nothing reads the log, so a front refuses control commands." }
