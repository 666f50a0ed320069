# A transfer on a short disk removed the checkpoint that pruning needs

**Found by** an independent model tester of the operator's tools. A regression of the fix for a transfer that fills its volume.

**How it showed.** With `state` and `archive` on one nearly full volume, a transfer ended with ENOSPC. `archive export --prune-above` then failed for want of `state/checkpoint`, which only a completed transfer writes.

**Cause.** `release_space` removed the checkpoint before it knew that the expiry frees anything. On one volume the archive keeps a hard link to each segment, and with the archive unavailable nothing expires.

**Fix.** The transfer first archives one segment and counts its links. If segments free no space, the stored state goes only if the space of its images is both necessary and sufficient, by an estimate from the mean record size. The checkpoint is renamed to `checkpoint.expired` instead of removed, and `archive export` and `archive fetch` verify against that until a load ends.

**Cost.** A shared volume must hold the old state and the new one, after pruning. `backup create` and `audit` still fail once the stored state has been removed, because there is no complete state to read.

**Tests.** `keep_the_stored_state_if_its_expiry_frees_too_little` and `verify_the_archive_after_a_transfer_has_removed_the_stored_state`, in `crates/state/tests/recovery/state_volume.rs`.
