# A second branch was paid again without its branch code

**Found by** an independent model testing this version's fixes.

**How it showed.** After `AAAADEF1M01` had used a `TxId`, the payment of `AAAADEF1S02` was paid again as that of `AAAADEF1`, and the reverse.

**Cause.** A regression of branch ids: a payment was compared only with the writes under the plain id and the agent id.

**Fix.** A payment with a branch id first writes a marker for its id, institution, amount and `EndToEndId`, whose digest says whether it has a branch code. A conflict withholds it. That [did not help](second-branch-paid-again-after-id-window.md) once the plain id had left the id index.

**Test.** `pay_a_second_branch_once_with_and_without_its_branch_code`.
