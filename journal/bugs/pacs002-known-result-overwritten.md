# `PDNG` overwrote `ACSC` in the report file

**Found by** an independent model tester of the file formats.

**Symptom.** A regenerated message that was submitted during an outage replaced the report of its settled payments.

**Cause.** Results were keyed by all four identifiers, so a new `MsgId` made them other payments. A file that could not be parsed
counted as empty.

**Fix.** The key follows the precedence of the payment's id. An unreadable result file is kept.

**Rejected.** Keeping every file with any known result would leave another document's statuses under the default name.

**Test.** `keep_known_status_of_a_payment_in_another_message`.
