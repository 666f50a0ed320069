# A gateway signed a transfer again after its caller had given up

**Found by** an independent model testing release 0.4.

**How it showed.** With `--timeout 60` and a link that was down for 42 s, a transfer was paid after the 404 that another gateway gave 32 s after the caller's own timeout.

**Cause.** Each new signature was valid for 30 s, until a timeout whose end the caller cannot observe.

**Fix.** The gateway's writes expire 30 s after the start of their call, however often they are signed. See [the decision](../decisions/final-not-found.md).

**Cost.** A write waits at most 30 s, whatever `--timeout` is. With a clock that the replicas refuse, it fails at its first retry instead of at the timeout.

**Test.** `sign_no_write_that_outlives_the_bounded_validity_of_its_call`.
