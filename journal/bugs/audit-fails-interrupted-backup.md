# The audit failed an intact backup after an interrupted run

Found by an independent model tester of the operator's tools.

**How it showed.** After `backup create` was killed between the new `checkpoint` and its cleanup, `audit` reported a damaged segment. The restore succeeded.

**Cause.** The earlier backup's open segment remained. The new certificate has it as sealed and expired, so the shorter file did not match.

**Fix.** An expired file in `state` that does not match counts as absent.

**Tests.** `audit_backup_that_was_interrupted_before_its_cleanup`.
