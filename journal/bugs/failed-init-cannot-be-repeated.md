# A failed `replica init` could not be repeated

**Found by** an independent model tester of [the fix that caused it](refused-init-replaces-genesis.md).

**Cause.** That fix created the data directory first, so a failed write of `genesis.json` left a directory that the next attempt refused.

**Fix.** A check of the data directory, which changes nothing, precedes `genesis.json`, the data directory and `replica.toml`. A first version wrote `replica.toml` before the
data directory, and the next tester showed that an unwritable mount point then prevented the repetition.

**Tests.** `repeat_an_init_that_could_not_write_the_genesis_file` and `repeat_an_init_that_could_not_create_the_data_directory`.
