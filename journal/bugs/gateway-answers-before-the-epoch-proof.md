# The gateway reported a change of the replicas before its proof existed

Known from the journal. The next step of each procedure needs that proof.

**Cause.** Only the command had [the wait](join-before-the-epoch-proof.md).

**Fix.** The wait is in the SDK, and both use it. Its timeout is an unknown outcome: exit code 3, or HTTP 504.

**Test.** `answer_a_change_through_the_gateway_only_once_its_epoch_has_begun`.
