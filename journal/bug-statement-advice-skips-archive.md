# The start that a refused statement names skips the archive

Found by an independent model tester of the operator's tools.

**How it showed.** After all operators had pruned their oldest segments, a statement without `--from` was refused with a later start.
That start gave 22,000 rows, and an earlier one gave 70,000.

**Cause.** `open_statement` takes the start from the account's first retained entry, and never probes the archives.

**Fix.** None yet. A bisection on `from` would find the oldest start that the replicas serve.

**Test.** The expected failure `advise_the_oldest_available_start_of_a_statement`.
