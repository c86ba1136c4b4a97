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
        expr: max by (neighborhood, subject, reason) (fogsum_center_finding{kind="overdue"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Neighborhood {{ $labels.neighborhood }} has totals past their deadline ({{ $labels.reason }}). Run fogsum explain."
      - alert: FogsumGroupWithoutService
        expr: max by (neighborhood, subject, reason) (fogsum_center_finding{kind="no_leader"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Neighborhood {{ $labels.neighborhood }} has no fog replica in service."
      - alert: FogsumRosterMissing
        expr: max by (neighborhood, subject, reason) (fogsum_center_finding{kind="no_roster"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Neighborhood {{ $labels.neighborhood }} has no valid roster. Run fogsum roster renew."
      - alert: FogsumFeederOverloaded
        expr: max by (subject) (fogsum_center_finding{kind="feeder_overload"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The load of {{ $labels.subject }} exceeds its rating. Run fogsum feeder load."
      - alert: FogsumGroupDegraded
        expr: max by (neighborhood, subject, reason) (fogsum_center_finding{kind="degraded_group"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Neighborhood {{ $labels.neighborhood }} runs without one of its fog replicas."
      - alert: FogsumNearDropoutLimit
        expr: max by (neighborhood, subject, reason) (fogsum_center_finding{kind="near_dropout_limit"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "Neighborhood {{ $labels.neighborhood }} is near or over the dropout limit."
      - alert: FogsumRosterExpiring
        expr: max by (neighborhood, subject, reason) (fogsum_center_finding{kind="roster_expiring"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Neighborhood {{ $labels.neighborhood }} has a roster that expires soon. Run fogsum roster renew."
      - alert: FogsumAuthorityCertificateExpiring
        expr: count(fogsum_center_finding{kind="authority_expiring"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The enrollment authority's certificate expires within 180 days. Have its key rotated."
      - alert: FogsumCommitteeThin
        expr: max by (neighborhood, subject, reason) (fogsum_center_finding{kind="thin_committee"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Neighborhood {{ $labels.neighborhood }} has lost a third of its spare share holders. Run fogsum roster renew."
      - alert: FogsumQuarantinedMeter
        expr: max by (neighborhood) (fogsum_center_quarantined_meter and on (instance) fogsum_center_is_leader == 1) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Neighborhood {{ $labels.neighborhood }} has a quarantined meter, which fogsum status names. Repair or swap it: a repaired meter returns by itself."
      - alert: FogsumFaultyHolders
        expr: max by (neighborhood, subject, reason) (fogsum_center_finding{kind="faulty_holders"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Neighborhood {{ $labels.neighborhood }} has share holders that answer wrongly. fogsum status names them."
      - alert: FogsumMeterClock
        expr: max by (neighborhood, subject, reason) (fogsum_center_finding{kind="meter_clock"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Neighborhood {{ $labels.neighborhood }} has meters whose clocks keep them out of its totals. fogsum status names them."
      - alert: FogsumRestoreIncomplete
        expr: max by (neighborhood, subject, reason) (fogsum_center_finding{kind="restore_hold"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Neighborhood {{ $labels.neighborhood }} lacks outcomes since a restore. Start every fog node, and run fogsum backup dismiss for what remains."
      - alert: FogsumTotalsBelowFloor
        expr: max by (neighborhood, subject, reason) (fogsum_center_finding{kind="below_floor"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Neighborhood {{ $labels.neighborhood }} has a total withheld until more meters report ({{ $labels.reason }}). fogsum status names them."
      - alert: FogsumTotalsWithheld
        expr: max by (neighborhood, subject, reason) (fogsum_center_finding{kind="withheld"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Neighborhood {{ $labels.neighborhood }} had a total withheld for good ({{ $labels.reason }}). Run fogsum explain."
      - alert: FogsumClockSkewed
        expr: max by (skewed_node) (abs(fogsum_center_clock_skew_seconds) and on (instance) fogsum_center_is_leader == 1) > 3
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.skewed_node }} is off by {{ $value | humanizeDuration }}. Repair its time synchronization."
      # One slow interval keeps the finding for an hour, so this takes at least two.
      - alert: FogsumMeshTooSlow
        expr: max by (subject) (fogsum_center_finding{kind="slow_mesh"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 70m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.subject }} keeps missing its deadline, or comes close to it. Run fogsum mesh list."
      # A center node forgets these two times when it restarts, so the rules look back. Both fire until the first success.
      - alert: FogsumBackupMissing
        expr: time() - max(max_over_time(fogsum_center_last_backup_timestamp_seconds[2d])) > 26 * 3600 unless time() - max(max_over_time(fogsum_center_archive_snapshot_timestamp_seconds[2d])) <= 26 * 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "No snapshot or backup has succeeded for 26 hours. Read the log of fogsum-archive.service or fogsum-backup.service."
      - alert: FogsumArchiveMissing
        expr: max(fogsum_center_finding{kind="no_archive"} and on (instance) fogsum_center_is_leader == 1) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "No archive follows the center, so a restore would lose the changes since the last backup. Start fogsum-archive.service."
      - alert: FogsumArchiveIncomplete
        expr: max(fogsum_center_finding{kind="archive_incomplete"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The archive lacks segments of the history, so a restore would too. Read the log of fogsum-archive.service."
      - alert: FogsumArchiveBehind
        expr: min(fogsum_center_archive_lag_seconds) > 300 and max(fogsum_center_archive_expected) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The archive has lacked the center's latest entries for 5 minutes, so changes are refused. Read the log of fogsum-archive.service."
      - alert: FogsumCenterDiskLow
        expr: max by (subject) (fogsum_center_finding{kind="low_disk"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.subject }} is filling up. Enlarge it, or shorten a retention: see fogsum history status."
      - alert: FogsumSegmentsMissing
        expr: min_over_time(fogsum_center_missing_segments[15m]) > 0 and fogsum_center_missing_segments >= fogsum_center_missing_segments offset 15m
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks a part of the history, and is not getting it. Run fogsum status."
      # Even with the longest segments, a healthy center has fewer intervals outside them.
      - alert: FogsumHistoryUnsealed
        expr: min(fogsum_center_unsealed_outcomes) > 1600 * max(fogsum_center_neighborhoods)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "History accumulates in the Raft snapshot, which slows a new node. Check the archive in fogsum status, run fogsum upgrade status, and read the leader's log."
      - alert: FogsumExportStalled
        expr: time() - (max(max_over_time(fogsum_api_feed_caught_up_timestamp_seconds{token=~"export.*"}[1h])) or vector(0)) > 30 * 60
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The export has not caught up for 30 minutes. Read the log of fogsum-export.service."
      - alert: FogsumPostgresExportStalled
        expr: time() - max(max_over_time(fogsum_api_feed_caught_up_timestamp_seconds{token=~"postgres.*"}[1w])) > 30 * 60
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The export to PostgreSQL has not caught up for 30 minutes. Read the log of fogsum-postgres.service."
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
