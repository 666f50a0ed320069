# A later acceptance overtook the rejection of the same payment in one document

**Found by** an independent model testing release 0.4.

**Cause.** The actions of a document ran concurrently, and one with an amount took a round trip more.

**Fix.** A document that both accepts and rejects one payment, or has one return twice, is refused whole. All other actions that resolve to one payment run in document order.

**Test.** `refuse_what_cannot_be_honoured` and `execute_the_actions_of_one_payment_in_order`.
