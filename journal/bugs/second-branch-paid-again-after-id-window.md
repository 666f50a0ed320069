# A second branch was paid again once the first branch's id had expired

**Found by** a model reading the code.

**How it showed.** `AAAADEF1M01` and then `AAAADEF1S02` paid under one `TxId`. Once the first id had left the id index, the second payment was resent as that of `AAAADEF1` under a new date, and settled again, although its own id was still in the index.

**Cause.** Only a conflict under the plain id led to [the marker of the branch code](second-branch-paid-again-without-branch-code.md).

**Fix.** A payment with a BIC and no UETR looks that marker up before it is sent, in the same round trip as its agent ids. Only networks that were founded with rules 5 have branch ids, so no 0.4 gateway is involved.
Looking it up only if the id's sharing marker exists would cost nothing, but that marker can be older than the branch id, and so expire first.

**Cost.** One more look-up per such payment. 10,000 of them took 1.33, 1.23 and 1.39 s, against 1.13, 1.09 and 1.01 s, in alternating runs of development builds at a load average of 130.

**Test.** `pay_a_second_branch_once_after_the_plain_id_has_left_the_id_index`.
