# A failed `replica init` could not be repeated

Session 4. **Found by** an independent model tester of [the fix that caused it](bug-refused-init-replaces-genesis.md).

**Cause.** That fix created the data directory first, so a failed write of `genesis.json` left a directory that the next attempt refused.

**Fix.** The files are written in the earlier order, after a check of the data directory that changes nothing.

**Test.** `repeat_an_init_that_could_not_write_the_genesis_file`.
