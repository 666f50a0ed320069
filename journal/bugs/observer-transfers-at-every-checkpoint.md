# An observer transfers the state at every checkpoint

**Found by** seed 4,002,846 of `membership`: checkpoints of up to 64 blocks, and 12,800 bytes for the voters' recent blocks.

**Cause.** An observer executes only whole checkpoint intervals, and is ready only after it has executed one. 64 empty blocks count as 16,384 bytes, so the voters had dropped
the first blocks of each interval before it became stable. The observer's own limit, twice that of the voters, can refuse a single interval in the same way.

**Fix.** The voters keep the open interval and the last two at any size, and the observer's limit leaves out the next two. Execution ends an interval after 4 MiB of requests,
so the default limit of 96 MiB already held them. A larger limit in the simulator would have hidden the dependency between the two settings.

**Test.** `follow_without_a_state_transfer_while_each_checkpoint_interval_exceeds_the_recent_block_bytes` fails without either half.

**Skipped roots, a later suspicion.** Only every eighth root is certain, so an observer may need more than two intervals at once. With a checkpoint per request and 1,000 transfers/s,
three observers made about 300 transfers in 5 s at limits of 4 and 16 kB, and none at 160 kB or at the product's 96 MiB. That limit is no setting. With the default parameters an interval
takes under 10 MB, so it holds nine. Two intervals of under 20 ms never covered an observer's poll of 50 ms either. Nothing was changed;
`follow_without_a_state_transfer_while_the_voters_skip_roots` keeps the case at the product's limit.
