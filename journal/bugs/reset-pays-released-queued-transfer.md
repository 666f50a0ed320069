# A lossy reset paid a transfer that had been made to expire

**Found by** an independent model testing release 0.4.

**Symptom.** `release-holds` ended a scheduled transfer. After a reset from a backup, the ledger paid it.

**Cause.** A reset carried no release of holds, cancellation or voided consent. The last two may be on no disk.

**Fix.** Under rules 5 a lossy reset makes all queued transfers, offers and consents expire, and repeats a dropped `release-holds`. Under rules 4 the plan lists that in `omitted_restrictions`: no record of those rules ends them without ending a key.

**Test.** `settle_no_offer_consent_or_queued_transfer_after_a_lossy_view_reset`, `repeat_a_release_of_holds_in_a_view_reset`, `keep_an_archived_restriction_and_end_a_scheduled_transfer`.

**Cost.** Banks send again what they still want to pay.
