# Two lying leaders stopped commits for up to 8.4 s

**Found by** an independent model tester of the ordering fixes.

**How it showed.** At round trips of 350 to 395 ms, two leaders in a row corrupted their messages. Commits stopped for 5.2 to 8.4 s, and the honest third leader was often replaced too.

**Cause.** The liars left certified blocks that only three honest replicas held. The next leader, and then its followers, asked one arbitrary peer after another for headers and then for bodies,
only once a proposal needed them. The limit on a view left no room for that. Handovers also counted as failed views, so after three of them two faulty leaders had the tripled margins: 8.2 s.

**Fix.** Each row adds to those above it. The gaps are the longest of 20 to 60 simulated runs at 395 ms.

| Change | Gap |
|---|---|
| None | 7.3 s |
| A replica fetches the chain of the high certificate when it enters a view, and keeps it across views. It asks the leader once that has proposed, and otherwise a signer that has led none of the last f views | 5.4 s |
| A follower complains at once about a leader that it ignores for an invalid signature or proof. The limit on a view is 1.8 s less two round trips, instead of one | 2.5 s |

That limit ends after f failed views. A view that ends on request, by a handover or for a lost record, does not count towards those, and the tripled margins no longer lift the limit.
Leaders that only withhold blocks give no proof. They now cause 4.97 s at 395 ms, against 7.6 s.

**What failed.** Ending the limit only after f views had exceeded it: the liars' views were now short, and the honest third leader was replaced in 14 of 60 runs.

**Cost.** At 380 ms, a leader that commits nothing for 1.14 s is replaced, instead of 1.42 s. One that needs two fetches in a row after a single failed view can so be replaced, although its block commits.
The margin at 400 ms is nil: the two views take nine round trips, and the first commit with two fetches three and a half.

**Tests.** `lying_leaders.rs`, one case with 1,800 banks, and in `long_delays.rs` the three tests with withheld blocks or handovers.
