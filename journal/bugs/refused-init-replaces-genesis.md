# A refused `replica init` replaced `genesis.json`

**Found by** an independent model tester of the operator's tools.

**Showed as.** With `replica.toml` removed and `data` kept, the command failed after it had written the genesis file of another cluster.

**Cause.** The data directory was checked last.

**Fix.** It is checked and created before the other files are written. The runbook says how to join a genesis file that was assembled again.

A refused `keys replica` likewise created a missing `consensus.key`. It now checks all three keys first.

**Tests.** `write_no_file_when_init_refuses_an_existing_data_directory` and `write_no_key_when_another_key_of_the_replica_exists`.
