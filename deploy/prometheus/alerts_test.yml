# promtool test rules alerts_test.yml
# The cluster is healthy for two hours. Then everything fails, and the leader last.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'fogsum_center_is_leader{instance="leader"}', values: 1x200 0x20}
      - {series: 'fogsum_center_is_leader{instance="follower"}', values: 0x220}
      - {series: 'fogsum_center_finding{instance="follower",kind="overdue"}', values: 1x220}
      - {series: 'fogsum_center_finding{instance="leader",kind="overdue"}', values: _x121 1x100}
      - {series: 'fogsum_center_finding{instance="leader",kind="no_leader"}', values: _x121 1x100}
      - {series: 'fogsum_center_finding{instance="leader",kind="no_roster"}', values: _x121 1x100}
      - {series: 'fogsum_center_finding{instance="leader",kind="degraded_group"}', values: _x121 1x100}
      - {series: 'fogsum_center_finding{instance="leader",kind="near_dropout_limit"}', values: _x121 1x100}
      - {series: 'fogsum_center_finding{instance="leader",kind="roster_expiring"}', values: _x121 1x100}
      - {series: 'fogsum_center_finding{instance="leader",kind="authority_expiring"}', values: _x121 1x100}
      - {series: 'fogsum_center_finding{instance="leader",kind="thin_committee"}', values: _x121 1x100}
      - {series: 'fogsum_center_finding{instance="leader",kind="faulty_holders"}', values: _x121 1x100}
      - {series: 'fogsum_center_finding{instance="leader",kind="meter_clock"}', values: _x121 1x100}
      - {series: 'fogsum_center_quarantined_meter{instance="leader",neighborhood="n1"}', values: _x121 1x100}
      - {series: 'fogsum_center_finding{instance="leader",kind="restore_hold"}', values: _x121 1x100}
      - {series: 'fogsum_center_finding{instance="leader",kind="below_floor"}', values: _x121 1x100}
      - {series: 'fogsum_center_finding{instance="leader",kind="withheld",neighborhood="elm",reason="dropout"}', values: _x121 1x100}
      - {series: 'fogsum_center_finding{instance="leader",kind="slow_mesh"}', values: _x121 1x100}
      - {series: 'fogsum_center_finding{instance="leader",kind="feeder_overload",subject="feeder f7"}', values: _x121 1x100}
      - {series: 'fogsum_center_clock_skew_seconds{instance="leader",skewed_node="fog-3"}', values: _x121 -60x100}
      # The last backup is 26 hours old after 130 minutes. The export moves to another center node, and then stops.
      - {series: 'fogsum_center_last_backup_timestamp_seconds{instance="leader"}', values: -85800x60 _x160}
      - {series: 'fogsum_api_feed_caught_up_timestamp_seconds{instance="leader",token="export"}', values: 0+60x40 2400x180}
      - {series: 'fogsum_api_feed_caught_up_timestamp_seconds{instance="follower",token="export-2"}', values: _x41 2460+60x79 7200x100}
      - {series: 'fogsum_api_feed_caught_up_timestamp_seconds{instance="leader",token="postgres"}', values: 0+60x120 _x100}
      - {series: 'fogsum_api_feed_caught_up_timestamp_seconds{instance="leader",token="billing"}', values: 0+60x220}
      - {series: 'fogsum_center_finding{instance="leader",kind="low_disk",subject="center-1"}', values: _x121 1x100}
      - {series: 'fogsum_center_missing_segments{instance="leader"}', values: 0x120 1x100}
      # A new node that makes progress is no reason for an alert.
      - {series: 'fogsum_center_missing_segments{instance="follower"}', values: 0x60 300-1x160}
      - {series: 'fogsum_center_neighborhoods{instance="leader"}', values: 4800x220}
      - {series: 'fogsum_center_unsealed_outcomes{instance="leader"}', values: 1x120 1000000000x100}
      - {series: 'fogsum_center_finding{instance="leader",kind="no_archive"}', values: _x121 1x100}
      - {series: 'fogsum_center_finding{instance="leader",kind="archive_incomplete"}', values: _x121 1x100}
      - {series: 'fogsum_center_archive_expected{instance="leader"}', values: 1x220}
      - {series: 'fogsum_center_archive_lag_seconds{instance="leader"}', values: 0x120 60+60x99}
      - {series: 'up{job="fogsum"}', values: 1x120 0x100}
      - {series: 'fogsum_center_ready', values: 1x120 0x100}
      - {series: 'fogsum_fog_center_unreachable', values: 0x120 1x100}
      - {series: 'fogsum_fog_disk_stalled', values: 0x120 1x100}
      - {series: 'fogsum_fog_meter_link_down', values: 0x120 1x100}
      - {series: 'process_start_time_seconds{job="fogsum"}', values: 0x100 1x19 2+1x100}
      - {series: 'fogsum_certificate_expiry_timestamp_seconds', values: 5192000x220}
    promql_expr_test:
      - {eval_time: 119m, expr: ALERTS, exp_samples: []}
      # Every rule but FogsumCenterHasNoLeader.
      - {eval_time: 195m, expr: 'count(ALERTS{alertstate="firing"})', exp_samples: [{value: 33}]}
      - {eval_time: 210m, expr: 'count(ALERTS{alertstate="firing",alertname="FogsumCenterHasNoLeader"})', exp_samples: [{value: 1}]}
    alert_rule_test:
      - eval_time: 195m
        alertname: FogsumFeederOverloaded
        exp_alerts:
          - exp_labels: {severity: critical, subject: feeder f7}
            exp_annotations: {summary: The load of feeder f7 exceeds its rating. Run fogsum feeder load.}
      - eval_time: 195m
        alertname: FogsumTotalsWithheld
        exp_alerts:
          - exp_labels: {severity: warning, neighborhood: elm, reason: dropout}
            exp_annotations: {summary: Neighborhood elm had a total withheld for good (dropout). Run fogsum explain.}
