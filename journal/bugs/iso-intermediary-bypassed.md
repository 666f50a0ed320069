# An intermediary was bypassed whenever `InstdAgt` was present

**Found by** an independent model tester of the file formats.

**Symptom.** A marked `CdtrAcct` behind `InstdAgt` and `IntrmyAgt1` was credited, and neither bank got the money.

**Cause.** The check asked whether `IntrmyAgt1` was the selected agent, not whether it was present.

**Fix.** Any `IntrmyAgt` refuses a marked credit account. Its owner must be `InstdAgt`, and for `CdtrAcct` also `CdtrAgt`.

**Test.** `bypass_no_bank_of_the_payment_chain`.
