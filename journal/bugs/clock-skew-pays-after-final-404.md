# A gateway with a fast clock paid a transfer after another's final 404

**Found by.** A tester, on real processes with a clock that was 5 s fast.

**How it showed.** The fast gateway lost its link, and the caller left. After 30.5 s another gateway answered 404. The link returned, and the transfer was applied.

**Cause.** A write expired after all of the 30 s, by the writer's clock, and a look-up waits only for the reader's.

**Fix.** A request expires at most 20 s after the end of its attempt: the timeout in the SDK and the commands, or the last time that a gateway saw its caller. That leaves 10 s for the clocks, as the replicas have among themselves.

**Cost.** A gateway's write waits at most 20 s instead of 30, and its clock may be 20 s slow instead of 30. So may the SDK's, for a request that it signs just before the timeout.

**Not built.** An expiry by the ledger's time would hold for any clock. But replies carry no time, a query returns block time, which can lag calendar time for 15 minutes, and each `CheckTime` that succeeds is recorded. [Resolving the id](../decisions/final-not-found.md#what-no-gateway-can-do) needs no clock.

**Tests.** `sign_no_request_that_a_fast_clock_keeps_valid_30_s_after_its_timeout`. `sign_no_write_that_outlives_the_bounded_validity_of_its_call` now requires 20 s.
