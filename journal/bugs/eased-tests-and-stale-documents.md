# Tests that had been eased, and documents that contradicted each other

**Found by** an independent model review of the history and of the documents.

## Tests

| Had been eased or missing | Now |
|---|---|
| The check of a steady leader passed untested whenever the view had a suspect | It restarts that leader and checks the next |
| The simulator gave single banks 10 s | 5 s, as `chaos` does |
| Prepare votes 450 ms late: no limit on view changes | Two, and a third only after the back-off. The review expected two in all, but 85d7b82 also had three, at the same times |
| Withheld replies: the liars were made the fastest repliers | `delay_each_bank_at_most_once_while_followers_withhold_replies` has equal links, and measures the whole run |
| Three divergences with the load paused; fetches no longer counted | `repair_three_replicas_that_diverge_in_turn_under_load`; `serve_at_most_125_mb_per_second_to_a_peer_that_repeats_a_fetch` |
| Nothing pinned the answers that a lost record needs, or a directory sync | Unit tests of the handshake, and two mutations |
| A metric was matched by prefix | The whole line is compared |
| Random seeds had only small limits and short delays | The profile `default-limits` |

Seeds 867, 1506 and 1735 had once failed liveness at an unrecorded commit. They pass at eight commits of that period (1aaaf6b, 10f6592, 25ae6eb, 37c1abb, 6838a0b, 0e638a1, 998aeac, 6781b1c), so their cause is still unknown.

`default-limits` broke no safety check. About one seed in 30 needs over 5 s to answer, nearly always with syncs of 300 ms: a restart takes several, and an honest new leader can lose its
view before the first commit. That is [an open bug](slow-syncs-delay-restarts.md). My first version also multiplied slow syncs by the
simulator's preemption and used WAL segments of 4 MiB. Most of its failures came from that, not from the product.

The tests in `open_bugs.rs` show four more known faults, none of which I tried to fix: a false claim of a lost record ends views, two silent followers keep a slow leader, the second of two slow leaders stays,
and a bank waits 11 s after its link falls to 2 Mbit/s.

## Documents

Each contradiction was settled by reading the code. They concerned what the model checks, a reset with `--accept-loss`, the time that one bank may wait, when `not_found` is final, unreadable files,
`--retention`, which ids the SDK recognizes, restarts during `clock_step`, and the simulator's targets. `docs/promises.md` now gives the reason for each limit, and needs 400 ms only where a leader is replaced.
