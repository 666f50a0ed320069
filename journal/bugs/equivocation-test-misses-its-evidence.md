# The test of evidence against an equivocating leader timed out once

**How it showed.** `keep_evidence_against_equivocating_leader` waited in vain on an overloaded machine.

**Cause.** The liar sends a follower both versions of only 3% of its messages. The logs show that it lost its view after 0.5 s, before that had happened. The evidence against the second liar was kept.

**Change.** If the view ends without evidence, both liars become honest, and the present leader and its successor equivocate. The test still needs evidence against the leader.

**Failed attempt.** Restarting the other leaders until the liar leads again passed 18 runs that never needed it. With both versions in only 0.4% of the messages, all three runs that did need it failed: the second liar does not become ready.
