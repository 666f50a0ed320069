# Voiding a posted hold said `unknown_hold`

**Found by.** An independent model testing release 0.4, twice (also as `posted-hold-becomes-unknown-hold`).

**How it showed.** Once the end of a hold had left the state, a void or a posting got that final result, although the hold had paid.

**Cause.** The write lacked the test of the horizon that the read has.

**Fix.** The SDK looks up the hold's creation. If there was one, or may have been, the answer is `too_old`, as for the read. Links for holds would name the end, but add a record to each release and three probes to each posting of an ended hold; they were not built.

**Test.** `processes/returns.rs`: `report_how_transfers_and_holds_have_ended_after_their_ends_have_expired`.
