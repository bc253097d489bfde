# Example Prometheus alert rules for a scrape job named "ebb". docs/monitoring.md says what to do about each.
groups:
  - name: ebb
    rules:
      # Only the meta range's leader reports the cluster, and it can change, so these drop the instance.
      - alert: EbbRangesUnavailable
        expr: max by (job) (ebb_cluster_unavailable_ranges) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} ranges cannot serve"}

      - alert: EbbMetaRangeDown
        expr: count by (job) (up{job="ebb"}) unless count by (job) (ebb_cluster_ranges)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No node leads the meta range: rewinds, repairs and changes to users wait"}

      - alert: EbbRewindStuck
        expr: max by (job) (ebb_cluster_problems{kind="rewind_stuck"}) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A rewind cannot finish"}

      - alert: EbbRangesUnderReplicated
        expr: max by (job) (ebb_cluster_under_replicated_ranges) > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} ranges have had too few replicas for 30 minutes"}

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
        expr: min_over_time(ebb_collection_backlog_replicas[1h]) > 0.5 * ebb_replicas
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

      - alert: EbbOverloaded
        expr: rate(ebb_refused_total[5m]) + rate(ebb_busy_total[5m]) > 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} refuses or holds back requests {{ $value | humanize }} times a second"}

      - alert: EbbCertificateExpiring
        expr: ebb_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The certificate of {{ $labels.instance }} runs out in {{ $value | humanizeDuration }}"}
