# Commits take over 5 s to resume after restarts with slow syncs

**Found by** random seeds with the product's limits.

**How it shows.** With syncs of 200 or 300 ms on every replica, a few of 150 seeds have no answer within 5 s after their faults. Rarely one with round trips of 380 ms and faulty replicas has none either.

**Cause.** In the seeds that were read, a replica that the quorum needs takes up to eight syncs to load its state, because it rewrites the open segment, the segment roots and the checkpoint file. That is 2.4 s.
One or two view changes follow. Each takes a sync for the suspects, the timeouts and the new leader's view, and its first commit takes two or three more.

**Not tried.** A start could keep files that are unchanged, but after a failed sync the page cache can show bytes that the disk lacks. A leader could propose once its timeout is durable, if a restart then made it hand over the next view too. That saves one sync.

**Tests.** The expected failure was the whole set of 150 seeds, so it could hide a safety failure in 100 of them and depended on the draws. `keep_safety_and_resume_within_15_s_with_default_limits` now runs every check on all 150, once.
`resume_within_5_s_after_a_power_loss_and_two_faulty_leaders_with_syncs_of_300_ms` is expected to fail.

**Later,** with [one timeout](../decisions/relay-budget-and-one-timeout.md): The test passes in 4.3 s. 2 of 500 random seeds still take just over 5 s.

**Fix.** A load keeps the checkpoint file and the segment roots if they are those of its target, and syncs the directory once instead of twice. In seed 735 of `default-limits`, replicas are ready after 0.6 s instead of 2.1 s.
The page cache cannot mislead here: the checkpoint file gets its name only after its own sync and that of its roots have succeeded. The open segment, whose last sync can have failed, is still rewritten.

The limit of 15 s is gone, with the simulator's setting for it. `resume_within_ten_syncs_after_a_power_loss` counts the syncs. Seed 723 had [another cause](stepped-clock-blocks-an-honest-leader.md).
