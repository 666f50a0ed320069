# An account could close while a hold was to credit it

**Found by** an independent model tester of the ledger, by reading. It reproduced: the posting was then `account_closed`.

**Cause.** Closing checked only the amount that is held on the account itself.

**Fix.** Under rules version 3 an incoming hold makes it `account_not_empty` too.

**Cost.** A bank that wants to close such an account blocks its credits and waits for the holds to end, at most 31 days.

**Test.** `keep_an_account_open_while_a_hold_is_to_credit_it`.
