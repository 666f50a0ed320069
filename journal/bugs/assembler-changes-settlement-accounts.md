# The assembler could choose a bank's undeclared settlement accounts

Suspected by an independent model tester of the operator's tools, by reading, and then reproduced.

**How it showed.** With an altered descriptor, the genesis file named a bank's higher account instead of its lowest, and every member accepted it. An entry could also be left out.

**Cause.** A bank compared only the accounts that it had declared. A replica has the opening accounts but not the descriptors, and discarded the defaults that it computed.

**Fix.** `replica init` refuses a missing entry. `bank init` reads the opening accounts, by default `accounts.csv` beside the genesis file, checks them against the state root and computes its own entry. Without that file it prints the accounts for the bank to confirm. Requiring the file would lock out a bank that sets up a machine years later, and a mark for declared accounts in the genesis file would be the assembler's to leave out.

**Cost.** `bank init` of a founding bank builds the opening state once.

**Tests.** `refuse_genesis_file_that_alters_the_entry_of_the_member`.
