# Run with: promtool test rules monitoring/alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: no alert fires for a healthy server
    interval: 1m
    input_series:
      - {series: 'up{job="lockstep"}', values: 1+0x60}
      - {series: 'lockstep_ready{job="lockstep"}', values: 1+0x60}
      - {series: 'lockstep_shards_without_leader{job="lockstep"}', values: 0+0x60}
      - {series: 'lockstep_shards_stalled{job="lockstep"}', values: 0+0x60}
      - {series: 'lockstep_shards_under_replicated{job="lockstep"}', values: 0+0x60}
      - {series: 'lockstep_stuck_keys{job="lockstep"}', values: 0+0x60}
      - {series: 'lockstep_shortage{job="lockstep",resource="disk"}', values: 0+0x60}
      - {series: 'lockstep_disk_spare_bytes{job="lockstep"}', values: 1000+0x60}
      - {series: 'lockstep_state_heap_bytes{job="lockstep"}', values: 70+0x60}
      - {series: 'lockstep_state_heap_limit_bytes{job="lockstep"}', values: 100+0x60}
      - {series: 'lockstep_wal_sync_duration_seconds_bucket{job="lockstep",le="0.064"}', values: 0+0x60}
      - {series: 'lockstep_wal_sync_duration_seconds_bucket{job="lockstep",le="0.128"}', values: 0+100x60}
      - {series: 'lockstep_wal_sync_duration_seconds_bucket{job="lockstep",le="0.256"}', values: 0+100x60}
      - {series: 'lockstep_wal_sync_duration_seconds_bucket{job="lockstep",le="+Inf"}', values: 0+100x60}
      - {series: 'lockstep_leader_terms_total{job="lockstep"}', values: 20+0x60}
      - {series: 'lockstep_replicas{job="lockstep",role="leader"}', values: 20+0x60}
      - {series: 'lockstep_channel_backlog_values{job="lockstep"}', values: 500+0x60}
      - {series: 'lockstep_monitored_channel_oldest_age_seconds{job="lockstep",channel="tasks",kind="channel",state="held"}', values: 20+0x60}
      - {series: 'lockstep_certificate_expiry_timestamp_seconds{job="lockstep"}', values: 9000000+0x60}
      - {series: 'lockstep_quota_used_bytes{job="lockstep",instance="a",prefix="billing/"}', values: 47+0x60}
      - {series: 'lockstep_quota_used_bytes{job="lockstep",instance="b",prefix="billing/"}', values: 40+0x60}
      - {series: 'lockstep_quota_limit_bytes{job="lockstep",instance="a",prefix="billing/"}', values: 100+0x60}
      - {series: 'lockstep_quota_limit_bytes{job="lockstep",instance="b",prefix="billing/"}', values: 100+0x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples: []
  - name: every alert fires for its fault
    interval: 1m
    input_series:
      - {series: 'up{job="lockstep"}', values: 0+0x60}
      - {series: 'lockstep_ready{job="lockstep"}', values: 0+0x60}
      - {series: 'lockstep_shards_without_leader{job="lockstep"}', values: 2+0x60}
      - {series: 'lockstep_shards_stalled{job="lockstep"}', values: 2+0x60}
      - {series: 'lockstep_shards_under_replicated{job="lockstep"}', values: 2+0x60}
      - {series: 'lockstep_stuck_keys{job="lockstep"}', values: 2+0x60}
      - {series: 'lockstep_shortage{job="lockstep",resource="disk"}', values: 1+0x60}
      - {series: 'lockstep_disk_spare_bytes{job="lockstep"}', values: 1000-10x60}
      - {series: 'lockstep_state_heap_bytes{job="lockstep"}', values: 90+0x60}
      - {series: 'lockstep_state_heap_limit_bytes{job="lockstep"}', values: 100+0x60}
      - {series: 'lockstep_wal_sync_duration_seconds_bucket{job="lockstep",le="0.064"}', values: 0+0x60}
      - {series: 'lockstep_wal_sync_duration_seconds_bucket{job="lockstep",le="0.256"}', values: 0+100x60}
      - {series: 'lockstep_wal_sync_duration_seconds_bucket{job="lockstep",le="+Inf"}', values: 0+100x60}
      - {series: 'lockstep_leader_terms_total{job="lockstep"}', values: 20+20x60}
      - {series: 'lockstep_replicas{job="lockstep",role="leader"}', values: 20+0x60}
      - {series: 'lockstep_channel_backlog_values{job="lockstep"}', values: 500+600x60}
      - {series: 'lockstep_monitored_channel_oldest_age_seconds{job="lockstep",channel="tasks",kind="channel",state="held"}', values: 0+60x60}
      - {series: 'lockstep_certificate_expiry_timestamp_seconds{job="lockstep"}', values: 900000+0x60}
      - {series: 'lockstep_topic_unacknowledged_bytes{job="lockstep"}', values: 600+0x60}
      - {series: 'lockstep_topic_budget_bytes{job="lockstep"}', values: 1000+0x60}
      - {series: 'lockstep_quota_used_bytes{job="lockstep",instance="a",prefix="billing/"}', values: 47+0x60}
      - {series: 'lockstep_quota_used_bytes{job="lockstep",instance="b",prefix="billing/"}', values: 47+0x60}
      - {series: 'lockstep_quota_limit_bytes{job="lockstep",instance="a",prefix="billing/"}', values: 100+0x60}
      - {series: 'lockstep_quota_limit_bytes{job="lockstep",instance="b",prefix="billing/"}', values: 100+0x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples:
          - {labels: '{alertname="LockstepServerDown"}', value: 1}
          - {labels: '{alertname="LockstepClusterDown"}', value: 1}
          - {labels: '{alertname="LockstepNotReady"}', value: 1}
          - {labels: '{alertname="LockstepShardWithoutLeader"}', value: 1}
          - {labels: '{alertname="LockstepShardStalled"}', value: 1}
          - {labels: '{alertname="LockstepUnderReplicated"}', value: 1}
          - {labels: '{alertname="LockstepStuckKeys"}', value: 1}
          - {labels: '{alertname="LockstepRefusingWrites"}', value: 1}
          - {labels: '{alertname="LockstepDiskFilling"}', value: 1}
          - {labels: '{alertname="LockstepTopicBudgetFilling"}', value: 1}
          - {labels: '{alertname="LockstepQuotaFilling"}', value: 1}
          - {labels: '{alertname="LockstepHeapFilling"}', value: 1}
          - {labels: '{alertname="LockstepSlowDisk"}', value: 1}
          - {labels: '{alertname="LockstepFrequentElections"}', value: 1}
          - {labels: '{alertname="LockstepBacklogGrowing"}', value: 1}
          - {labels: '{alertname="LockstepChannelValueOld"}', value: 1}
          - {labels: '{alertname="LockstepCertificateExpiring"}', value: 1}
