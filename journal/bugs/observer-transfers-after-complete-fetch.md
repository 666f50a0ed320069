# An observer transferred the state although it had every certified block

**Found by** the simulator's check of skipped blocks, at seed 30010382 of `membership`.

**Symptom.** An observer fetched the blocks up to the newest stable checkpoint, three intervals at once, and then discarded its state for a transfer of that same checkpoint.

**Cause.** The follower stage kept the failure `Unavailable` after it had delivered the spans during which that arose, and reported it for the next fetch. One complete answer above its limit on bytes suffices.
That limit is a few kB in the seed, and 192 MiB in the product.

**Fix.** Delivering spans clears that failure, and the remaining spans are judged again. It costs nothing.

**Test.** `transfer_no_state_as_an_observer_after_receiving_all_certified_blocks` runs that seed, which failed without the fix. It misses its case once the trace changes; the invariant stays. Not run on real processes.

**The other seeds.** 5,900 seeds from 30,000,000 on ran with the new checks, and no other failed: 1,425 of `membership`, 1,850 of `small-limits`, 1,300 of `epochs`, 1,050 of `view-reset` and 275 of `default-limits`.
