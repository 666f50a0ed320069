# Late repliers delayed a bank twice

**Found by** simulator seeds: with two followers that reply late, 6 of 40 seeds had a bank with two separate delays of over 100 ms.

**Causes,** from the traces of four such banks:

1. In three, the second delay was the SDK's own. The pacer took the late reply for a queue, and held the next call back for 50 ms.
2. In one, the faulty followers also denied the fast commit, so the first reply was 10 ms late. The last came 48 ms after it, just below the 50 ms at which the session names more repliers.

**Fix.** The pacer forgets latencies that late replies have caused. A slow first reply excuses the last one only from 25 ms on. A limit of 30 ms passed ten seeds too, but takes an honest pause of 40 ms for a fault.

**Tests.** `send_the_next_calls_at_once_after_a_late_reply`, `name_a_full_quorum_of_repliers_after_a_late_reply` and `delay_each_bank_at_most_once_while_followers_reply_late`.
