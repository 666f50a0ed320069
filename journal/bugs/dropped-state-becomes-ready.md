# A replica became ready on a mix of a dropped and the committed history

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** A replica missed a lossy view reset and returned after a later view change, without being emptied. It raised no `fork`, was `ready` in 94% of samples, and diverged at every checkpoint. `can-stop` counted it. Without a newer image it exited with a false cause.
- **Cause.** A transfer fetched only the segment roots after the certified ones, and assumed that every certified state extends the earlier ones. A lossy reset breaks that. Ordering cannot prove the drop once all the blocks that it knows are above the dropped height.
- **Fix.** The kept and the fetched roots together must hash to the target's `sealed_root`, before any file changes. Otherwise recovery raises `fork` and stops.
- **Siblings.** A target with fewer sealed segments caused a panic. A transfer changed targets by checkpoint number, which a reset reuses, so a damaged dropped state waited for files that no peer had; it now ranks by reset first, replays from an image if the reset differs, and counts a peer that sends other records as lacking the piece. A discarded candidate gives way to the replica's own state, so that a faulty peer's older one cannot pass for a fork; this has no test.
- **Rejected.** Replacing the sealed segments in place: they may be the only record of the dropped transfers, and the archive would keep some of them.
- **Cost.** One hash of all segment roots per target. The operator still has to empty the data directory.
- **Tests.** `crates/state/tests/recovery/dropped_state.rs`.
