# Example Prometheus alert rules for a scrape job named "ebb". docs/monitoring.md says what to do about each.
groups:
  - name: ebb
    rules:
      # Only the meta range's leader reports the cluster, and it can change, so these drop the instance.
      # While it has no leader, the nodes that are left speak for their own replicas.
      - alert: EbbRangesUnavailable
        expr: >
          max by (job) (ebb_cluster_unavailable_ranges) > 0
          or (max by (job) (ebb_range_down) > 0 unless count by (job) (ebb_cluster_ranges))
          or max by (job) (up{job="ebb"}) == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Some ranges cannot serve; ebb status says which"}

      - alert: EbbRangesAbandoned
        expr: max by (job) (ebb_cluster_problems{kind="range_abandoned"}) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Some keys cannot be served until ebb ranges recover rebuilds them"}

      - alert: EbbMetaRangeDown
        expr: count by (job) (up{job="ebb"}) unless count by (job) (ebb_cluster_ranges)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No node leads the meta range: rewinds, repairs and changes to users wait"}

      - alert: EbbTimekeepersUnavailable
        expr: max by (job) (ebb_cluster_problems{kind="timekeepers_unavailable"}) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Too few timekeepers are up, so no write can be made; ebb status names them"}

      - alert: EbbWritesUndated
        expr: max by (job) (ebb_cluster_dated) == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "The wall clocks do not bear out cluster time, so dates cannot name new writes"}

      - alert: EbbRewindStuck
        expr: max by (job) (ebb_cluster_problems{kind="rewind_stuck"}) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A rewind cannot finish"}

      - alert: EbbBackupLate
        expr: max by (job) (ebb_cluster_problems{kind="backup_late"}) > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Scheduled backups have fallen behind; ebb backup says why"}

      - alert: EbbRangesUnderReplicated
        expr: max by (job) (ebb_cluster_under_replicated_ranges) > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} ranges have had too few replicas for 30 minutes"}

      # Every kind of problem that no other rule covers.
      - alert: EbbNeedsAnOperator
        expr: >
          max by (job, kind) (ebb_cluster_problems{
          kind!~"backup_late|fragile|range_abandoned|rewind_stuck|timekeepers_unavailable|version_held",
          kind!~"certificate_expiring|clock_offset|closed_lag|collection_held|disk_full|node_slow|range_unavailable|under_replicated"}) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "ebb status has listed {{ $labels.kind }} for 10 minutes"}

      - alert: EbbFragile
        expr: max by (job) (ebb_cluster_problems{kind="fragile"}) > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "The failure of one node or zone would stop some ranges"}

      - alert: EbbUpgradeUnfinished
        expr: max by (job) (ebb_cluster_problems{kind="version_held"}) > 0
        for: 1d
        labels: {severity: ticket}
        annotations: {summary: "A node has kept the cluster version back for a day"}

      - alert: EbbCheckBroken
        expr: max by (job, check, tag) (ebb_cluster_check_breaks) > 0
        labels: {severity: page}
        annotations: {summary: "Writes tagged '{{ $labels.tag }}' have broken the check {{ $labels.check }}"}

      - alert: EbbCheckNotProtecting
        expr: max by (job, check) (ebb_cluster_check_impaired) > 0 or max by (job, check) (ebb_cluster_check_lag_seconds) > 60
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The check {{ $labels.check }} is behind, has skipped changes, or cannot freeze"}

      - alert: EbbFeedBehind
        expr: max by (job, feed) (ebb_cluster_feed_lag_seconds) > 15 * 60
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The feed {{ $labels.feed }} lags by {{ $value | humanizeDuration }}"}

      - alert: EbbFeedNearMaxLag
        expr: max by (job, feed) (ebb_cluster_feed_lag_seconds / ebb_cluster_feed_max_lag_seconds) > 0.5
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The feed {{ $labels.feed }} is at {{ $value | humanizePercentage }} of the lag at which it stops holding history"}

      - alert: EbbOldPin
        expr: max by (job) (ebb_cluster_oldest_pin_seconds) > 4 * max by (job) (ebb_retention_seconds)
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "A pin holds {{ $value | humanizeDuration }} of history"}

      - alert: EbbNodeDown
        expr: up{job="ebb"} == 0 or ebb_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not serve"}

      - alert: EbbNodeSlow
        expr: avg_over_time(ebb_slow[10m]) > 0.5
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has a slow disk or network, and leads nothing; ebb status says which"}

      - alert: EbbClosedTimestampLag
        expr: ebb_closed_lag_seconds > 5
        for: 1m
        labels: {severity: page}
        annotations: {summary: "As-of reads on {{ $labels.instance }} trail by {{ $value | humanizeDuration }}"}

      # A window that is still growing, in a new cluster or after retention was raised, is expected to be short.
      - alert: EbbWindowShort
        expr: ebb_window_seconds < 0.95 * ebb_retention_seconds and deriv(ebb_window_seconds[10m]) < 0.5
        for: 10m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} can read back only {{ $value | humanizeDuration }}"}

      - alert: EbbCollectionBehind
        expr: ebb_collection_backlog_replicas > 0.5 * ebb_replicas
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has been behind in collecting old versions for an hour"}

      - alert: EbbClockOffset
        expr: abs(ebb_clock_offset_seconds) > 0.5
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from the cluster's"}

      - alert: EbbDiskFilling
        expr: ebb_disk_free_bytes < 0.15 * (ebb_disk_free_bytes + ebb_disk_used_bytes)
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B of disk left"}

      - alert: EbbDiskFull
        expr: ebb_disk_full == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} takes no more data"}

      - alert: EbbOverloaded
        expr: rate(ebb_refused_total[5m]) + rate(ebb_busy_total[5m]) > 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} refuses or holds back requests {{ $value | humanize }} times a second"}

      - alert: EbbCertificateExpiring
        expr: ebb_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The certificate of {{ $labels.instance }} runs out in {{ $value | humanizeDuration }}"}
