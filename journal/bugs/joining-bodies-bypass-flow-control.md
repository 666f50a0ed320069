# A leader sent a joining replica more than its link carried

**Found by** reading the [catch-up](../../docs/consensus.md#catching-up) code.

**How it showed.** In the simulator, 1,800 banks broadcast 20 MB/s while two followers were joining. The leader queued 144 MB for them while its uplink of 100 Mbit/s could carry 45 MB. Other banks' latency did not suffer.

**Cause.** Only the budget for fetches, 125 MB/s, limited those copies.

**Fix.** Each joining replica has a delivery window, which the echoes of heartbeats release. Bodies that do not fit are not sent, and the replica fetches them from all peers.

**Rejected.** Counting the copies in the window on the uplink: the reports of 2f other followers release that, so it does not bound this queue.

**Cost.** None measured. A faulty replica can forge echoes, and then gets what it could fetch anyway.

**Test.** `send_joining_replicas_no_more_than_the_uplink_delivers`.
