# `statement --json` held the whole statement

**Found by** an independent model tester of files: 2.6 GiB for a million entries.

**Cause.** Every entry became a JSON value before any was printed.

**Fix.** The entries are printed page by page. After a failure the object stays open, so it does not parse, and the error follows as the last line.

**Test.** `print_a_long_statement_as_json_in_bounded_memory`, which measured 298 MB for 100,000 entries before the fix.
