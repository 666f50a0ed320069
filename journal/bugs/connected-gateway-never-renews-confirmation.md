# A gateway that stayed connected never renewed its confirmation

Found by an independent model testing release 0.4. After 14 days its next reconnection would have waited for 2f+1 voters.

**Cause.** Only a new connection checked the age.

**Fix.** The network thread checks it every 5 s.

**Test.** `renew_a_confirmation_from_a_fast_clock_or_one_that_ages_while_connected`.
