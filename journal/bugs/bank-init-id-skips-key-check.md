# `bank init --bank-id` accepted another party's key for the bank

Found by an independent model tester of the operator's tools.

**How it showed.** The assembler listed its own key for a founding bank, and `bank init --bank-id` succeeded without a word.

**Cause.** The option also served a founding bank with a rotated key, which looks the same offline.

**Fix.** The command refuses if the genesis file has the requested id, or the descriptor's, under another key. A rotation is stated with `--rotated-key`.

**Cost.** A founding bank that sets up a directory for a later key needs the new option.

**Tests.** `refuse_genesis_file_that_alters_the_entry_of_the_member`.
