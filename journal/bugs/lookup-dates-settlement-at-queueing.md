# A look-up had no time of settlement

**Found by** an independent model testing release 0.4.

**How it showed.** The look-up of a settled queued transfer was `applied`, with the time and record of its queueing.

**Cause.** Only the result of the stored write was updated.

**Fix.** Both look-ups and `payment get` add `end_record_index` and `ended_at`, which they read from the end's record.

**Cost.** Up to two more reads for a payment that ended after its write.

**Test.** `report_the_end_of_a_queued_transfer`, `carry_a_payment_to_the_payee_and_back_with_commands`.
