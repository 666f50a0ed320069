# A complaint about late requests outlasted its cause by seconds

**Found by** the simulator's random seeds.

**How it showed.** A fault kept one of four replicas from committing for 4.5 s. It still complained about late requests 0.5 s after the fault, a liar joined in, and the honest leader was replaced.

**Cause.** The time with a late announcement had no upper limit, and took as long to decay as it had lasted.

**Fix.** It stops at 100 ms above the threshold.

**Cost.** A leader must be late at f+1 followers within those 100 ms.

**Test.** `end_the_complaint_soon_after_a_long_lateness`.
