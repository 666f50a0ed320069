# A replica with an empty disk found no image while its peers' images took over two intervals

**Found by** the simulator, and left open by [the fix for slow images](no-checkpoint-stored-behind-slow-images.md).

**How it showed.** The replica changed its target without end. On real processes with 2 million accounts, `image_record_count=256`, `checkpoint_operation_count=256`
and 4,000 transfers/s, it was ready after 13.0 s, and with the fix after 1.6 s (one run each).

**Cause.** Peers offered only their newest state. An image was finished only when that state no longer listed it.

**Fix.** Once peers have lacked two images, the loader also polls for the state that each has stored, which always has an image on disk, and tries those in turn.
None may precede its first target, so a faulty peer cannot supply an outdated one.

| Option | Verdict |
|---|---|
| Answer every poll with the stored state | Observers and replicas with tables in memory need the newest one |
| A new request | Release 0.4 closes the connection on it. A reserved request id makes it answer with its newest state |
| Move only forward, to a stored state after the target | A faulty peer's newest state would make all honest ones too old. Waiting for them needs a timeout that depends on their disks |
| Serve the unwritten image from memory | It is dropped after two intervals, which is less than a fetch takes |

The earlier objection, that the replay from a stored state may not reach the next target's retention, does not hold: the next transfer then loads another stored state,
and ordering has kept the blocks after that.

**Cost.** The first usable stored state appears up to two image writes after the start.

**Tests.** `transfer_from_peers_whose_images_take_longer_than_two_intervals` was an expected failure. `catch_up_from_stored_states_beside_a_faulty_peer` is new.
