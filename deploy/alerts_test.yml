# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - name: two nodes of three are dead, so nobody reports the cluster
    interval: 1m
    input_series:
      - {series: 'up{job="ebb",instance="a"}', values: 1x10}
      - {series: 'up{job="ebb",instance="b"}', values: 0x10}
      - {series: 'up{job="ebb",instance="c"}', values: 0x10}
      - {series: 'ebb_range_down{job="ebb",instance="a"}', values: 1x10}
    alert_rule_test:
      - eval_time: 2m
        alertname: EbbRangesUnavailable
        exp_alerts: &unavailable
          - exp_labels: {job: ebb, severity: page}
            exp_annotations: {summary: Some ranges cannot serve; ebb status says which}

  - name: every node is dead
    interval: 1m
    input_series:
      - {series: 'up{job="ebb",instance="a"}', values: 0x10}
    alert_rule_test:
      - {eval_time: 2m, alertname: EbbRangesUnavailable, exp_alerts: *unavailable}

  - name: the meta range's leader counts a range, and later one node is merely cut off
    interval: 1m
    input_series:
      - {series: 'up{job="ebb",instance="a"}', values: 1x10}
      - {series: 'ebb_cluster_ranges{job="ebb",instance="a"}', values: 4x10}
      - {series: 'ebb_cluster_unavailable_ranges{job="ebb",instance="a"}', values: 1x3 0x6}
      - {series: 'ebb_range_down{job="ebb",instance="b"}', values: 1x10}
    alert_rule_test:
      - {eval_time: 2m, alertname: EbbRangesUnavailable, exp_alerts: *unavailable}
      - {eval_time: 8m, alertname: EbbRangesUnavailable}
      - {eval_time: 8m, alertname: EbbMetaRangeDown}

  - name: only the meta range is down
    interval: 1m
    input_series:
      - {series: 'up{job="ebb",instance="a"}', values: 1x10}
      - {series: 'ebb_range_down{job="ebb",instance="a"}', values: 0x10}
    alert_rule_test:
      - {eval_time: 2m, alertname: EbbRangesUnavailable}
      - eval_time: 2m
        alertname: EbbMetaRangeDown
        exp_alerts:
          - exp_labels: {job: ebb, severity: page}
            exp_annotations: {summary: "No node leads the meta range: rewinds, repairs and changes to users wait"}

  - name: a small disk is full with a third of it free
    interval: 1m
    input_series:
      - {series: 'ebb_disk_full{job="ebb",instance="a"}', values: 0 0 1x8}
    alert_rule_test:
      - {eval_time: 1m, alertname: EbbDiskFull}
      - eval_time: 4m
        alertname: EbbDiskFull
        exp_alerts:
          - exp_labels: {job: ebb, instance: a, severity: page}
            exp_annotations: {summary: a takes no more data}

  - name: collection is behind from the first sample
    interval: 1m
    input_series:
      - {series: 'ebb_collection_backlog_replicas{job="ebb",instance="a"}', values: 9x70}
      - {series: 'ebb_replicas{job="ebb",instance="a"}', values: 10x70}
    alert_rule_test:
      - {eval_time: 5m, alertname: EbbCollectionBehind}
      - eval_time: 65m
        alertname: EbbCollectionBehind
        exp_alerts:
          - exp_labels: {job: ebb, instance: a, severity: ticket}
            exp_annotations: {summary: a has been behind in collecting old versions for an hour}

  - name: problems that do not end by themselves
    interval: 1m
    input_series:
      - {series: 'ebb_cluster_problems{job="ebb",instance="a",kind="decommission_stuck"}', values: 1x70}
      - {series: 'ebb_cluster_problems{job="ebb",instance="a",kind="freeze_unfinished"}', values: 1 0x70}
      - {series: 'ebb_cluster_problems{job="ebb",instance="a",kind="fragile"}', values: 1x70}
    alert_rule_test:
      - eval_time: 15m
        alertname: EbbNeedsAnOperator
        exp_alerts:
          - exp_labels: {job: ebb, kind: decommission_stuck, severity: ticket}
            exp_annotations: {summary: ebb status has listed decommission_stuck for 10 minutes}
      - eval_time: 65m
        alertname: EbbFragile
        exp_alerts:
          - exp_labels: {job: ebb, severity: ticket}
            exp_annotations: {summary: The failure of one node or zone would stop some ranges}

  - name: the store of the backups is down
    interval: 1m
    input_series:
      - {series: 'ebb_cluster_problems{job="ebb",instance="a",kind="backup_late"}', values: 0x4 1x20}
    alert_rule_test:
      - eval_time: 7m
        alertname: EbbBackupLate
      - eval_time: 12m
        alertname: EbbBackupLate
        exp_alerts:
          - exp_labels: {job: ebb, severity: page}
            exp_annotations: {summary: Scheduled backups have fallen behind; ebb backup says why}

  - name: a link fails, and an upgrade is left half done
    interval: 1m
    input_series:
      - {series: 'ebb_cluster_problems{job="ebb",instance="a",kind="link_failing"}', values: 1x20}
      - {series: 'ebb_cluster_problems{job="ebb",instance="a",kind="version_held"}', values: 1x1500}
    alert_rule_test:
      - eval_time: 15m
        alertname: EbbNeedsAnOperator
        exp_alerts:
          - exp_labels: {job: ebb, kind: link_failing, severity: ticket}
            exp_annotations: {summary: ebb status has listed link_failing for 10 minutes}
      - eval_time: 1450m
        alertname: EbbUpgradeUnfinished
        exp_alerts:
          - exp_labels: {job: ebb, severity: ticket}
            exp_annotations: {summary: A node has kept the cluster version back for a day}

  - name: status calls a node down that is scraped well, or not at all
    interval: 1m
    input_series:
      - {series: 'ebb_cluster_problems{job="ebb",instance="a",kind="node_down"}', values: 1x20}
    alert_rule_test:
      - eval_time: 15m
        alertname: EbbNeedsAnOperator
        exp_alerts:
          - exp_labels: {job: ebb, kind: node_down, severity: ticket}
            exp_annotations: {summary: ebb status has listed node_down for 10 minutes}

  - name: three timekeepers are down for five minutes, and then the clocks disagree
    interval: 1m
    input_series:
      - {series: 'ebb_cluster_problems{job="ebb",instance="a",kind="timekeepers_unavailable"}', values: 1x4 0x6}
      - {series: 'ebb_cluster_dated{job="ebb",instance="a"}', values: 1x4 0x6}
    alert_rule_test:
      - eval_time: 2m
        alertname: EbbTimekeepersUnavailable
        exp_alerts:
          - exp_labels: {job: ebb, severity: page}
            exp_annotations: {summary: "Too few timekeepers are up, so no write can be made; ebb status names them"}
      - {eval_time: 4m, alertname: EbbWritesUndated}
      - {eval_time: 9m, alertname: EbbTimekeepersUnavailable}
      - eval_time: 9m
        alertname: EbbWritesUndated
        exp_alerts:
          - exp_labels: {job: ebb, severity: ticket}
            exp_annotations: {summary: "The wall clocks do not bear out cluster time, so dates cannot name new writes"}

  - name: a deploy breaks one check, and another falls behind
    interval: 1m
    input_series:
      - {series: 'ebb_cluster_check_breaks{job="ebb",instance="a",check="tax",tag="v2"}', values: 0x4 3x5 0x5}
      - {series: 'ebb_cluster_check_lag_seconds{job="ebb",instance="a",check="tax"}', values: 1x15}
      - {series: 'ebb_cluster_check_lag_seconds{job="ebb",instance="a",check="books"}', values: 0+60x15}
    alert_rule_test:
      - {eval_time: 4m, alertname: EbbCheckBroken}
      - eval_time: 5m
        alertname: EbbCheckBroken
        exp_alerts:
          - exp_labels: {job: ebb, check: tax, tag: v2, severity: page}
            exp_annotations: {summary: "Writes tagged 'v2' have broken the check tax"}
      - {eval_time: 14m, alertname: EbbCheckBroken}
      - eval_time: 10m
        alertname: EbbCheckNotProtecting
        exp_alerts:
          - exp_labels: {job: ebb, check: books, severity: ticket}
            exp_annotations: {summary: "The check books is behind, has skipped changes, or cannot freeze"}

  - name: one feed keeps up, and the consumer of another has stopped
    interval: 1m
    input_series:
      - {series: 'ebb_cluster_feed_lag_seconds{job="ebb",instance="a",feed="cache"}', values: 1x50}
      - {series: 'ebb_cluster_feed_max_lag_seconds{job="ebb",instance="a",feed="cache"}', values: 3600x50}
      - {series: 'ebb_cluster_feed_lag_seconds{job="ebb",instance="a",feed="mailer"}', values: 0+60x50}
      - {series: 'ebb_cluster_feed_max_lag_seconds{job="ebb",instance="a",feed="mailer"}', values: 3600x50}
    alert_rule_test:
      - {eval_time: 15m, alertname: EbbFeedBehind}
      - eval_time: 25m
        alertname: EbbFeedBehind
        exp_alerts:
          - exp_labels: {job: ebb, feed: mailer, severity: ticket}
            exp_annotations: {summary: The feed mailer lags by 25m 0s}
      - {eval_time: 25m, alertname: EbbFeedNearMaxLag}
      - eval_time: 45m
        alertname: EbbFeedNearMaxLag
        exp_alerts:
          - exp_labels: {job: ebb, feed: mailer, severity: page}
            exp_annotations: {summary: The feed mailer is at 75% of the lag at which it stops holding history}
