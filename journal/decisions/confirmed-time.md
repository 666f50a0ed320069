# `not_found` stays final when the clocks step back

**Problem.** After q clocks stepped back by over 20 s, an expired request was valid again, and executed after a final `not_found`.
`execute_an_expired_write_after_a_backward_step_only_under_rules_version_3` reproduces it. The docs called this unavoidable, because the
correction of a fast clock is the same step, and must stop nothing. That is true only while a request carries nothing but a time.

| Option | Verdict |
|---|---|
| Calendar time never decreases | Clocks that were a day fast stop the ledger for a day |
| A floor per bank, raised by its `CheckTime` | Stops that bank for the day if its clock shared the error, as with a common time source |
| Bound that floor by block time | A request that was signed and expired during a short forward step is valid again a day later |
| Record each `not_found` id | One record per row of every file that is looked up, and the id is blocked for the day |
| Detect the step from the parent block, with no record for reads | A replica that starts from a checkpoint does not have the parent's calendar time |
| Count the steps, and let a request state the count | Chosen, and the only one built |

**Why it holds.** Let a request expire at `e`, and let `CheckTime(t)` with `t > e` succeed while the count is `n`. The request was signed earlier, so
it states at most `n`. The state now has `last_time >= t`. A block that contains the request has a calendar time of at most `e`, so it or an earlier
block has raised the count above `n`. And `max_time >= t > e`, so the request is refused.

**Cost.** At most one record per block, and only if the block confirms a later time. The count is in the high half of the nonce, so requests keep
their size. Reads are never refused. A client that ignores `clock_stepped` cannot write until its requests expire after `max_time`.
A `not_found` from before the upgrade has no record, and is covered from the first `CheckTime` of any bank after it.

**Not solved by this.** A bank whose clock is ahead by more than its timeout gets the error `clock_ahead` (`bugs/lookup-throttled-by-fast-clock.md`).
A look-up could raise a count of its own bank, and the bank's other sessions would sign again. But that needs a count per bank, for which the
bank's row has no room, and frequent look-ups from one fast machine would keep refusing the writes of the others.
