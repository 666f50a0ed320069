# The status page and the latency metric stated false figures

Found by an independent model tester of the status page, in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| The leader's p99 grew with the age of the load, to 71 s | A request that names other repliers was sampled and never answered, and a later equal read inherited its arrival | Only requests that the replica answers are sampled, and a direct request is always a new call |
| A backlog was plotted as load | Only a tab that had seen the stall knew of it | The replica exports `steady_seconds`, and the plot omits the first five |
| "The quorum returns with 5 more" with four started | Replicas in the handshake were not counted | Every reachable replica with an intact voting record counts |
| A cut-off replica named a missing quorum | It took its own view for the cluster's | If the unreachable peers could be a quorum, the state is unknown |
| With three empty disks, "1 more" | Lost voting records were ignored | The summary names an original disk or a view reset, and the alarm no longer promises a view change |
| A resumed replica was ready while far behind, and raised `clock_offset` | Queued heartbeats carry old heights and clocks | After a pause it reports `catching_up` until the offset is back, for 10 s at most |
| A follower showed percentiles of two requests a second | Any sample counted | Percentiles cover 10 s and need 100 calls, or one that has stalled |

**Rejected.** Filtering old heartbeats in the block clock would change which blocks a replica votes for, to correct a display.

**Cost.** A clock that steps during a pause raises its alarm up to 10 s later. The page shows no latency below ten calls a second.

**Tests.** `check_status_page.py`, and the tests of `monitoring/timeline.rs`.
