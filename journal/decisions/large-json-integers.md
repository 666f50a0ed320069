# Integers of 2^53 or more in JSON

The documented `jq` pipeline for a proposal rounds a large account number, so its approvals no longer verify. An audit of every serialized 64-bit field found three kinds that reach 2^53:
account numbers (commands, proposals, descriptors, genesis files), parameters that an operator sets, and the `u64::MAX` that ended the archive's ranges in `status`.
Timestamps in microseconds reach it in 2255, and sequences after 4,000 years at 70,000 a second. The gateway's own account numbers and amounts were strings already.

Such values are now written as strings, and the ranges end at the last segment. Writing every account number as a string would give one type, but would break each program that
reads today's numbers, for no gain below 2^53. Fingerprints and signatures cover the binary encoding, so neither form changes them.
