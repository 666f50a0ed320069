# One cancellation had two final results

**Found by** an independent model checking a record of this version.

**How it showed.** A cancellation that preceded its transfer was `unknown_payment`, and its unchanged repeat `already_settled`.

**Cause.** The SDK explained `unknown_payment` by the transfer's present state, also if the transfer came later.

**Fix.** It explains only by a transfer with an earlier sequence. The look-up of a cancellation by its own id still shows the recorded result; that part is open.

**Test.** `repeat_the_result_of_a_cancellation_that_has_preceded_its_transfer`, which fails without the fix.
