# Jitter between the replicas throttles idle links (open)

**Found by** an independent model testing release 0.4.

**How it showed.** During a load of 40,000 transfers/s, the delay between the replicas starts to vary from 0 to 60 ms. The rate falls to 15,000/s for as long as that lasts. Release 19bb28b answered every call.

**Cause.** `update_estimates` takes the jitter for a queue and lowers the capacity. It learns the jitter only while the replica is not limiting, and the lower rate keeps it limiting.

**Open.** No fix was tried. The same delay is harmless if it starts 5 s before the load, which confirms the cause.
A reduction that does not shorten the delay should be undone. But the queue of banks that ignore their credit does not shorten either, so that must count only while the arrivals have fallen too.

**Test.** `restore_the_rate_when_the_delay_does_not_fall_with_it`, expected to fail after its control with the earlier jitter has passed.
