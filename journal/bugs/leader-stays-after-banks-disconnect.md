# An unreachable leader stays if most banks have disconnected

**Found by** an independent model tester of the [fix for unreachable leaders](leader-cut-from-banks-stays.md). The code before that fix has it too.

**Shows as.** 150 banks connected and left. Then 50 others, which could not reach the leader, sent 60,000 transfers/s. The view stayed, and the p50 was 0.85 s instead of 0.33 s. No call took 5 s.

**Cause.** A follower complains if over a third of the banks are delayed, and counts every bank that has connected since its start.

**A fix that was undone.** While the leader reports under two thirds as many connected banks as the follower has, the follower counts only the banks that are connected or delayed.
A delayed bank that has disconnected counts on both sides of the comparison. On real processes, view 1 stayed with a p50 of 0.84 s before the fix. With it, two of two runs reached view 3, with 0.35 and 0.33 s.

**Failed attempt.** Using that count whatever the leader reports. One bank that withholds its requests then replaced an honest leader while the others were disconnected, and so did nine disconnected banks of 30.

**Why it was undone.** An independent model tester of the fix showed that with 2 of 50 banks connected, one bank that does not dial the leader replaced five leaders in a row.
No follower can tell that from this bug's case, and a minority of banks must cause no view change. The old bug only makes calls take a second.

**Tests.** `replace_an_unreachable_leader_after_most_banks_have_disconnected` is an expected failure. `replace_the_leader_only_if_over_a_third_of_all_banks_cannot_reach_it`,
`keep_the_leader_while_the_only_connected_bank_withholds_requests_from_it` and `keep_the_leader_while_only_disconnected_banks_are_delayed` guard against both attempts.

**Fixed** by [one timeout](../decisions/relay-budget-and-one-timeout.md). No rule counts banks any more. The leader stays, and the banks use followers: `serve_banks_that_lose_the_leader_as_the_load_rises`.
