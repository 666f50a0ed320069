# A settled transfer was `queued` again at the end of the id window

**Found by.** An independent model testing release 0.4.

**How it showed.** Once the id index had dropped the write but still had a repeat of it, look-ups gave the state at the time of the write.

**Cause.** A `Repeat` is in no feed, so the SDK took it for a rejected write and did not look for an end.

**Fix.** Every payment that is read from the history gets its current state in the same step.

**Test.** `processes/returns.rs`: `never_deny_a_return_or_an_end_at_the_edge_of_the_id_window`.
