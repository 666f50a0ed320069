# A transfer was applied after a final `not_found`

**Found by** an independent model tester of the clients.

**How it showed.** The leader's clock was 8 s slow, and a proxy held a bank's request. 32 s later a look-up answered `not_found`, which the guide calls final. The proxy then delivered the request, and it was applied.

**Cause.** The bank judged expiry by its clock and the ledger by the leader's, and `not_found` said nothing of the ledger's time. That time could also decrease; see `bugs/expired-request-executed.md`.

**Fix.** The new read `CheckTime` answers `ok` once calendar time has reached a given time. After a `not_found`, the SDK waits for the time at which the call began, and looks up again. A request
that had expired by the bank's clock has then expired in the ledger, whatever any one clock shows. A leader also takes the replicas' median if that is later than its own clock, so an honest slow leader causes no wait.

**Rejected.** The time as a detail of `not_found`: clients of wire version 2 cannot decode it. A shorter request lifetime as a margin: it refuses banks with slow clocks, and any margin is only an assumption.

**Cost.** `not_found` takes three requests instead of one, plus the time by which the bank's clock is ahead of the ledger. If that exceeds the timeout, the look-up is `throttled`.

**Left.** If q clocks step back by over 20 s, calendar time must follow, because the requests of that period cannot be told from new ones. Rules version 4 tells them apart; see `decisions/confirmed-time.md`.

**Tests.** `execute_no_expired_request_after_a_lookup_has_answered_not_found`, `keep_calendar_time_when_the_next_leader_has_a_slow_clock` and `check_time_against_the_calendar_time_and_only_under_the_current_rules`.
