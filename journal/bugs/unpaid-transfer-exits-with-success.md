# `transfer` exited with 0 for a payment that never settled

**Found by** an independent model testing release 0.4.

**How it showed.** An offer and an unfunded queued transfer exited with 0, and expired.

**Cause.** `offered` and `queued` counted as success.

**Fix.** They exit with 3, as in `submit`. Its remedy fits: the same command with the printed id gives the end.

**Cost.** Scripts that queue transfers must accept exit code 3.

**Test.** `report_the_end_of_an_offer`, `report_the_end_of_a_queued_transfer_in_repeats_and_lookups`.
