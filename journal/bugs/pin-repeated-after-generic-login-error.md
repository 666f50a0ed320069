# A wrong PIN was repeated after a generic error

**Found by** an independent model testing release 0.4.

**How it showed.** A token that answers a wrong PIN with `CKR_GENERAL_ERROR` counted 9 rejected logins in 20 s.

**Cause.** Only `CKR_PIN_INCORRECT` counted as a rejection.

**Fix.** Every failed login counts, unless its code shows that the PIN was not checked. If the token's flags report no wrong PIN, `CKR_DEVICE_ERROR` does not count, and a PIN that has worked gets one more attempt after 5 s. All keys of a process share that history, and log in one at a time. The cost: after two generic errors in a row, a correct PIN needs a restart.

**Test.** `repeat_a_pin_only_if_the_token_has_not_rejected_it`.
