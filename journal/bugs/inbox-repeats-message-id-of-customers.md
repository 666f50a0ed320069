# Two customers' pain.001 arrived as two pacs.008 with one `MsgId`

**Found by** an independent model testing release 0.4. A receiver that drops duplicates would not credit the second customer.

**Cause.** The inbox kept the `MsgId` of every message with one transaction, although that of a pain.001 is unique only for its customer.

**Fix.** A pain.001 is always delivered under `HF-RECORD_INDEX-pacs.008`. Its own id is in the supplement.

**Test.** `deliver_no_message_id_of_a_customer`.

**Cost.** A message that was read under 0.4 has another `MsgId` if it is read again. Its key, `record_index`, is the same.
