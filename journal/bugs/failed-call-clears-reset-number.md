# A failed call cleared the client's reset number

**Found by** an independent test of the fix for [acceptances by key](acceptance-by-key-settles-resent-offer.md), on real processes.

**How it showed.** Under rules 4 after a lossy reset, an acceptance by id settled a resent offer while other calls of the gateway timed out: 4 of 4 runs.

**Cause.** The network thread stored the reset number of every completion, and that of a failed call is 0. The acceptance reads the shared number after its task has woken. Returns under rules 4 and `read_lookup_lineage` read it too.

**Fix.** Only an answered call stores it. The maximum was rejected, because `read_reset_number` must give the ledger's own number.

**Test.** `keep_the_reset_number_after_a_failed_call`, which failed without the fix.

**Left open from the same tests,** both without a project test, and with no fix attempted:

- The first acceptance after the activation of rules 5 can be refused, because the client selects the rules before its first answer.
- An offer that is resent with the same deadline has the same `expires_at`. `RequireNoLoss` from 60 s before that time would refuse it under rules 5, and also honest offers in the minute after a reset.
