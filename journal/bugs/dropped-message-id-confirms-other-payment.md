# An answer that quoted the `MsgId` of a dropped message settled another payment

**Found by** an independent test on real processes.

**How it showed.** A lossy view reset dropped an offer of 1000.00, and one of 1.00 took its UETR and its record index. A pacs.002 that quoted `HF-21-pacs.008` settled the new offer, which was delivered as `HF-100000000000021-pacs.008`.

**Cause.** The comparison dropped the reset's label from the record id, so that messages of release 0.4 could still be answered.

**Fix.** The whole record id must fit. The bare index still fitted for a record before rules 5, which [was wrong too](dropped-message-id-still-accepted.md).

**Cost.** In a network that has had a reset, one more query per chunk of messages that quote such an id. An id that a 0.4 inbox assigns after a reset and under rules 5 is refused by this release, because it cannot be told from a dropped one.

`payment accept` had [the same mistake](acceptance-by-key-settles-resent-offer.md).

**Test.** `confirm_no_payment_by_the_message_id_of_another_history`.
