# A pacs.028 confirmed a payment of none of its messages

**Found by** an independent model tester of the file formats.

**Symptom.** With two top-level `OrgnlGrpInf`, a request about messages that were never submitted was `ACSC`.

**Cause.** The groups were dropped unless exactly one had been read so far.

**Fix.** The groups of the whole message are collected first, and the payment must be of one of them, with its date. A group
without `OrgnlMsgId` is an error.

**Test.** `confirm_only_a_payment_of_a_listed_message`.
