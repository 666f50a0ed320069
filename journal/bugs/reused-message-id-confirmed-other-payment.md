# A reused MsgId confirmed a payment that was not paid

**Found by** an independent model tester, as a suspicion from reading the fix for repeats whose `TxId` has only letters.

**Symptom.** A second payment with the `TxId` `KEINE`, equal terms, the first one's `MsgId` and its own `InstrId` was `ACSC` as a duplicate.

**Cause.** Under a possible placeholder, an equal `MsgId` alone counted as proof of a repeat.

**Fix.** Every fingerprint of the payment must be among the stored ones, so another `InstrId`, `ClrSysRef` or settlement date gives `PDNG`.

**Limit.** A message that differs in nothing but `CreDtTm` is a repeat, as it is under any id.

**Test.** `confirm_no_other_payment_under_a_placeholder_and_a_reused_message_id`.
