# After an outage beyond the retention, a transfer filled the state's volume at every start

Found by an independent model tester of the state.

**How it showed.** On a volume of 1.8 times the retention, every start ended with `No space left on device`, and none freed anything.

**Cause.** Files expired only after a load, so the volume had to hold the old state and the new one.

**Fix.** Before each step of a load, if free space is short, the files that the certified target does not need are archived or deleted. That includes fetched segments that a later target has left behind. If the stored checkpoint needs any of them, it is durably removed first.

**Rejected.** Expiring in every transfer: an ordinary catch-up would then leave a disk that cannot load without peers. Keeping the checkpoint file: the next start would fetch the old state again from the peers' archives. Storing the target's certificate early: a start trusts that the segments below a stored checkpoint are synced.

**Cost.** One `statfs` per step of a load. While space is short, a replica that crashes during the transfer has no stored checkpoint, like one with an empty disk; it keeps the segments that it has fetched.

**Tests.** `replace_an_expired_state_within_its_volume_despite_power_losses`, `archive_the_expired_state_during_a_transfer_only_if_space_is_short`.
