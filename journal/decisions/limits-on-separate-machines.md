# The limits on separate machines

## Questions

Runs on one 32-core machine left two questions that only separate machines can answer.

1. At 700,000 transfers/s [one machine runs out of cores](saturation.md): execution waits in the run queue for 36% of its time. With 8 cores per replica, where is the limit,
   and which thread or wait sets it? Do one hot account, 8 KB of details, or the loss of the leader at the peak break anything?
2. Under 200,000/s with 25 million accounts, [a restarted replica](restart-under-load.md) is ready in 12.7 s, but in 39 s at half speed, and the banks' p99 is 240 ms without a restart.
   The shared disk is suspected. With a disk of its own, how long does each phase take, also with half of the peers' cores, and does the replica then gain on them?

The smallest network for that has seven replicas of 8 cores, and nine machines for the load, because one machine's virtual network carries at most 300 small banks.
