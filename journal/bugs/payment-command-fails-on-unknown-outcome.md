# `payment` commands exited with 1 for an unknown outcome

**Found by** an independent model testing release 0.4.

**How it showed.** With the archives unmounted, a repeated `payment return` exited with 1 although the money had moved.

**Cause.** The command treated only `PaymentError::Call` as unknown, and not a failed read of the history.

**Fix.** `PaymentError::is_outcome_unknown` decides, for every `payment` command.

**Test.** `report_an_unknown_outcome_for_a_payment_whose_record_is_gone`.
