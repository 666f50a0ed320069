# Prometheus rules for one operator's replica, scraped as job "heronfield" every 5 to 60 s.
# Durations of 65 s, 70 s and 130 s exceed one or two of the longest scrape interval.
groups:
  - name: heronfield
    rules:
      - alert: HeronfieldReplicaDown
        expr: up{job="heronfield"} == 0
        for: 70s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} does not answer scrapes" }
      - alert: HeronfieldReplicaNotReady
        # A scrape that fails during a restart must not reset the duration.
        expr: last_over_time(heronfield_ready[5m]) == 0
        for: 10m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} is not ready; see heronfield_phase" }
      - alert: HeronfieldReplicaRestarting
        expr: changes(heronfield_start_time_seconds[15m]) > 3
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} restarted more than 3 times in 15 minutes" }
      - alert: HeronfieldReplicaImpaired
        expr: max without (phase) (heronfield_phase{phase=~"clock_skewed|not_voting|not_executing"}) == 1
        for: 70s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} runs but does not vote or execute; see heronfield_phase" }
      - alert: HeronfieldNoQuorum
        expr: heronfield_phase{phase="no_quorum"} == 1 and sum_over_time(heronfield_phase{phase="no_quorum"}[130s]) > 1
        for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} is cut off, or more than f replicas are down" }
      - alert: HeronfieldNoQuorum
        # The same in the other phases, such as after a restart, and on an observer. Both have 3f or 3f+1 peers.
        expr: >-
          sum without (peer) (1 - heronfield_peer_ready * heronfield_peer_connected)
          > floor(count without (peer) (heronfield_peer_ready) / 3)
          unless ignoring (phase) heronfield_phase{phase="no_quorum"} == 1
        for: 70s
        labels: { severity: page, source: peers }
        annotations: { summary: "{{ $labels.instance }} is cut off, or more than f replicas are down" }
      - alert: HeronfieldNoCommits
        # An idle leader commits empty blocks, so the phase means an outage.
        expr: heronfield_phase{phase="no_commits"} == 1 and sum_over_time(heronfield_phase{phase="no_commits"}[130s]) > 1
        for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} reaches its peers, but no block commits" }
      - alert: HeronfieldQuorumAtRisk
        # Fires when exactly f peers are not ready.
        expr: >-
          sum without (peer) (1 - heronfield_peer_ready * heronfield_peer_connected)
          == floor(count without (peer) (heronfield_peer_ready) / 3)
        for: 70s
        labels: { severity: page }
        annotations: { summary: "One more failure stops commits; do not restart {{ $labels.instance }}" }
      - alert: HeronfieldEquivocation
        expr: heronfield_equivocating_replicas > 0
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} holds proof that a replica signed conflicting messages" }
      - alert: HeronfieldDuplicatePeer
        expr: heronfield_alarm{kind="duplicate_peer"} == 1
        labels: { severity: page }
        annotations: { summary: "Two processes use the key of one peer of {{ $labels.instance }}; the status page has their addresses" }
      - alert: HeronfieldAlarm
        expr: heronfield_alarm{kind!~"archive_incomplete|duplicate_peer"} == 1
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} raised {{ $labels.kind }}; the status page has the text" }
      - alert: HeronfieldArchiveIncomplete
        # A replica refills its archive by itself, so only a gap that does not shrink needs an operator.
        expr: heronfield_archive_missing_segments >= (heronfield_archive_missing_segments offset 10m > 0)
        labels: { severity: page }
        annotations: { summary: "The archive of {{ $labels.instance }} has had a gap for 10 minutes that is not being refilled" }
      - alert: HeronfieldArchiveUnavailable
        # The same alarm without a gap: the archive is hung, unmounted or too slow.
        expr: >-
          heronfield_alarm{kind="archive_incomplete"} == 1
          unless ignoring (kind) heronfield_archive_missing_segments > 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "The archive of {{ $labels.instance }} is unavailable or too slow, so its state directory grows" }
      - alert: HeronfieldCheckpointStalled
        expr: >-
          heronfield_stable_checkpoint == heronfield_stable_checkpoint offset 2m
          and present_over_time(heronfield_stable_checkpoint[65s])
          and heronfield_ready == 1 and heronfield_ready offset 2m == 1
        labels: { severity: page }
        annotations: { summary: "No new stable checkpoint on {{ $labels.instance }}, so its WAL cannot be truncated" }
      - alert: HeronfieldDiskFilling
        expr: predict_linear(heronfield_directory_free_bytes[1h], 24 * 3600) < 0
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "The {{ $labels.directory }} disk of {{ $labels.instance }} fills within a day" }
      - alert: HeronfieldFrequentViewChanges
        # Counts views and not scrapes. A replica that is starting reports view 0.
        expr: heronfield_view - min_over_time((heronfield_view unless heronfield_ready == 0)[10m:15s]) > 5
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} saw more than 5 view changes in 10 minutes" }
      - alert: HeronfieldSlowWalSync
        expr: histogram_quantile(0.99, rate(heronfield_stage_seconds_bucket{stage="wal"}[5m])) > 0.02
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "WAL syncs on {{ $labels.instance }} take over 20 ms at p99" }
