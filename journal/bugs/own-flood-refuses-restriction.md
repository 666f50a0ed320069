# A flood with a bank's key refused the bank's other calls

**Found by** an independent model, on real processes. A regression of 6a3e11e8.

**How it showed.** Beside a flood of small requests on 20 Mbit/s, the bank's `account block` took 1.3 to 9.5 s, and once timed out as `busy`.

**Cause.** The bank had one bucket for requests without a demand, which the flood emptied.

**Fix.** Its sessions below 2 kB/s share a second one. A bucket per session would have let a flood multiply its rate by 16, or by reconnecting.
The sessions still share the bank's pauses, which took up to 9 s before that commit too. A flood that keeps opening sessions can empty the second bucket.

In three runs of the script every block then took at most 1.5 s, against 10 s in one run before. The link was reported full in only some of the samples, on both sides.

**Test.** `admit_a_single_call_while_other_sessions_of_the_bank_flood`.

**Second fix.** After each pause one session was read, in turn, so a call waited for a pause per flooding session. The session that was read least now comes first; see `resume_a_nearly_idle_session_before_those_of_a_flood`.
Real processes did not show a gain: beside 14 sessions of small requests, blocks took 0.3 to 1.3 s before and 0.2 to 1.5 s after, and the first one of that run 3.2 s. Beside large requests they took 0.2 s in both. The 9 s did not repeat.
