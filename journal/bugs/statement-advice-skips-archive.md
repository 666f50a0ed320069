# The start that a refused statement named skipped the archive

**Found by** an independent model tester of the operator's tools.

**Symptom.** After all operators had pruned their oldest segments, ``set `from` to T or later`` gave 22,000 rows, and an earlier start 70,000.

**Cause.** `open_statement` named the time after the account's first entry in the retained state, and never queried the archives.

**Fix.** `find_earliest_start` bisects between the refused start and the ledger's time, to the microsecond. Each probe opens a statement.
A probe that fails for another reason than `too_old` fails the call, so an outage never yields a later start. The command and the gateway share the function.

**Cost.** A refusal takes up to 52 more sequential queries instead of about two. A statement that is served costs nothing more.

**Remaining.** A probe reads the balances and one page. If five archives have a gap after older segments, the named start may precede the
gap, and that export then fails with `too_old`. Reading every entry would exclude this, but makes a refusal as slow as an export of the whole archive.

**Test.** `name_earliest_start_that_archives_serve`: the named start is served, and the microsecond before it is refused.

**Later.** The search was cut off at the timeout and its best start named as the earliest. At a round trip of 200 ms and a timeout of 3 s, that omitted 5 of 8
entries, and the test's timeout had been raised to 120 s. A round trip now tests seven starts, an unfinished search is `StartUnknown` with both bounds, and the
test has its 10 s again.
