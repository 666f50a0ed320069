# A packaged replica exited at every start once `state/epochs` was damaged

Found by an independent model testing release 0.4. Its peers were running and had the proof.

**Cause.** The unit prevented the second copy, and a start fetched proofs only for unknown keys.

**Fix.** The second copy is mandatory. A start whose voting record is ahead of both copies asks the peers for up to 10 s, and then starts again.

**Test.** `fetch_the_proof_of_the_voting_records_epoch_when_both_copies_are_lost`, `.ci/unit-checks`.
