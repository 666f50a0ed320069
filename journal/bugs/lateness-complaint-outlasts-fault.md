# Complaints outlasted their cause by seconds

**Found by** the simulator's random seeds.

**How it showed.** In two seeds with four replicas, a fault delayed one follower's announcements for 3 to 5 s. It still complained 0.5 s after the faults had ended,
once of late requests and once of a slow leader. A liar joined in, and the honest leader was replaced.

**Cause.** The time with a late announcement had no upper limit, and took as long to decay as it had lasted. The time as a slow leader took up to 1.4 s to fall below its threshold.

**Fix.** The first stops at 100 ms above its threshold. The second causes a complaint only within 350 ms of the last symptom.

**Cost.** The followers' complaints must coincide more closely.

**Tests.** `end_the_complaint_soon_after_a_long_lateness`, `end_the_complaint_soon_after_a_long_slowness`.
