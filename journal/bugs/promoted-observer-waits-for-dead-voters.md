# A promoted observer delayed commits by 2 s per unreachable voter

Found by an independent model testing release 0.4. After a power loss during a promotion, commits resumed after 6.6 s.

**Cause.** It asked every voter for the missing blocks before it transferred the state, with a full timeout for each dead one.

**Fix.** It asks only voters that have recently answered, and transfers half a second after the last of those has refused, if f+1 have. Transferring at once on a promoting proof would discard the loaded state in every ordinary promotion.

**Test.** `transfer_the_state_as_an_observer_without_waiting_for_dead_voters`, which measured 4.2 s before.
