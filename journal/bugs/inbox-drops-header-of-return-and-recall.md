# The inbox dropped the header, case and group reason of returns, recalls and refusals

**Found by** an independent model testing release 0.4.

**Cause.** The inbox built new headers, and the blocks between the header and the transactions were never put into the details.

**Fix.** Details carry those blocks as children of the header, which keeps them readable for 0.4. The inbox starts from the sender's header, and moves what it replaces into the supplement.
A group reason goes to a transaction that has none.

**Test.** `deliver_the_blocks_before_the_transaction_of_an_action`.

**Cost.** The header and those blocks are limited to 2 KiB, as for a payment.
