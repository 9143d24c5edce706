# Prometheus alert rules for one cluster, scraped as the job "ringwatch". See docs/monitoring.md.
groups:
  - name: ringwatch
    rules:
      - alert: RingwatchNotServing
        expr: (sum(ringwatch_ready) or vector(0)) == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No node is ready"}
      - alert: RingwatchLogAtItsLimit
        expr: max(ringwatch_log_members_that_may_fail) <= 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "One more member of the log down stops the cluster"}
      - alert: RingwatchLastCopy
        expr: max(ringwatch_fewest_copies) <= 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Some shard has at most one copy that answers"}
      - alert: RingwatchTimeouts
        expr: max(rate(ringwatch_reasons_total{reason="timeout"}[5m])) > 0.001 * max(sum by (instance) (rate(ringwatch_decisions_total[5m])))
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Over 0.1 percent of decisions are timeouts"}
      - alert: RingwatchSlowDecisions
        expr: histogram_quantile(0.99, sum by (le) (rate(ringwatch_stage_seconds_bucket{stage="whole"}[5m]))) > 0.15
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The p99 of decisions is over 150 ms"}
      - alert: RingwatchRefusing
        expr: sum by (cause) (rate(ringwatch_refusals_total[1m])) > 1
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Transfers are being refused: {{ $labels.cause }}"}
      - alert: RingwatchNotStamping
        expr: max(ringwatch_stamping and ringwatch_ready == 1) == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Transfers without a time are refused. `ringwatch clock` says why"}
      - alert: RingwatchDiskNearlyFull
        expr: ringwatch_disk_hours_left < 6 or ringwatch_disk_free_bytes < 2e9
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The disk of {{ $labels.instance }} is nearly full"}
      - alert: RingwatchSiteAway
        expr: max(ringwatch_sites_away and ringwatch_ready == 1) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "A whole site is down, or cut off from another. `ringwatch status` says which, and for how long service goes on"}
      - alert: RingwatchSiteFlaps
        expr: max(changes(ringwatch_sites_away[30m])) >= 4
        labels: {severity: ticket}
        annotations: {summary: "A site keeps going and coming back. Check the lines between the sites"}
      - alert: RingwatchLittleTimeWithoutASite
        expr: min(ringwatch_hours_without_a_site and ringwatch_ready == 1) < 8 and max(ringwatch_sites) >= 3
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Without one of the sites, the log would fill a disk in {{ $value }} hours"}
      - alert: RingwatchNodeDown
        expr: up{job="ringwatch"} == 0 or ringwatch_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is down or not ready"}
      - alert: RingwatchNoSiteMayFail
        expr: max(ringwatch_sites_that_may_fail) == 0 and max(ringwatch_sites) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Losing a site now may stop the cluster or lose saved transfers. `ringwatch status` says why"}
      - alert: RingwatchClockIsOff
        expr: abs(ringwatch_clock_offset_seconds) > 0.1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The clock of {{ $labels.instance }} is {{ $value }} s off"}
      - alert: RingwatchShortOfCopies
        expr: min(ringwatch_shards_short_of_copies) > 0
        for: 20m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} shards have fewer than three copies"}
      - alert: RingwatchWriterLags
        expr: ringwatch_writer_lag_seconds > 0.1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The writer of {{ $labels.instance }} is behind"}
      - alert: RingwatchChecksBackUp
        expr: min(min_over_time(ringwatch_owed_checks[1m])) > 5000
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "Unfinished checks are piling up"}
      - alert: RingwatchAlertsAreLate
        expr: min(ringwatch_late_checks) > 0
        labels: {severity: ticket}
        annotations: {summary: "A check has run for over 5 s"}
      - alert: RingwatchWorkFails
        expr: sum(increase(ringwatch_failures_total[15m])) > 0
        labels: {severity: ticket}
        annotations: {summary: "A check or a read ended in an exception"}
      - alert: RingwatchLeaderFlaps
        expr: max(changes(ringwatch_log_term[15m])) > 6
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "The log keeps changing its leader"}
      - alert: RingwatchDiskFilling
        expr: ringwatch_disk_hours_left < 72
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.instance }} is full within three days"}
      - alert: RingwatchForgetsEdgesEarly
        expr: max(delta(ringwatch_edges_forgotten_early_position[6h])) > 0
        labels: {severity: ticket}
        annotations: {summary: "For want of room, old edges were forgotten. Rings through them raise no alert"}
      - alert: RingwatchMemoryFilling
        expr: ringwatch_memory_hours_left < 72
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} refuses transfers for lack of memory within three days"}
      - alert: RingwatchEdgesGoingCold
        expr: ringwatch_memory_hours_until_cold < 72 and ringwatch_cold_edge_bytes == 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "The edges of {{ $labels.instance }} outgrow its memory within three days, and checks then slow down"}
      - alert: RingwatchCertificateEnds
        expr: ringwatch_certificate_end_timestamp_seconds - time() < 21 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The certificate of {{ $labels.instance }} ends within three weeks"}
      - alert: RingwatchCertificateRefused
        expr: ringwatch_certificate_files_refused == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot use its new certificate, and could not start again"}
      - alert: RingwatchArchiveLags
        expr: max(ringwatch_archive_lag_seconds and ringwatch_ready == 1) > 5
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The archive is {{ $value }} s behind, and losing all sites would lose that much"}
      - alert: RingwatchArchiveNearlyOutrun
        expr: max(ringwatch_archive_hold_ratio and ringwatch_log_leader == 1 and ringwatch_archives > 0) > 0.5
        labels: {severity: page}
        annotations: {summary: "The log will soon be trimmed past the archive, which then needs a new folder and a new backup"}
      - alert: RingwatchNoArchiveAfterBackup
        expr: max(ringwatch_archive_continues_backup) == 0
        for: 3h
        labels: {severity: ticket}
        annotations: {summary: "No archive continues the last backup. Start one if none runs, and then take a backup"}
      - alert: RingwatchBackupIsOld
        expr: max(ringwatch_backup_age_seconds and ringwatch_ready == 1) > 26 * 3600
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "There is no backup of the last day, so a restore would have much to replay"}
