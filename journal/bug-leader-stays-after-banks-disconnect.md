# An unreachable leader stays if most banks have disconnected (open)

**Found by** an independent model tester of the [fix for unreachable leaders](bug-leader-cut-from-banks-stays.md). The code before that fix has it too.

**Shows as.** 150 banks connected and left. Then 50 others, which could not reach the leader, sent 60,000 transfers/s. The view stayed, and the p50 was 0.85 s instead of 0.33 s. No call took 5 s.

**Cause.** A follower complains if over a third of the banks are delayed, and counts every bank that has connected since its start.

**No fix was tried.** The count and the delayed banks must both be limited to connected banks, or disconnected ones could replace an honest leader.

**Test.** `replace_an_unreachable_leader_after_most_banks_have_disconnected`, an expected failure.
