# Prometheus alert rules. They expect one scrape job per cluster; see docs/monitoring.md.
groups:
  - name: skerry-redundancy
    rules:
      - alert: SkerrySetUnavailable
        expr: max by (job, set) (skerry_set_available) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: 'Set {{ $labels.set }} fails requests.'
          description: 'Run `skerry status` for the reason, and follow "Lost quorum" or "Full disks" in docs/operations.md.'
      - alert: SkerrySetWithoutRedundancy
        expr: |
          max by (job, set) (skerry_set_failure_tolerance) == 0
          and max by (job, set) (skerry_set_available) == 1
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: 'Set {{ $labels.set }} tolerates no further disk failure.'
          description: 'Stop all maintenance. Run `skerry status` and restore the missing disks.'
      - alert: SkerryUnrepairableObjects
        expr: skerry_heal_unrepairable_objects > 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.instance }} {{ $labels.disk }} cannot repair {{ $value }} objects.'
          description: 'Run `skerry heal` for the keys and causes.'
      - alert: SkerryMetricsAbsent
        # The second term covers one of several clusters. A job counts as a cluster for a week after its last scrape.
        expr: |
          absent(skerry_server_info)
          or (max by (job) (up) == 0 and on (job) present_over_time(skerry_server_info[7d]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: 'No Skerry server{{ with $labels.job }} of {{ . }}{{ end }} can be scraped.'
          description: 'Run `skerry status`, and check the scrape credentials.'
      - alert: SkerryServerUnreachable
        expr: max by (job) (skerry_cluster_servers{state="unreachable"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} servers are unreachable from at least one peer.'
          description: 'Run `skerry status` and `skerry peers`.'
      - alert: SkerryHealingStalled
        expr: |
          skerry_disk_healing == 1
          and rate(skerry_heal_repaired_objects_total[15m]) == 0
          and changes(skerry_heal_repaired_bytes_total[15m]) == 0
          and delta(skerry_heal_backlog_objects[15m]) >= 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} {{ $labels.disk }} makes no healing progress.'
          description: 'Run `skerry heal`. The disk may be waiting for a missing peer.'

  - name: skerry-disks
    rules:
      - alert: SkerryDiskOutOfService
        expr: skerry_disk_in_service == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} {{ $labels.disk }} is out of service.'
          description: 'Follow "Replace a disk" in docs/operations.md.'
      - alert: SkerryDiskErrors
        expr: |
          increase(skerry_disk_errors_total[1h]) > 2
          or increase(skerry_disk_corrupt_shards_total[1h]) > 0
          or increase(skerry_sweep_damaged_shards_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} {{ $labels.disk }} has I/O errors or damaged shards.'
          description: 'Repair is automatic. Replace the disk if the errors continue.'
      - alert: SkerryDiskSlow
        expr: avg_over_time(skerry_disk_slow[15m]) > 0.5
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} {{ $labels.disk }} is much slower than its set.'
          description: 'Compare latencies with `skerry status --disks`.'
      - alert: SkerryDiskAlmostFull
        expr: skerry_disk_free_bytes / skerry_disk_capacity_bytes and skerry_disk_almost_full == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} {{ $labels.disk }} has {{ $value | humanizePercentage }} free space.'
          description: 'Delete objects, and check `skerry uploads`.'
      - alert: SkerryIndexMemory
        expr: skerry_disk_index_bytes / (skerry_disk_index_memory_bytes > 0) > 0.8
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: 'The index of {{ $labels.instance }} {{ $labels.disk }} fills {{ $value | humanizePercentage }} of its memory.'
          description: 'Add memory or flash. Beyond 100%, lookups cost seeks.'
      - alert: SkerrySweepOverdue
        expr: skerry_sweep_overdue == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} {{ $labels.disk }} is late in verifying its checksums.'
          description: 'Run `skerry heal`. Raise heal.min_duty_cycle or heal.sweep_cycle.'

  - name: skerry-servers
    rules:
      - alert: SkerryServerMisconfigured
        expr: max by (job, kind) (skerry_cluster_problems{kind=~"duplicate_server|root_key_differs|certificate_invalid"}) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} servers have the problem {{ $labels.kind }}.'
          description: 'Run `skerry status` for their names.'
      - alert: SkerryServerNeedsAttention
        expr: max by (job, kind) (skerry_cluster_problems{kind=~"certificate_renewal|clock_skew|unfinished_change|server_draining"}) > 0
        for: 12h
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} servers have the problem {{ $labels.kind }}.'
          description: 'Run `skerry status` for their names.'

  - name: skerry-requests
    rules:
      - alert: SkerryHighErrorRate
        expr: |
          sum by (job) (rate(skerry_s3_requests_total{code=~"5..", code!="501"}[5m]))
          / sum by (job) (rate(skerry_s3_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: '{{ $value | humanizePercentage }} of requests fail.'
          description: 'Run `skerry status`, and search the logs for "S3 request failed".'
      - alert: SkerryHighLatency
        expr: |
          histogram_quantile(0.99, sum by (job, le) (
            rate(skerry_s3_request_duration_seconds_bucket{bulk="false", operation=~"(Get|Head|Put|Delete)Object"}[5m])
          )) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'The p99 of small requests is {{ $value | humanizeDuration }}.'
          description: 'Run `skerry load`, `skerry status --disks`, `skerry peers` and `skerry locks --contended`.'
      - alert: SkerrySlowLocks
        expr: rate(skerry_lock_wait_seconds_sum[5m]) / rate(skerry_lock_wait_seconds_count[5m]) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} needs {{ $value | humanizeDuration }} to acquire a lock.'
          description: 'Run `skerry peers` and `skerry locks --contended`.'
      - alert: SkerryLeasesExpiring
        expr: sum by (job) (rate(skerry_lock_lease_expiries_total[5m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: 'Lock leases expire repeatedly.'
          description: 'Outside a rolling restart, find the overloaded server with `skerry peers`.'
      - alert: SkerryPeerQueueDelay
        expr: max by (job, peer) (skerry_peer_queue_delay_seconds{class=~"control|small"}) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'Messages to {{ $labels.peer }} are queued for {{ $value | humanizeDuration }}.'
          description: 'Run `skerry peers --links`.'
      - alert: SkerryLinkDown
        expr: max by (job) (skerry_cluster_problems{kind="link_down"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} pairs of running servers have no connection.'
          description: 'Run `skerry peers --links`.'
      - alert: SkerryQuotaExceeded
        expr: max by (job) (skerry_cluster_problems{kind="quota_exceeded"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} buckets refuse writes because of their quotas.'
          description: 'Run `skerry status` for their names. Delete objects, or raise the limit with `skerry bucket quota`.'
      - alert: SkerryLifecycleFailing
        expr: max by (job) (skerry_cluster_problems{kind="lifecycle_failing"}) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: 'Lifecycle scans fail, so expired objects remain.'
          description: 'Run `skerry status` for the buckets and causes.'
      - alert: SkerryEventsDelayed
        expr: max by (job) (skerry_event_backlog_age_seconds) > 300
        labels: {severity: warning}
        annotations:
          summary: 'An event has waited for {{ $value | humanizeDuration }}, so pipelines start late.'
          description: 'Run `skerry status` for the target and the cause.'
      - alert: SkerryAuditLinesDropped
        expr: increase(skerry_audit_dropped_lines_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} is dropping audit log lines.'
          description: 'Check the filesystem of audit.directory, and the server log for failed logins.'
