# Input of `promtool test rules`. In each test, only the instance "failing" may raise the alert.
rule_files: [../../packaging/monitoring/alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="hearthdb", instance="healthy"}', values: "1x60" }
      - { series: 'up{job="hearthdb", instance="failing"}', values: "0x60" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HearthDBNodeDown", alertstate="firing"})
        eval_time: 59m
        exp_samples: [{ labels: '{instance="failing"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'hearthdb_front_has_revocation_proof{job="hearthdb", instance="healthy"}', values: "1x60" }
      - { series: 'hearthdb_front_has_revocation_proof{job="hearthdb", instance="failing"}', values: "0x60" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HearthDBFrontCutOff", alertstate="firing"})
        eval_time: 59m
        exp_samples: [{ labels: '{instance="failing"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'hearthdb_store_leaderless_replicas{job="hearthdb", instance="healthy"}', values: "0x60" }
      - { series: 'hearthdb_store_leaderless_replicas{job="hearthdb", instance="failing"}', values: "2x60" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HearthDBShardWithoutLeader", alertstate="firing"})
        eval_time: 59m
        exp_samples: [{ labels: '{instance="failing"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'hearthdb_store_disk_full{job="hearthdb", instance="healthy"}', values: "0x60" }
      - { series: 'hearthdb_store_disk_full{job="hearthdb", instance="failing"}', values: "1x60" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HearthDBDiskFull", alertstate="firing"})
        eval_time: 59m
        exp_samples: [{ labels: '{instance="failing"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'hearthdb_storage_available_bytes{job="hearthdb", instance="healthy"}', values: "1e12-1e6x60" }
      - { series: 'hearthdb_storage_available_bytes{job="hearthdb", instance="failing"}', values: "1e11-1e9x60" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HearthDBDiskFillingUp", alertstate="firing"})
        eval_time: 59m
        exp_samples: [{ labels: '{instance="failing"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'hearthdb_store_damaged_replicas_total{job="hearthdb", instance="healthy"}', values: "0x60" }
      - { series: 'hearthdb_store_damaged_replicas_total{job="hearthdb", instance="failing"}', values: "0x30 1x29" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HearthDBReplicaDamaged", alertstate="firing"})
        eval_time: 59m
        exp_samples: [{ labels: '{instance="failing"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'hearthdb_log_corruptions_total{job="hearthdb", instance="healthy"}', values: "0x60" }
      - { series: 'hearthdb_log_corruptions_total{job="hearthdb", instance="failing"}', values: "_x30 1x30" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HearthDBLogCorrupt", alertstate="firing"})
        eval_time: 59m
        exp_samples: [{ labels: '{instance="failing"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'hearthdb_log_write_errors_total{job="hearthdb", instance="healthy"}', values: "0x60" }
      - { series: 'hearthdb_log_write_errors_total{job="hearthdb", instance="failing"}', values: "0x30 1x29" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HearthDBLogWriteFailed", alertstate="firing"})
        eval_time: 59m
        exp_samples: [{ labels: '{instance="failing"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'hearthdb_replica_divergences_total{job="hearthdb", instance="healthy"}', values: "0x60" }
      - { series: 'hearthdb_replica_divergences_total{job="hearthdb", instance="failing"}', values: "0x30 1x29" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HearthDBReplicaDiverged", alertstate="firing"})
        eval_time: 59m
        exp_samples: [{ labels: '{instance="failing"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'hearthdb_storage_erasure_lag_seconds{job="hearthdb", instance="healthy"}', values: "5x60" }
      - { series: 'hearthdb_storage_erasure_lag_seconds{job="hearthdb", instance="failing"}', values: "0+60x60" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HearthDBErasureStalled", alertstate="firing"})
        eval_time: 59m
        exp_samples: [{ labels: '{instance="failing"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'hearthdb_archive_lag_seconds{job="hearthdb", instance="healthy", shard="1-2"}', values: "3x60" }
      - { series: 'hearthdb_archive_lag_seconds{job="hearthdb", instance="failing", shard="1-2"}', values: "0+60x60" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HearthDBArchiveBehind", alertstate="firing"})
        eval_time: 59m
        exp_samples: [{ labels: '{instance="failing"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'hearthdb_archive_gaps_total{job="hearthdb", instance="healthy"}', values: "0x60" }
      - { series: 'hearthdb_archive_gaps_total{job="hearthdb", instance="failing"}', values: "0x30 1x29" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HearthDBArchiveGap", alertstate="firing"})
        eval_time: 59m
        exp_samples: [{ labels: '{instance="failing"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'hearthdb_certificate_expiry_timestamp_seconds{job="hearthdb", instance="healthy"}', values: "9e6x60" }
      - { series: 'hearthdb_certificate_expiry_timestamp_seconds{job="hearthdb", instance="failing"}', values: "9e5x60" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HearthDBCertificateExpiring", alertstate="firing"})
        eval_time: 59m
        exp_samples: [{ labels: '{instance="failing"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'hearthdb_certificate_reload_failed{job="hearthdb", instance="healthy"}', values: "0x60" }
      - { series: 'hearthdb_certificate_reload_failed{job="hearthdb", instance="failing"}', values: "1x60" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HearthDBCertificateReloadFailed", alertstate="firing"})
        eval_time: 59m
        exp_samples: [{ labels: '{instance="failing"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'hearthdb_directory_lag_changes{job="hearthdb", instance="healthy"}', values: "900-10x60" }
      - { series: 'hearthdb_directory_lag_changes{job="hearthdb", instance="failing"}', values: "0+10x60" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HearthDBDirectoryBehind", alertstate="firing"})
        eval_time: 59m
        exp_samples: [{ labels: '{instance="failing"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'hearthdb_catalog_schema_failures{job="hearthdb", instance="healthy"}', values: "0x60" }
      - { series: 'hearthdb_catalog_schema_failures{job="hearthdb", instance="failing"}', values: "3x60" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HearthDBSchemaFailures", alertstate="firing"})
        eval_time: 59m
        exp_samples: [{ labels: '{instance="failing"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'hearthdb_catalog_queued_moves{job="hearthdb", instance="healthy"}', values: "900-10x60" }
      - { series: 'hearthdb_catalog_queued_moves{job="hearthdb", instance="failing"}', values: "5x60" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HearthDBMovesQueueing", alertstate="firing"})
        eval_time: 59m
        exp_samples: [{ labels: '{instance="failing"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'hearthdb_loop_busy_microseconds_total{job="hearthdb", instance="healthy"}', values: "0+3e7x60" }
      - { series: 'hearthdb_loop_busy_microseconds_total{job="hearthdb", instance="failing"}', values: "0+5e7x60" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HearthDBWorkerSaturated", alertstate="firing"})
        eval_time: 59m
        exp_samples: [{ labels: '{instance="failing"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'hearthdb_front_slow_requests_total{job="hearthdb", instance="healthy"}', values: "0+1x60" }
      - { series: 'hearthdb_front_slow_requests_total{job="hearthdb", instance="failing"}', values: "0+100x60" }
      - { series: 'hearthdb_front_requests_total{job="hearthdb", instance="healthy"}', values: "0+1000x60" }
      - { series: 'hearthdb_front_requests_total{job="hearthdb", instance="failing"}', values: "0+1000x60" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HearthDBSlowRequests", alertstate="firing"})
        eval_time: 59m
        exp_samples: [{ labels: '{instance="failing"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'hearthdb_front_withheld_requests_total{job="hearthdb", instance="healthy"}', values: "0x60" }
      - { series: 'hearthdb_front_withheld_requests_total{job="hearthdb", instance="failing"}', values: "0x30 1x29" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HearthDBRequestWithheld", alertstate="firing"})
        eval_time: 59m
        exp_samples: [{ labels: '{instance="failing"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'hearthdb_connections_refused_total{job="hearthdb", instance="healthy"}', values: "0x60" }
      - { series: 'hearthdb_connections_refused_total{job="hearthdb", instance="failing"}', values: "0+1x60" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HearthDBConnectionsRefused", alertstate="firing"})
        eval_time: 59m
        exp_samples: [{ labels: '{instance="failing"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'hearthdb_peer_connect_failures_total{job="hearthdb", instance="healthy"}', values: "0+9x5 45x54" }
      - { series: 'hearthdb_peer_connect_failures_total{job="hearthdb", instance="failing"}', values: "0+9x60" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HearthDBPeerUnreachable", alertstate="firing"})
        eval_time: 59m
        exp_samples: [{ labels: '{instance="failing"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'hearthdb_dropped_log_lines_total{job="hearthdb", instance="healthy"}', values: "0x60" }
      - { series: 'hearthdb_dropped_log_lines_total{job="hearthdb", instance="failing"}', values: "0+1x60" }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HearthDBLogLinesDropped", alertstate="firing"})
        eval_time: 59m
        exp_samples: [{ labels: '{instance="failing"}', value: 1 }]
