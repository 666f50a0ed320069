# A second agent's payment was protected only as long as the first agent's id

**Found by** an independent model testing release 0.4: once the first payment with a shared `TxId` had left the id index, a resend of the second was paid under the plain id.

**Cause.** The agent id was reached only through a conflict with the first record.

**Fix.** Each payment, status request and recall with a text id looks up its agent id first. The bank's own payment can have one too, so this is not limited to indirect payments. Markers record how the later agents were named, so a resend that changes from BIC to `MmbId` is withheld after that expiry too.

**Test.** `pay_nothing_again_after_the_id_of_the_first_agent_has_left_the_index`.

**Cost.** One more round trip for each document with a text id; none with UETRs. A 0.4 gateway still has the bug.
