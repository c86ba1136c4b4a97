# Rules on the ledger read the leader only, because a follower may lag.
groups:
  - name: fogsum
    rules:
      - alert: FogsumCenterHasNoLeader
        expr: absent(fogsum_center_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The center has no leader, so no total is published. Run fogsum status."
      - alert: FogsumTotalsOverdue
        expr: max(fogsum_center_findings{kind="overdue"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} neighborhoods have totals past their deadline. Run fogsum status, then fogsum explain."
      - alert: FogsumGroupWithoutService
        expr: max(fogsum_center_findings{kind="no_leader"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} neighborhoods have no fog replica that serves."
      - alert: FogsumRosterMissing
        expr: max(fogsum_center_findings{kind="no_roster"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} neighborhoods have no valid roster. Run fogsum roster renew."
      - alert: FogsumGroupDegraded
        expr: max(fogsum_center_findings{kind="degraded_group"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} neighborhoods run without one of their fog replicas."
      - alert: FogsumNearDropoutLimit
        expr: max(fogsum_center_findings{kind="near_dropout_limit"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} neighborhoods are near or over the dropout limit."
      - alert: FogsumRosterExpiring
        expr: max(fogsum_center_findings{kind="roster_expiring"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} rosters expire soon. Run fogsum roster renew."
      - alert: FogsumCommitteeThin
        expr: max(fogsum_center_findings{kind="thin_committee"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} committees have lost a third of their spare share holders. Run fogsum roster renew."
      - alert: FogsumFaultyHolders
        expr: max(fogsum_center_findings{kind="faulty_holders"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} neighborhoods have share holders that answer wrongly. fogsum status names them."
      - alert: FogsumRestoreIncomplete
        expr: max(fogsum_center_findings{kind="restore_hold"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} neighborhoods lack outcomes since a restore. Run fogsum backup import."
      - alert: FogsumTotalsWithheld
        expr: max(increase(fogsum_center_outcomes_total{status="withheld"}[20m]) and on (instance) fogsum_center_is_leader == 1) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Totals were withheld in the last 20 minutes."
      - alert: FogsumClockSkewed
        expr: max by (skewed_node) (abs(fogsum_center_clock_skew_seconds) and on (instance) fogsum_center_is_leader == 1) > 3
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.skewed_node }} is off by {{ $value | humanizeDuration }}. Repair its time synchronization."
      - alert: FogsumMeshTooSlow
        expr: max(fogsum_center_findings{kind="slow_mesh"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} meshes are too slow for their deadline. Run fogsum mesh list."
      - alert: FogsumNodeDown
        expr: up{job="fogsum"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} does not answer."
      - alert: FogsumCenterNodeNotReady
        expr: fogsum_center_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has not caught up, or reaches no quorum."
      - alert: FogsumFogCannotReachCenter
        expr: fogsum_fog_center_unreachable == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot reach the center."
      - alert: FogsumFogDiskStalled
        expr: fogsum_fog_disk_stalled == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has a disk write that does not complete."
      - alert: FogsumFogMeterLinkDown
        expr: fogsum_fog_meter_link_down == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} gets no answer from any meter."
      - alert: FogsumNodeRestartsRepeatedly
        expr: changes(process_start_time_seconds{job="fogsum"}[30m]) > 3
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} restarts repeatedly. Read its log."
      - alert: FogsumCertificateExpiring
        expr: count(fogsum_certificate_expiry_timestamp_seconds - time() < 60 * 86400) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} certificates expire within 60 days. Run fogsum certificate rotate."
