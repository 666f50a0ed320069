# The test of evidence against an equivocating leader timed out once

**How it showed.** `keep_evidence_against_equivocating_leader` waited in vain on an overloaded machine.

**Cause.** The liar sends a follower both versions of only 3% of its messages. The logs show that it lost its view after 0.5 s, before that had happened. The evidence against the second liar was kept.

**Change.** As in `replace_a_liar_and_rotate_keys_through_power_losses`, the other leaders restart until the liar leads again. The test still needs evidence against that replica.
