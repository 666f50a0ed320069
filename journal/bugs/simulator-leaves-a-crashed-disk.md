# The simulator left a third fault in place

**Found by** the random simulator, in seed 99001866 of 10,000.

**Showed as.** Commits did not resume after the faults had ended. Two replicas were lying and a third was stopped.

**Cause.** An injected crash had hit an operation on the archive, whose failure a replica tolerates. `end_faults` took the process for healthy. It exited at its next write, and nothing restarted it.

**Fix.** `end_faults` completes such a crash before it starts the replicas. No check has changed.

**Test.** That seed, whose schedule is unchanged until `end_faults`.
