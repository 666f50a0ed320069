# A reset dropped an observer's transfers if one of its old files was damaged

**Found by** an independent model testing the fix of [lossy-reset-ignores-observer](lossy-reset-ignores-observer.md).

**Symptom.** An observer had five later transfers, and a flipped bit in a segment that every voter had intact. The plan started from the voters' backup.

**Cause.** Only the voters' files counted towards a split state, and a damaged source wrote no `FILE.state`.

**Fix.** Such a source copies its files unverified. The plan combines all reports, and `approve` takes the files that match the certificate and that its replica lacks.
A state of an earlier epoch, which is what a retired replica has, is still not combined: `plan` now refuses to skip it, and names the remedy.

**Test.** `keep_the_transfers_of_an_observer_with_a_damaged_segment`, and the expected failure `keep_the_transfers_of_a_retired_replica_with_a_damaged_segment`.

**Cost.** The copy needs the space of the state.
