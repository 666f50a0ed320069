# Seven faults of the status page

**Found by** an independent model testing release 0.4, in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| A retired replica's page said "cut off" or "reaches -1 of its 6 peers", and `status` showed seven unreachable rows | Both judged by the peers, which refuse a retired key | Both say that it is retired, and what to do |
| No trace of a change | `cluster.json` had no epoch | The epoch, its fingerprint, and each changed member's epoch and address |
| No observer on any page | Only voters were queried | Observers have rows and alarms; an observer's own row is its local status |
| Under overload no leader, no latency and a false cause | Only a ready replica counted as leader, only executed samples had a latency, and the cause was a guess | A recovered leader counts, a committed sample counts with its age, and the summary counts the reported phases |
| No latency spike after five replicas restart | A stall needed f+1 witnesses, and only f had survived | Fewer suffice while a quorum answers and the others have no measurement yet |
| Blocked links were green, then a lost quorum beside commits | The peers' links were not shown, and commits were inferred from readiness | Lost links are listed, and the height decides whether commits continue |
| Cut off at 390 px | A table of seven columns | Below 64 rem each replica is a block of labelled values |

No status message has changed.

**Measured** Four replicas on one core at 200,000 transfers/s, sampled 20 times in 40 s, one run each. Release 0.4 showed no leader in 9 samples and no latency in 10; the fix in 1 and 0.

**Limits** A new leader measures only the calls that it has received. After a restart of all replicas none has seen the stall, so the plot has a gap and no spike. For 10 s after a restart of 2f+1, the latency rests on at most f reports.

**Tests** `check_restart_of_five`, `check_blocked_links` and `check_observer` in `check_status_page.py`; the unit tests of `cluster_view.rs` and `latency_sampler.rs`; `epochs::replace_replicas_and_rotate_keys_under_load_while_one_replica_sleeps`.
