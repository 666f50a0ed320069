# SIGTERM waited for a minute of retries

**Found by** an independent model tester, in one run.

**How it showed.** A replica that could not save an epoch proof still ran 12 s after SIGTERM. It exited after 60 s.

**Cause.** The ordering thread repeats the save for 60 s, and a stop joins that thread. Every call that waits out a shortage of descriptors had the same mistake, also during the start.

**Fix.** Both loops read the flag that the signal sets, and then return the call's error. That is the path of their timeout, and the next start saves the proof.

**Cost.** Such a stop usually has status 1 and names the file, also if the shortage would have ended a moment later.

**Tests.** `exit_on_sigterm_while_the_proofs_cannot_be_saved` failed before the fix. `repeat_no_call_after_a_stop_request` covers the shortage.
