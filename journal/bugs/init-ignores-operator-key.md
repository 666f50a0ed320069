# `replica init` accepted a genesis file with another operator key

Found by an independent model tester of the operator's tools.

**How it showed.** Whoever assembled the genesis file put in five operator keys of their own. Every `replica init` succeeded, and the assembler funded an account without any operator.

**Cause.** The command found its entry by the consensus key, checked the TLS key only after it had written `replica.toml`, and never read `operator.key`. `bank init` compared only the key.

**Fix.** Before they write, both commands compare the member's whole entry with its key files and its descriptor. `replica init` also checks that every settlement account belongs to its bank. An operator key that is already on another machine is compared through the descriptor.

**Tried.** Editing the operator key in the finished file, as the first test did, shows nothing: the state root covers it.

**Tests.** `refuse_genesis_file_that_alters_the_entry_of_the_member`.
