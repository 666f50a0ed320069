# One burst of a bank cut a follower off from its peers

**Found by** an independent model tester of the ledger.

**How it showed.** A bank sent one follower 2,600 small requests with 255 MACs each. Every peer then closed its link to that follower for an oversized
frame, again after each reconnect, until the requests expired. With two replicas down, the ledger stopped.

**Cause.** Any `authenticator_count` was admitted, a full lane charged only payloads, and an announcement was bounded in requests. Its bodies left as one
message of 4.36 MB, whose size no sender checked.

**Fix.** A request with neither 0 nor n MACs is refused, from banks and from peers. An announcement ends at 2 MiB of requests. A replica drops a frame that its
peer would refuse, and the simulator fails on one.

**Other bounds that were counts,** found by reading:

| Place | Before | Now |
|---|---|---|
| Signatures of fetched bodies | Up to 8,192 per answer on the ordering thread, needed or not. A faulty leader could repeat that, and a busy ordering thread stops its own timers | Only missing bodies, on the verifier threads, with at most 8 MiB waiting per peer |
| Fetched bodies of one uncertified block | 6 MiB | 2 MiB |
| Unsolicited bodies of a certified block | A pass over the block per message | Ignored |
| Headers and reported blocks for a slow peer | Queued until the connection closed | Dropped beyond 16 MiB, like bodies |

**Cost.** A fetched body of an uncertified block takes two more thread switches. Not measured.

**Tests.** `crates/testkit/tests/ordering/message_sizes.rs`; all four failed before the fix. The last two rows have no test of their own.
