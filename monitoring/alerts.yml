# Prometheus alert rules. They assume one job per cluster, and that LockstepServerDown names it.
groups:
  - name: lockstep
    rules:
      - alert: LockstepServerDown
        expr: up{job="lockstep"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
          runbook: docs/operations.md#replace-a-node
      - alert: LockstepClusterDown
        expr: max by (job) (up{job="lockstep"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No server can be scraped."
          runbook: docs/troubleshooting.md#a-server-exits-or-is-not-ready
      - alert: LockstepNotReady
        expr: lockstep_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready; /readyz says why."
          runbook: docs/troubleshooting.md#a-server-exits-or-is-not-ready
      - alert: LockstepShardWithoutLeader
        expr: min by (job) (lockstep_shards_without_leader) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have no leader."
          runbook: docs/troubleshooting.md#requests-fail-or-time-out
      - alert: LockstepShardStalled
        expr: sum by (job) (lockstep_shards_stalled) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards commit no writes, because disks have stalled or are full."
          runbook: docs/troubleshooting.md#requests-fail-or-time-out
      - alert: LockstepUnderReplicated
        expr: sum by (job) (lockstep_shards_under_replicated) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards have too few working replicas."
          runbook: docs/operations.md#replace-a-node
      - alert: LockstepStuckKeys
        expr: sum by (job) (lockstep_stuck_keys) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} keys wait for an unreachable shard."
          runbook: docs/troubleshooting.md#requests-fail-or-time-out
      - alert: LockstepRefusingWrites
        expr: lockstep_shortage == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is short of {{ $labels.resource }}."
          runbook: docs/operations.md#full-disk-or-heap
      - alert: LockstepDiskFilling
        expr: predict_linear(lockstep_disk_spare_bytes[1h], 4 * 3600) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will refuse writes within 4 hours."
          runbook: docs/operations.md#full-disk-or-heap
      - alert: LockstepTopicBudgetFilling
        expr: lockstep_topic_unacknowledged_bytes / lockstep_topic_budget_bytes > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A subscription lags, and {{ $labels.instance }} will refuse puts on topics."
          runbook: docs/topics.md#the-disk-budget
      - alert: LockstepQuotaFilling
        expr: sum by (job, prefix) (lockstep_quota_used_bytes) / max by (job, prefix) (lockstep_quota_limit_bytes) > 0.9
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The prefix '{{ $labels.prefix }}' uses over 90% of its quota."
          runbook: docs/permissions.md#quotas
      - alert: LockstepHeapFilling
        expr: lockstep_state_heap_bytes / lockstep_state_heap_limit_bytes > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses over 80% of max-state-size."
          runbook: docs/operations.md#full-disk-or-heap
      # The threshold is a bucket bound, because a quantile inside a bucket is interpolated.
      - alert: LockstepSlowDisk
        expr: histogram_quantile(0.99, rate(lockstep_wal_sync_duration_seconds_bucket[5m])) > 0.128
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "1% of the syncs of {{ $labels.instance }} take over 128 ms."
          runbook: docs/operations.md#replace-a-node
      - alert: LockstepFrequentElections
        expr: sum by (job) (increase(lockstep_leader_terms_total[10m])) > 3 * sum by (job) (lockstep_replicas{role="leader"})
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Shards change their leader over 3 times in 10 minutes; the logs give the causes."
          runbook: docs/troubleshooting.md#leaders-change-often
      - alert: LockstepBacklogGrowing
        expr: deriv(sum by (job) (lockstep_channel_backlog_values)[10m:30s]) > 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Channels have filled faster than they drain for 30 minutes."
          runbook: docs/troubleshooting.md#a-channels-backlog-grows-or-a-task-is-stuck
      # A copy with a selector such as {channel="tasks"} gives one channel a threshold of its own.
      - alert: LockstepChannelValueOld
        expr: max by (job, channel, kind) (lockstep_monitored_channel_oldest_age_seconds) > 300
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A value of {{ $labels.kind }} {{ $labels.channel }} is unacknowledged after 5 minutes."
          runbook: docs/channels.md#finding-a-stuck-value
      - alert: LockstepCertificateExpiring
        expr: lockstep_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 14 days."
          runbook: docs/operations.md#renew-certificates
