# End records: how a hold ended

**Problem.** Get, post and void answered `unknown_hold` for a posted, a voided and an expired hold. A bank that lost a race against the
timeout, or against another bank's group, could learn only from its feed whether money had moved.

| Option | Verdict |
|---|---|
| Keep the row of an ended hold | 128 bytes of certified memory each, with a second rule for expiry. At 70,000 pending payments a second that is 32 GB an hour |
| A new record that supersedes the creating write, as a repeat does | One index entry, but each end copies the write. Expiry would have to read it from disk, and a hold of 31 days outlives it |
| Index the existing `HoldReleased` under a second hash of the hold's bank and id | Chosen. No new bytes in the history, one more index entry per hold, and it covers holds that ended before the upgrade |

The sizes are arithmetic; only the last option was built.

**Mechanism.** `RecordHeader::ended_write` marks an end record, and both the recorder and the loader index it. The plan probes only for a hold
that is not in the tables, and charges a hit like a look-up. A read of an open hold is never throttled. Another pending state, such as an offered
payment, needs an event that sets `ended_write` and an operation that probes for it. The key does not depend on who asks.

**After the retention.** `unknown_hold` now suggests that no money moved, so a read whose end may have left the state is `too_old`. A posting or
voiding stays `unknown_hold`, because that write needs a final rejection and did move nothing.
At first a UUIDv7 with a time after the horizon stayed `unknown_hold`. That was also the answer for a posted hold whose `created_at` preceded the time in its id.
No assumption about an id is safe, so once a bank has a horizon, a hold that never existed is `too_old` as well.

**Tests.** `report_how_each_hold_ended_even_if_it_ended_under_earlier_rules` shows the old answers under rules 3 beside the new ones.
