# Give each party one scrape job, whose name begins with "tieline". See docs/runbook.md.
groups:
  - name: Tieline availability
    rules:
      - alert: TielineNodeDown
        expr: up{job=~"tieline.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot be scraped."}
      - alert: TielineNothingScraped
        expr: absent(up{job=~"tieline.*"})
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Prometheus has no Tieline node to scrape."}
      # A group that is wholly down reports nothing, so a test of tieline_leader alone would be silent.
      - alert: TielineNoLeader
        expr: count by (job) (up{job=~"tieline.*"}) unless on (job) tieline_leader == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No replica of {{ $labels.job }} leads its group."}
      - alert: TielineLeaderKeepsChanging
        expr: sum by (job) (increase(tieline_handovers_total[15m])) > 3
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.job }} keeps changing its leader."}
      - alert: TielineLinkDown
        expr: tieline_link_up == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is cut off from {{ $labels.to }}."}
      - alert: TielineAreaRelayed
        expr: tieline_area_relayed == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.area }} reaches the coordinator's leader only through a follower."}
      - alert: TielineAreaCutOff
        expr: tieline_area_attending == 0
        for: 10s
        labels: {severity: critical}
        annotations: {summary: "The gateway of {{ $labels.area }} does not reply."}
      - alert: TielineAreaCannotAnswer
        expr: tieline_area_can_answer == 0
        for: 10s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.area }} cannot take part in a run."}
      - alert: TielineRunWouldFail
        expr: tieline_run_obstacles > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A run ({{ $labels.run }}) would not work. `tieline status` says why."}
      - alert: TielineCoordinatorUnheard
        expr: tieline_coordinator_heard == 0
        for: 10s
        labels: {severity: critical}
        annotations: {summary: "This area does not hear the coordinator."}
      - alert: TielineNoWorker
        expr: sum by (job) (tieline_workers) == 0
        for: 10s
        labels: {severity: critical}
        annotations: {summary: "This area has no worker."}
      - alert: TielineClockDisputed
        expr: tieline_clock_disputed == 1
        labels: {severity: warning}
        annotations: {summary: "The clock of {{ $labels.instance }} is wrong."}
  - name: Tieline schedules
    rules:
      # A node that returns counts these before its first scrape, where increase() cannot see it.
      # So whatever a node has counted is news for its first 15 minutes.
      - alert: TielineRunRefused
        expr: >-
          increase(tieline_run_seconds_count{kind="publishing",outcome="refused"}[15m]) > 0
          or tieline_run_seconds_count{kind="publishing",outcome="refused"} > 0
          and on (job, instance) time() - process_start_time_seconds < 15 * 60
        labels: {severity: critical}
        annotations: {summary: "A publishing run was refused."}
      - alert: TielineSlotMissed
        expr: >-
          increase(tieline_missed_slots_total[15m]) > 0
          or tieline_missed_slots_total > 0
          and on (job, instance) time() - process_start_time_seconds < 15 * 60
        labels: {severity: critical}
        annotations: {summary: "A slot of the timetable was missed."}
      - alert: TielineDeadlineNear
        expr: tieline_urgent_run_left_seconds < 120
        labels: {severity: warning}
        annotations: {summary: "A publishing run is close to its deadline."}
      - alert: TielineRunUnsaved
        expr: tieline_unsaved_runs > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A run's checkpoints cannot be stored, so a failover would lose its progress."}
      - alert: TielineAreaHeld
        expr: tieline_area_held == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.area }} is held in the latest version."}
      - alert: TielineAreaAbsent
        expr: tieline_area_absent == 1
        labels: {severity: warning}
        annotations: {summary: "The latest version went on without {{ $labels.area }}."}
      - alert: TielineStandingVoteEnding
        expr: tieline_standing_vote_versions_left < 16
        labels: {severity: warning}
        annotations: {summary: "The standing vote of {{ $labels.area }} is revoked, or nearly used up."}
      - alert: TielineShortage
        expr: tieline_shed_mw > 0 or tieline_reserve_short_mw > 0 or tieline_overload_mw > 0
        labels: {severity: critical}
        annotations: {summary: "This area plans to shed load, hold too little reserve or overload a line."}
  - name: Tieline upkeep
    rules:
      - alert: TielineCertificateExpiring
        expr: tieline_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} or its authority expires within 30 days."}
      - alert: TielineStoreFilling
        expr: tieline_store_filling == 1
        labels: {severity: warning}
        annotations: {summary: "The store of {{ $labels.instance }} will need more room within months."}
      - alert: TielineStoreFull
        expr: tieline_store_full == 1
        labels: {severity: critical}
        annotations: {summary: "The store of {{ $labels.instance }} is full, so no run can start."}
      - alert: TielineStoreDamaged
        expr: tieline_store_damaged == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} is damaged."}
      - alert: TielineDiskHung
        expr: tieline_disk_hung == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} hangs."}
      - alert: TielineArchiveFailing
        expr: tieline_archive_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot use its archive, lacks some of its files, or will soon have no room for them."}
