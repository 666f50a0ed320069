# A key that release 0.4 had joined voted under rules 5 without a claim

Found by an independent model testing the first fix of the voting records. The witnesses then granted a repeated join, and a view reset that dropped five transfers was called lossless.

**Cause.** Release 0.4's `replica join` writes `Coverage::Complete` in the present epoch, which was also the result of a grant.

**Fix.** A grant gives `Coverage::Witnessed`, which release 0.4 cannot write. `enter_epoch`, through which every record passes before it is used, treats `Complete` as lost for a voter that
needs a claim in the record's epoch. So the key claims at its first start, and a repeated `join` of either release is refused.

**Test.** `count_the_record_of_a_new_voter_as_lost_until_a_claim_is_granted`.
