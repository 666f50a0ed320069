# A payment of 0.4 under an agent id was paid again after a change of the bank's BIC

**Found by** an independent model testing this version's fixes.

**How it showed.** The bank's own payment shared its `TxId` with a participant's, and was rendered again with the new BIC after the upgrade.

**Cause.** Only the marker of the bank's own name shows the earlier BIC, and 0.4 wrote none.

**Fix.** A sharing marker now has a digest. While one without a digest is in the state, a new payment of the bank itself under that id is `PDNG AM05`. That also withholds an honest one, which needs a UETR.

**Test.** `withhold_an_own_payment_under_an_id_that_release_0_4_has_shared`.
