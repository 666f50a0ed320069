# A payment was paid again after the bank's BIC had changed

**Found by** an independent model testing release 0.4: a bank that names itself by `MmbId` in `InstgAgt` and by BIC in `DbtrAgt` resent a payment with its new BIC, and it settled twice.

**Cause.** Two names of one bank counted as an indirect participant, so the resend got an agent id.

**Fix.** If either debtor agent is the bank by the present directory, a payment with the amount and `EndToEndId` of the first is withheld. The directory keeps no earlier BICs, so refusing every agent id to the bank would also have refused its own payments after an indirect participant's. The bank's own payment under an agent id leaves a marker, which withholds it under another name.

**Test.** `pay_nothing_again_after_a_change_of_the_own_bic`.

**Cost.** The bank's own payment needs a UETR if an indirect participant's has its `TxId`, `EndToEndId` and amount.
