# Replacing the replicas in turn left payment details only on retired ones

Found by an independent model testing release 0.4.

**How it showed.** After four replacements, each once the previous new replica was ready, most sampled payments had `history_unavailable`.

**Cause.** A change required only readiness, which precedes the refill, and a retired replica serves no refill.

**Fix.** Each approver and the submitter refuse a change unless f+1 next voters have verified or pruned every segment, with its details, that a leaving voter may have. They read the ordinary status, so this also works with replicas of release 0.4.

**Cost.** After a restart of nearly all replicas, a change waits until f+1 have verified their archives. A faulty replica can also claim a segment that all others have lost. `--accept-stranded-history` overrides both.

**Tests.** `refuse_to_replace_the_only_holder_of_payment_details`, `retire_a_replica_only_if_enough_others_have_verified_or_pruned_what_it_has`.
