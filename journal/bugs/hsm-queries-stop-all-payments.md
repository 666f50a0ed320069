# Queries stopped all payments of a key in an HSM

**Found by** an independent model testing release 0.4.

**How it showed.** Beside two exports of day statements, every transfer timed out after 10 s.

**Cause.** A batch stayed open while any frame waited for a signature, and overlapping queries always left one waiting.

**Fix.** Batches and queries have separate lanes, in the client and in the signer, which serves them in turn. A timeout names the HSM if a batch has waited 500 ms for it. Beside the same exports, 189 of 189 transfers took at most 0.04 s. Under a full load of payments, queries get half of the signatures.

**Test.** `sign_a_batch_ahead_of_waiting_queries`.
