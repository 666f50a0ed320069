# An account of another bank than the creditor agent was credited

**Found by** the author as a known limit, and confirmed by an independent model tester.

**Symptom.** A payment to bank 2 with the marked account 7 of bank 3 was `ACSC`, and bank 3 got the money.

**Cause.** A bank could not read the owner of another bank's account, so nothing compared it with the agent.

**Fix.** Under rules 3, `FindBank` also takes an account and returns its owner's directory entry. An owner never changes, so the
read stays true. The payment is refused if the directory shows that the agent is another bank, and rejected with `AC01` if the
account does not exist.

**Rejected.** An expected owner inside the transfer would change its stored terms, and a resent payment would conflict with
itself.

**Cost.** One more directory read for each marked account. Any member can learn who owns an account number, which a payment to it
already showed in the statement.

**Test.** `credit_only_an_account_of_the_named_bank`, `compare_a_credited_account_with_its_owner`.
