# During a total outage, the only alert said that commits continue

**Found by** an independent model testing release 0.4.

**How it showed.** Four of seven replicas restarted after a power loss. They fired `HeronfieldQuorumAtRisk`, and never `HeronfieldNoQuorum`.

**Cause.** The outage alert matched only the phase `no_quorum`, and a replica that starts without a quorum stays in `handshake`. The risk alert had no upper bound on the missing peers.

**Fix.** A second rule derives the outage from the peers in any phase, and the risk needs exactly f missing peers. Both also hold on an observer.

**Test.** The first case of `alert_tests.yml`, which fails with the earlier rules, and the scenario "restart without a quorum" of `check_alert_rules.py`. Its scenario "no quorum" had required the false alert, and now forbids it.
