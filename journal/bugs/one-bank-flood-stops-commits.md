# One bank stopped all commits for as long as it flooded a thin link

**Found by** an independent model testing release 0.4.

**How it showed.** One bank sent requests of the maximum size from 16 sessions, on links of 50 Mbit/s. Nothing committed for the 30 s of the flood.

**Cause.** The excess over the credit was counted per session, only for complete frames, and only while the replica was limiting. A pause lasted 2 s and one session's share exceeded the link.
So the queue never drained, and after 2 s the transport took it for a longer path, which ended the limiting.

**Fix.** The transport reports each read, and the scheduler charges it at once, per bank. A pause covers all of the bank's connections, also new ones, for up to 2 s per session.
A paused bank stays limited after the congestion has ended. Its share halves while the replica is limiting and doubles slowly otherwise. Its reads no longer count towards the capacity.
The window of the base delay is unchanged: the pause now drains the queue, and the limit no longer depends on the signal once it has started.

The longest commit gap in seconds on real processes, one run per cell and two where both are given, on a heavily loaded machine:

| Step, each added to the last | 50 Mbit/s, large | 20, large | 20, small |
|---|---|---|---|
| Release 0.4, as reported | 24 to 31 | 23 to 30 | 19 |
| Per bank and per read, with at most 75% of the capacity | 2.5, 2.5 | 9.4 | 10.1 |
| A falling share of the capacity, from 125% and without that bound | 3.4 | 35.4 | 3.9 |
| With the bound again | 2.2 | 6.0, 9.9 | 3.1 |
| A share in bytes per second, and no capacity from a paused bank's reads | 2.6 | 4.8, 7.4 | 6.8 |
| Pauses of 2 s per session | 0.8 | 0.8, 1.8 | 4.3 |

A share above the capacity never shows an excess. Reads from full receive buffers raised the estimate of the capacity to five times the link.
With pauses of 2 s, 16 connections still passed 256 kB/s, and the replicas filled their uplinks by sending those requests to each other.

**Cost.** An honest bank that keeps exceeding one replica's grants, as on a replica with a thinner link, is read slowly there for longer than the congestion lasts. [Equal links suffice](honest-bank-throttled-after-congestion.md).
A flood on a thin link still causes view changes: the last step's runs ended in views 2 to 16. The receive buffers are not limited, so each flood starts with what they hold.

**Second fix.** [Debts and refusals](../decisions/enforced-credit.md) have replaced those pauses.

**Tests.** `pause_every_session_of_a_bank_whose_reads_together_exceed_its_credit`, `read_a_flood_no_faster_than_the_link_drains`.
