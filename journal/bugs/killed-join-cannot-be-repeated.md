# A `replica join` that was killed during its claim could not be repeated

Found by an independent model testing the first fix of the voting records. The repetition failed with `replica.toml already exists`.

**Cause.** `join` wrote that file before the claim, and removed it only on an error.

**Fix.** It writes the file last. A repetition continues the claim with the stored nonce.

**Test.** `repeat_a_join_that_was_killed_during_its_claim`.
