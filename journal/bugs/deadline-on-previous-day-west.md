# A morning payment was rejected for the previous day's deadline

**Found by** an independent model tester of the clients and connectors.

**Showed as.** With `time_zone = "America/Los_Angeles"` in `bank.toml`, a message of 06:30 with the `RjctTm` 23:59:59 got a final `RJCT`.

**Cause.** Under a configured zone west of UTC, the write's date is `CreDtTm` read as UTC, so that the setting lifts no old message above the horizon.
The day of the deadline was derived from that earlier instant.

**Fix.** The day comes from `CreDtTm` in the business time zone. The write's date is unchanged.

**Test.** `put_a_deadline_on_the_local_day_of_creation_under_a_configured_zone`.
