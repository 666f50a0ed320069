# An acceptance by key settled an offer that was resent with other terms

**Found by** an independent test on real processes, beside [the same mistake in a pacs.002](dropped-message-id-confirms-other-payment.md).

**How it showed.** A bank had checked an offer of 1000.00. A lossy view reset dropped it, and the payer sent 1.00 under its id. `payment accept`, its HTTP route and `accept_payment` settled that.

**Cause.** They state only the id, and neither a command nor a gateway knows what its caller has seen.

**Fix.** An acceptance by key is refused with `ambiguous_offer` if an offer with that id may have been dropped. Rules 5 already keep the time of a lossy reset's reports, and the new operation `RequireNoLoss` compares it with the time in
the offer's UUIDv7; any other id, and one that is over 60 s ahead of the clock, counts as older. A caller that states the offer's `expires_at` can accept any offer. Feed events and look-ups of 0.4 already have that time, and it derives from the block time of the offer.

Rules 4 record neither that time nor whether a reset was lossy, so under them every acceptance by key is refused after any reset. A [marker](return-of-dropped-payment-settles.md) covers a reset during the call.

The comparison with the model then showed that the ledger kept the last of two report times in one reset, and the model the latest. A plan has only one; the ledger now keeps the latest too.

**Rejected.**

- A look-up within the call covers only a reset during that call, not the retry of a caller.
- Refusing every acceptance by key after any reset needs no new operation, but breaks the programs of 0.4 for good, also after a lossless reset.
- Finding the time of the reset from the client. The reset's block is dated at the kept history, before the dropped offers, and is in no feed. The bank's first later write is a bound, but that is often the offer itself.
- Comparing the offer's `created_at`. A payer that changes the terms can change that too.
- Refusing other ids than UUIDv7 only for an hour. Nothing bounds how late a caller retries.
- Stating the record index, which a reset reuses, or the amount, which leaves out the details.

**Cost.** One more operation in the request of an acceptance. With `expires_at` one more look-up, and under rules 4 one more write. After a lossy reset, a program that accepts offers with UETRs or text ids by key must state `expires_at`.

**Not covered,** by reading:

- Without `expires_at`: a UUIDv7 that its payer has postdated to a time between a later reset and 60 s after the acceptance, and a reset under rules 4 that is followed by the activation of rules 5 before the acceptance. No surviving record shows either.
- With it: a payer can repeat the time through `deadline`, but only if the outage and the reset end within the 60 s of the dropped offer.
- An offer that has ended reports its state, whatever its terms. The acceptance then has no effect.

**Tests.** `accept_by_key_no_offer_that_was_resent_with_other_terms`, `accept_by_key_no_offer_after_a_reset_under_rules_4` and `execute_no_dependent_of_a_time_before_a_lossy_reset`.
The helper `settle_offer` of the tests of resets now accepts the offer that it has looked up, because it also settles a resent one.
