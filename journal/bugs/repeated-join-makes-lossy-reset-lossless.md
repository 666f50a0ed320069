# After a repeated `replica join`, a lossy reset was called lossless

Found by an independent model testing release 0.4. The plan counted the new, empty record as intact, and five saved transfers were dropped without `--accept-loss`.

**Cause.** That of [the fork](repeated-join-forks-ledger.md).

**Fix.** The same. A record whose claim is not granted is lost, also in a report.

**Test.** `give_only_the_first_of_two_copies_of_a_new_key_an_intact_record`.
