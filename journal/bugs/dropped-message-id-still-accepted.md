# The id of a dropped message still acted on a resent payment

**Found by** an independent test of the [first fix](dropped-message-id-confirms-other-payment.md), on real processes.

**How it showed.** A lossy view reset dropped a payment of 1000.00 and its recall, and the payer sent 5000.00 under the same UETR.

1. A pacs.004 that stated the dropped `HF-25-camt.056` returned 1000.00 of the new payment, which nobody had recalled.
2. Under rules 4, a pacs.002 that stated the dropped `HF-20-pacs.008` settled the new offer.

**Cause.** The comparison discarded an original message of type camt.056 unread, so the id of another payment's recall passed too, without any reset.
And before rules 5 it admitted the bare record index, because a 0.4 inbox assigns that.

**Fix.** The record of a stated `HF-` recall is read. It must be in the present history, follow the payment and recall its key. The bare index has no exemption under any rules.

**Rejected.** Checking only the reset's label and the order of the indexes. That needs no read, but admits the recall of another payment.

**Cost.** One query per 64 consecutive records that contain a stated recall. An `HF-` id that a 0.4 inbox assigns after a reset is now `PDNG AG09` under rules 4 too; the changelog says to omit it.
A recall id that does not start with `HF-` is still not compared, since the inbox delivers none.

**Tests.** `return_no_payment_by_the_recall_id_of_another_history`, `return_no_payment_by_the_message_id_of_another_history_under_rules_4` and `answer_only_a_recall_of_the_named_payment`.
