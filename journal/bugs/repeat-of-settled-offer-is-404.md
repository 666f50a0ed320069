# The repeat of a settled offer was a 404 at the end of the id window

**Found by.** A tester's check of its record, on real processes.

**How it showed.** `POST /v1/payments`, repeated while its id left the id index, answered `unknown_payment` for a payment that had settled.

**Cause.** The repeat was still answered `offered`, and the read of the payment's state that followed no longer found the id.

**Fix.** After an answered write, that error is `too_old`. The SDK's `send_payment`, the commands and the gateway's look-up had the same gap. The gateway's queued transfers and batches did not.

**Test.** `processes/returns.rs`: `never_deny_a_payment_whose_write_was_answered_as_pending`.
