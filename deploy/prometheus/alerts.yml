# Alert rules for replicas and agents. They expect the jobs "septet-replica" and "septet-agent".
# Each replica reports its own view and may lie, so the rules about the cluster use the median, or need three replicas.
groups:
  - name: septet-cluster
    rules:
      - alert: SeptetNoQuorum
        expr: quantile by (job) (0.5, septet_replica_quorum_margin) < 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Fewer than a quorum of members are healthy, so the service has stopped or is at risk. Run `septet doctor`.
      - alert: SeptetNoQuorumMargin
        expr: 0 <= quantile by (job) (0.5, septet_replica_quorum_margin) < 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: One more failure may stop the cluster or lose data. Run `septet doctor`.
      - alert: SeptetLogStalled
        expr: time() - quantile by (job) (0.5, septet_replica_log_head_timestamp_seconds) > 120
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No batch has committed for two minutes. Run `septet doctor`.
      - alert: SeptetNotScraped
        expr: absent(up{job="septet-replica"} == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No replica answers a scrape, so the other rules have no data.
      - alert: SeptetFrequentViewChanges
        expr: quantile by (job) (0.5, increase(septet_replica_view_changes_total[10m])) > 10
        labels: {severity: warning}
        annotations:
          summary: The leader changes often. Check the replicas' disks, network and clocks.
      - alert: SeptetCeremonyStalled
        expr: quantile by (job) (0.5, septet_replica_ceremony_waiting_members) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A key ceremony does not finish. See runbooks/stalled-ceremony.md.
      - alert: SeptetSlowRequests
        expr: count by (job) (histogram_quantile(0.99, sum by (job, instance, le) (rate(septet_replica_request_duration_seconds_bucket[5m]))) > 2) >= 3
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: At three or more replicas, over 1% of requests take more than 2 seconds. Check the backlog on the status page.
      - alert: SeptetRSANoMargin
        expr: count by (job) (septet_replica_rsa_margin <= 0 and septet_replica_rsa_expiry_timestamp_seconds > 0) >= 3 or count by (job) (septet_replica_jwt_margin <= 0 and septet_replica_jwt_key > 0) >= 3
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: One more failure stops the RSA issuer or the JWT key, or it has stopped. Start the missing members, or deal again. See rsa.md.
      - alert: SeptetRSARootExpiring
        expr: count by (job) ((septet_replica_rsa_expiry_timestamp_seconds > 0) - time() < 60 * 86400) >= 3
        labels: {severity: warning}
        annotations:
          summary: The active RSA root expires within 60 days. Deal again. See rsa.md.
      - alert: SeptetCertificatesOverdue
        expr: count by (job) (septet_replica_fleet_overdue_certificates > 0) >= 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Running processes have not renewed their certificates. `septet fleet` lists them.

  - name: septet-replica
    rules:
      - alert: SeptetReplicaDown
        expr: up{job="septet-replica"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The replica does not answer. Run `septet doctor` on its machine.
      - alert: SeptetReplicaNotReady
        expr: septet_replica_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The replica adds nothing to the margin. Its /readyz says why.
      - alert: SeptetReplicaCertificateExpiring
        expr: septet_replica_certificate_expiry_timestamp_seconds - time() < septet_replica_certificate_lifetime_seconds / 4
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The replica has missed the renewal at half-life. See runbooks/renewal.md.
      - alert: SeptetReplicaClockSkew
        expr: abs(septet_replica_time_seconds - timestamp(septet_replica_time_seconds)) > septet_replica_max_clock_skew_seconds / 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The replica's clock differs from that of Prometheus. See runbooks/clocks.md.
      - alert: SeptetRevocationListAgeing
        expr: |
          septet_replica_revocation_list_expiry_timestamp_seconds - time() < septet_replica_certificate_lifetime_seconds * 0.4
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The replica cannot have a new CRL signed. Run `septet doctor`.
      - alert: SeptetEvidence
        expr: septet_replica_evidence > 0
        labels: {severity: critical}
        annotations:
          summary: The replica holds a proof that a member is faulty. Run `septet evidence verify`.
      - alert: SeptetDiskFilling
        expr: >
          septet_replica_disk_free_bytes < 0.2 * septet_replica_disk_size_bytes
          or (septet_replica_disk_free_bytes < 0.5 * septet_replica_disk_size_bytes
            and predict_linear(septet_replica_disk_free_bytes[1d], 14 * 86400) < 0)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The replica's disk is 80% full, or will be full in two weeks. See deployment.md#sizing.
      - alert: SeptetLogCorruption
        expr: increase(septet_replica_log_corrupt_tiles_total[1h]) > 0 or increase(septet_replica_corrupt_files_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: The replica found damaged tiles or files, which it repairs. See runbooks/disk-error.md.

  - name: septet-agent
    rules:
      - alert: SeptetAgentDown
        expr: up{job="septet-agent"} == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The agent does not answer, so its host renews no certificate.
      - alert: SeptetAgentNotReady
        expr: septet_agent_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The agent has a problem. Its /readyz lists it.
      - alert: SeptetStaleNamesAllowed
        expr: septet_agent_stale_names_allowed == 1
        labels: {severity: warning}
        annotations:
          summary: DNS may serve names of any age. Remove agent.serve_stale_until once the quorum is back.
      # Renewal is due with 2.4 hours left of the default lifetime. Scale the threshold for another.
      - alert: SeptetCertificateExpiring
        expr: septet_agent_certificate_expiry_timestamp_seconds - time() < 90 * 60
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: A workload's certificate expires within 90 minutes. Run `septet doctor` on its host.
      # A CRL is replaced with at least half of its lifetime left. Once it expires, workloads that check it reject every peer.
      - alert: SeptetAgentRevocationListAgeing
        expr: |
          septet_agent_revocation_list_expiry_timestamp_seconds - time() < (septet_agent_revocation_list_lifetime_seconds > 0) * 0.4
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The host's CRL has not been replaced. The agent's log says why.
