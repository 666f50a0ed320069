# Prometheus rules for one operator's replica, scraped as job "heronfield".
groups:
  - name: heronfield
    rules:
      - alert: HeronfieldReplicaDown
        expr: up{job="heronfield"} == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} does not answer scrapes" }
      - alert: HeronfieldReplicaNotReady
        expr: heronfield_ready == 0
        for: 10m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} is still recovering; see heronfield_phase" }
      - alert: HeronfieldNoQuorum
        expr: heronfield_phase{phase="no_quorum"} == 1
        for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} is cut off, or more than f replicas are down" }
      - alert: HeronfieldNoCommits
        # An idle leader commits empty blocks, so the height always rises.
        expr: changes(heronfield_committed_height[1m]) == 0 and heronfield_ready == 1
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} has committed no block for a minute" }
      - alert: HeronfieldQuorumAtRisk
        # Fires when f or more peers are not ready; n - 1 = 3f.
        expr: 3 * sum without (peer) (heronfield_peer_ready * heronfield_peer_connected) <= 2 * count without (peer) (heronfield_peer_ready)
        for: 1m
        labels: { severity: page }
        annotations: { summary: "One more failure stops commits; do not restart {{ $labels.instance }}" }
      - alert: HeronfieldEquivocation
        expr: heronfield_equivocating_replicas > 0
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} holds proof that a replica signed conflicting messages" }
      - alert: HeronfieldAlarm
        expr: heronfield_alarm == 1
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} raised {{ $labels.kind }}; the status page has the text" }
      - alert: HeronfieldCheckpointStalled
        expr: changes(heronfield_stable_checkpoint[2m]) == 0 and heronfield_ready == 1
        labels: { severity: page }
        annotations: { summary: "No new stable checkpoint on {{ $labels.instance }}, so its WAL cannot be truncated" }
      - alert: HeronfieldDiskFilling
        expr: predict_linear(heronfield_disk_free_bytes[1h], 24 * 3600) < 0
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "The disk of {{ $labels.instance }} fills within a day" }
      - alert: HeronfieldFrequentViewChanges
        expr: changes(heronfield_view[10m]) > 5
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} saw more than 5 view changes in 10 minutes" }
      - alert: HeronfieldSlowWalSync
        expr: histogram_quantile(0.99, rate(heronfield_stage_seconds_bucket{stage="wal"}[5m])) > 0.02
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "WAL syncs on {{ $labels.instance }} take over 20 ms at p99" }
