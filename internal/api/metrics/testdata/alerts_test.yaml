# Input of `promtool test rules`.
rule_files: [../../../../packaging/alerts.yaml]
tests:
  - name: one of two clusters cannot be scraped
    interval: 1m
    input_series:
      - {series: 'up{job="east", instance="a"}', values: 1x60}
      - {series: 'up{job="east", instance="b"}', values: 0x60}
      - {series: 'skerry_server_info{job="east", instance="a"}', values: 1x60}
      - {series: 'up{job="west", instance="c"}', values: 1x5 0x55}
      - {series: 'skerry_server_info{job="west", instance="c"}', values: 1x5}
      - {series: 'up{job="database", instance="d"}', values: 0x60}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - {labels: '{alertname="SkerryMetricsAbsent", job="west"}', value: 1}
  - name: full disks, an overdue sweep and an expired certificate
    interval: 1m
    input_series:
      - {series: 'skerry_server_info{job="east"}', values: 1x90}
      - {series: 'skerry_set_available{job="east", set="0"}', values: 0x90}
      - {series: 'skerry_set_failure_tolerance{job="east", set="0"}', values: 0x90}
      - {series: 'skerry_disk_free_bytes{job="east", disk="1"}', values: 0x90}
      - {series: 'skerry_disk_capacity_bytes{job="east", disk="1"}', values: 100x90}
      - {series: 'skerry_disk_almost_full{job="east", disk="1"}', values: 1x90}
      - {series: 'skerry_sweep_overdue{job="east", disk="1"}', values: 1x90}
      - {series: 'skerry_cluster_problems{job="east", kind="certificate_invalid"}', values: 1x90}
      - {series: 'skerry_cluster_problems{job="east", kind="root_key_differs"}', values: 0x90}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="SkerrySetUnavailable"}', value: 1}
          - {labels: '{alertname="SkerryDiskAlmostFull"}', value: 1}
          - {labels: '{alertname="SkerrySweepOverdue"}', value: 1}
          - {labels: '{alertname="SkerryServerMisconfigured"}', value: 1}
