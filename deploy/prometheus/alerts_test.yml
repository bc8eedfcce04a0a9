# Run with `promtool test rules`. Each check lists every alert that fires at its time.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: one liar neither raises nor hides the loss of the quorum
    interval: 1m
    input_series:
      - {series: 'up{job="septet-replica", instance="r1"}', values: 1x30}
      - {series: 'septet_replica_quorum_margin{job="septet-replica", instance="r1"}', values: -5x9 2x19}
      - {series: 'septet_replica_quorum_margin{job="septet-replica", instance="r2"}', values: 2x9 0x9 -1x9}
      - {series: 'septet_replica_quorum_margin{job="septet-replica", instance="r3"}', values: 2x9 0x9 -1x9}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 13m
        exp_samples: []
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="SeptetNoQuorumMargin"}', value: 1}
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 22m
        exp_samples:
          - {labels: '{alertname="SeptetNoQuorum"}', value: 1}

  - name: a short restart is silent and a long outage is not
    interval: 1m
    input_series:
      - {series: 'up{job="septet-replica", instance="r1"}', values: 1 0 0 1x16 0x10}
      - {series: 'up{job="septet-replica", instance="r2"}', values: 1x4 0x25}
      - {series: 'septet_replica_ready{job="septet-replica", instance="r1"}', values: 1 0 0 1x5 0x10 stale}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="SeptetReplicaDown", instance="r2"}', value: 1}
          - {labels: '{alertname="SeptetReplicaNotReady", instance="r1"}', value: 1}
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 23m
        exp_samples:
          - {labels: '{alertname="SeptetReplicaDown", instance="r2"}', value: 1}
          - {labels: '{alertname="SeptetNotScraped"}', value: 1}

  - name: the log stalls and a renewal is missed
    interval: 1m
    input_series:
      - {series: 'up{job="septet-replica", instance="r1"}', values: 1x30}
      - {series: 'septet_replica_log_head_timestamp_seconds{job="septet-replica", instance="r1"}', values: 0+60x9 540x20}
      - {series: 'septet_replica_certificate_expiry_timestamp_seconds{job="septet-replica", instance="r1"}', values: 1800x30}
      - {series: 'septet_replica_certificate_lifetime_seconds{job="septet-replica", instance="r1"}', values: 3600x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples:
          - {labels: '{alertname="SeptetLogStalled"}', value: 1}
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="SeptetLogStalled"}', value: 1}
          - {labels: '{alertname="SeptetReplicaCertificateExpiring", instance="r1"}', value: 1}

  - name: clocks, evidence and corruption name their replica
    interval: 1m
    input_series:
      - {series: 'up{job="septet-replica", instance="r1"}', values: 1x30}
      - {series: 'septet_replica_time_seconds{job="septet-replica", instance="r1"}', values: 10+60x30}
      - {series: 'septet_replica_time_seconds{job="septet-replica", instance="r2"}', values: -20+60x30}
      - {series: 'septet_replica_max_clock_skew_seconds{job="septet-replica", instance="r1"}', values: 30x30}
      - {series: 'septet_replica_max_clock_skew_seconds{job="septet-replica", instance="r2"}', values: 30x30}
      - {series: 'septet_replica_evidence{job="septet-replica", instance="r1"}', values: 0x9 1x9}
      - {series: 'septet_replica_log_corrupt_tiles_total{job="septet-replica", instance="r1"}', values: 0x9 1x9}
      - {series: 'septet_replica_corrupt_files_total{job="septet-replica", instance="r2"}', values: 0x9 1x9}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="SeptetReplicaClockSkew", instance="r2"}', value: 1}
          - {labels: '{alertname="SeptetEvidence", instance="r1"}', value: 1}
          - {labels: '{alertname="SeptetLogCorruption", instance="r1"}', value: 1}
          - {labels: '{alertname="SeptetLogCorruption", instance="r2"}', value: 1}

  - name: an overloaded cluster
    interval: 1m
    input_series:
      - {series: 'up{job="septet-replica", instance="r1"}', values: 1x30}
      - {series: 'septet_replica_view_changes_total{job="septet-replica", instance="r1"}', values: 0x9 2+2x20}
      - {series: 'septet_replica_ceremony_waiting_members{job="septet-replica", instance="r1"}', values: 1x30}
      - {series: 'septet_replica_request_duration_seconds_bucket{job="septet-replica", instance="r1", le="2"}', values: 0+100x9 990+90x20}
      - {series: 'septet_replica_request_duration_seconds_bucket{job="septet-replica", instance="r1", le="5"}', values: 0+100x30}
      - {series: 'septet_replica_request_duration_seconds_bucket{job="septet-replica", instance="r1", le="+Inf"}', values: 0+100x30}
      - {series: 'septet_replica_request_duration_seconds_bucket{job="septet-replica", instance="r2", le="2"}', values: 0+100x9 990+90x20}
      - {series: 'septet_replica_request_duration_seconds_bucket{job="septet-replica", instance="r2", le="5"}', values: 0+100x30}
      - {series: 'septet_replica_request_duration_seconds_bucket{job="septet-replica", instance="r2", le="+Inf"}', values: 0+100x30}
      - {series: 'septet_replica_request_duration_seconds_bucket{job="septet-replica", instance="r3", le="2"}', values: 0+100x9 990+90x20}
      - {series: 'septet_replica_request_duration_seconds_bucket{job="septet-replica", instance="r3", le="5"}', values: 0+100x30}
      - {series: 'septet_replica_request_duration_seconds_bucket{job="septet-replica", instance="r3", le="+Inf"}', values: 0+100x30}
      # Two liars report many fast requests.
      - {series: 'septet_replica_request_duration_seconds_bucket{job="septet-replica", instance="r4", le="2"}', values: 0+100000x30}
      - {series: 'septet_replica_request_duration_seconds_bucket{job="septet-replica", instance="r4", le="+Inf"}', values: 0+100000x30}
      - {series: 'septet_replica_request_duration_seconds_bucket{job="septet-replica", instance="r5", le="2"}', values: 0+100000x30}
      - {series: 'septet_replica_request_duration_seconds_bucket{job="septet-replica", instance="r5", le="+Inf"}', values: 0+100000x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="SeptetFrequentViewChanges"}', value: 1}
          - {labels: '{alertname="SeptetCeremonyStalled"}', value: 1}
          - {labels: '{alertname="SeptetSlowRequests"}', value: 1}

  - name: three replicas, and not two, report overdue certificates
    interval: 1m
    input_series:
      - {series: 'up{job="septet-replica", instance="r1"}', values: 1x30}
      - {series: 'septet_replica_fleet_overdue_certificates{job="septet-replica", instance="r1"}', values: 9x30}
      - {series: 'septet_replica_fleet_overdue_certificates{job="septet-replica", instance="r2"}', values: 9x30}
      - {series: 'septet_replica_fleet_overdue_certificates{job="septet-replica", instance="r3"}', values: 0x9 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertname="SeptetCertificatesOverdue", alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertname="SeptetCertificatesOverdue", alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="SeptetCertificatesOverdue"}', value: 1}

  - name: three replicas, and not two, report an RSA root without a margin that expires
    interval: 1m
    input_series:
      - {series: 'up{job="septet-replica", instance="r1"}', values: 1x30}
      - {series: 'septet_replica_rsa_margin{job="septet-replica", instance="r1"}', values: 0x30}
      - {series: 'septet_replica_rsa_expiry_timestamp_seconds{job="septet-replica", instance="r1"}', values: 86400x30}
      - {series: 'septet_replica_rsa_margin{job="septet-replica", instance="r2"}', values: 0x30}
      - {series: 'septet_replica_rsa_expiry_timestamp_seconds{job="septet-replica", instance="r2"}', values: 86400x30}
      - {series: 'septet_replica_rsa_margin{job="septet-replica", instance="r3"}', values: 0x30}
      - {series: 'septet_replica_rsa_expiry_timestamp_seconds{job="septet-replica", instance="r3"}', values: 0x9 86400x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertname=~"SeptetRSA.*", alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertname=~"SeptetRSA.*", alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="SeptetRSANoMargin"}', value: 1}
          - {labels: '{alertname="SeptetRSARootExpiring"}', value: 1}

  - name: two liars report slow requests
    interval: 1m
    input_series:
      - {series: 'up{job="septet-replica", instance="r1"}', values: 1x30}
      - {series: 'septet_replica_request_duration_seconds_bucket{job="septet-replica", instance="r1", le="2"}', values: 0x30}
      - {series: 'septet_replica_request_duration_seconds_bucket{job="septet-replica", instance="r1", le="5"}', values: 0+100x30}
      - {series: 'septet_replica_request_duration_seconds_bucket{job="septet-replica", instance="r1", le="+Inf"}', values: 0+100x30}
      - {series: 'septet_replica_request_duration_seconds_bucket{job="septet-replica", instance="r2", le="2"}', values: 0x30}
      - {series: 'septet_replica_request_duration_seconds_bucket{job="septet-replica", instance="r2", le="5"}', values: 0+100x30}
      - {series: 'septet_replica_request_duration_seconds_bucket{job="septet-replica", instance="r2", le="+Inf"}', values: 0+100x30}
      - {series: 'septet_replica_request_duration_seconds_bucket{job="septet-replica", instance="r3", le="2"}', values: 0+100x30}
      - {series: 'septet_replica_request_duration_seconds_bucket{job="septet-replica", instance="r3", le="5"}', values: 0+100x30}
      - {series: 'septet_replica_request_duration_seconds_bucket{job="septet-replica", instance="r3", le="+Inf"}', values: 0+100x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples: []

  - name: agents
    interval: 1m
    input_series:
      - {series: 'up{job="septet-replica", instance="r1"}', values: 1x30}
      - {series: 'up{job="septet-agent", instance="h1"}', values: 0x30}
      - {series: 'septet_agent_ready{job="septet-agent", instance="h2"}', values: 1x4 0x25}
      - {series: 'septet_agent_stale_names_allowed{job="septet-agent", instance="h2"}', values: 0x14 1x15}
      - {series: 'septet_agent_certificate_expiry_timestamp_seconds{job="septet-agent", instance="h2"}', values: 5700x30}
      - {series: 'septet_agent_certificate_expiry_timestamp_seconds{job="septet-agent", instance="h3"}', values: 21600x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: []
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="SeptetAgentDown", instance="h1"}', value: 1}
          - {labels: '{alertname="SeptetStaleNamesAllowed", instance="h2"}', value: 1}
          - {labels: '{alertname="SeptetAgentNotReady", instance="h2"}', value: 1}
          - {labels: '{alertname="SeptetCertificateExpiring", instance="h2"}', value: 1}

  - name: ageing CRLs
    interval: 1m
    input_series:
      - {series: 'up{job="septet-replica", instance="r1"}', values: 1x30}
      - {series: 'septet_replica_revocation_list_expiry_timestamp_seconds{job="septet-replica", instance="r1"}', values: 9200x30}
      - {series: 'septet_replica_certificate_lifetime_seconds{job="septet-replica", instance="r1"}', values: 21600x30}
      - {series: 'septet_agent_revocation_list_expiry_timestamp_seconds{job="septet-agent", instance="h1"}', values: 9200x30}
      - {series: 'septet_agent_revocation_list_lifetime_seconds{job="septet-agent", instance="h1"}', values: 21600x30}
      - {series: 'septet_agent_revocation_list_expiry_timestamp_seconds{job="septet-agent", instance="dns-only"}', values: 0x30}
      - {series: 'septet_agent_revocation_list_lifetime_seconds{job="septet-agent", instance="dns-only"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: []
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="SeptetRevocationListAgeing", instance="r1"}', value: 1}
          - {labels: '{alertname="SeptetAgentRevocationListAgeing", instance="h1"}', value: 1}

  - name: filling disks
    interval: 1m
    input_series:
      - {series: 'septet_replica_disk_free_bytes{job="septet-replica", instance="r1"}', values: 19000x60}
      - {series: 'septet_replica_disk_size_bytes{job="septet-replica", instance="r1"}', values: 100000x60}
      - {series: 'septet_replica_disk_free_bytes{job="septet-replica", instance="r2"}', values: 45000-10x60}
      - {series: 'septet_replica_disk_size_bytes{job="septet-replica", instance="r2"}', values: 100000x60}
      - {series: 'septet_replica_disk_free_bytes{job="septet-replica", instance="r3"}', values: 45000x60}
      - {series: 'septet_replica_disk_size_bytes{job="septet-replica", instance="r3"}', values: 100000x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SeptetDiskFilling", alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {labels: '{instance="r1"}', value: 1}
          - {labels: '{instance="r2"}', value: 1}
