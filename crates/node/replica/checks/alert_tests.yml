# Unit tests of the alert rules that compute something, for `promtool test rules`.
rule_files: [../../../../deploy/alerts.yml]
tests:
  - name: a replica that starts without a quorum reports the outage, and no mere risk
    interval: 1m
    input_series:
      - { series: 'heronfield_phase{instance="a",phase="handshake"}', values: 1+0x10 }
      - { series: 'heronfield_phase{instance="a",phase="no_quorum"}', values: 0+0x10 }
      - { series: 'heronfield_peer_ready{instance="a",peer="1"}', values: 1+0x10 }
      - { series: 'heronfield_peer_ready{instance="a",peer="2"}', values: 0+0x10 }
      - { series: 'heronfield_peer_ready{instance="a",peer="3"}', values: 0+0x10 }
      - { series: 'heronfield_peer_connected{instance="a",peer="1"}', values: 1+0x10 }
      - { series: 'heronfield_peer_connected{instance="a",peer="2"}', values: 0+0x10 }
      - { series: 'heronfield_peer_connected{instance="a",peer="3"}', values: 0+0x10 }
    alert_rule_test:
      - { eval_time: 3m, alertname: HeronfieldQuorumAtRisk, exp_alerts: [] }
      - eval_time: 3m
        alertname: HeronfieldNoQuorum
        exp_alerts:
          - exp_labels: { instance: a, severity: page, source: peers }
            exp_annotations: { summary: "a is cut off, or more than f replicas are down" }
  - name: f peers down and not fewer put the quorum at risk
    interval: 1m
    input_series:
      - { series: 'heronfield_peer_ready{instance="a",peer="1"}', values: 1+0x10 }
      - { series: 'heronfield_peer_ready{instance="a",peer="2"}', values: 1+0x10 }
      - { series: 'heronfield_peer_ready{instance="a",peer="3"}', values: 1+0x4 0+0x5 }
      - { series: 'heronfield_peer_connected{instance="a",peer="1"}', values: 1+0x10 }
      - { series: 'heronfield_peer_connected{instance="a",peer="2"}', values: 1+0x10 }
      - { series: 'heronfield_peer_connected{instance="a",peer="3"}', values: 1+0x10 }
    alert_rule_test:
      - { eval_time: 4m, alertname: HeronfieldQuorumAtRisk, exp_alerts: [] }
      - eval_time: 7m
        alertname: HeronfieldQuorumAtRisk
        exp_alerts:
          - exp_labels: { instance: a, severity: page }
            exp_annotations: { summary: "One more failure stops commits; do not restart a" }
