# A burst of old ids from four banks aborted the replicas

**Found by** an independent model that tested the measuring of old reads within a block, which had introduced it.

**How it showed.** Four banks resent batches of expired ids at once, and three or four of four replicas aborted, in three of three runs.

**Cause.** The reads of the next committed block are added to those of the proposed ones, so their sum could exceed the quota. The next proposal subtracted it from that quota, which overflowed.
The count of blocks could likewise pass the limit with which it was compared for equality.

**Fix.** A proposal gets what remains of the quota, or nothing.

**Test.** `survive_bursts_of_old_ids_from_several_banks`.
