# A second change cost a rotated key its voting record

Found by the simulator, in seed 1097 of `epochs`. Commits stopped beside f other faults.

**Cause.** A key can claim its first use only in its first epoch, and `approve` checked only that a quorum was ready.

**Fix.** `approve`, `submit` and the gateway refuse a change until each new voter that stays has voted. [The decision](../decisions/first-use.md#a-change-before-the-first-vote) shows why the change cannot be survived instead.

**Tests.** `refuse_a_change_until_the_rotated_key_has_voted`, `keep_the_record_of_a_rotated_key_through_any_change_that_the_check_allows`, and the mutation `trust-unproven-voter`.
