# With long round trips or slow syncs, a state transfer never ended under load

Found by an independent model tester of the state.

**How it showed.** With 300 ms round trips, or 100 ms syncs, a replica completed over 100 targets in 75 s and stayed in `transferring` until the load stopped. No alarm was raised.

**Cause.** The loader moved to the newest checkpoint whenever a target had taken over 500 ms. That was a guess at whether the next block still exists, and a target's fixed cost is three round trips and five syncs.

**Fix.** The first complete target ends the load. Ordering knows whether it holds the next block, and already starts another transfer from memory if it does not. Five more rules assumed a short, fast link or hid behind the loop:

- A peer's window shrank to one request at a response time of 250 ms. The limit is now its own round trip plus 250 ms. Responses that waited for a local sync are not measured.
- A request was repeated after 500 ms even if the replica's own link delayed every peer. The limit now follows the delay that more than f peers show, and prompt answers with hashes no longer widen a window.
- An answer after 2 s was dropped, so no longer round trip could ever be learned. It now counts.
- Twelve segments per two round trips is slower than the load if segments are small. The window grows with the round trip, within the same memory.
- The first target came from the first peer to answer. Without the loop, a near liar could have supplied an outdated one to every transfer, so the loader waits for f+1 answers, or 3 s. That delayed every view reset from one surviving state by 3 s, which six tests of `view_reset.rs` showed. So 2f answers suffice too, counting those of peers without a state.

A transfer without progress now raises `catch_up_stalled`.

**Rejected.** Going on while each round is clearly shorter than the last is another guess at what ordering knows.

**What remains.** Transfers still repeat, with the alarm, if even a short one outlasts `consensus.catch_up_bytes` of blocks. That has another cause, the bound on memory: the blocks after a checkpoint must be somewhere.

**Cost.** A long transfer hands its state to execution and takes it back once per round. The first target waits for the third-nearest peer.

**Tests.** `end_a_transfer_under_load_at_any_round_trip_and_sync_duration`, `keep_several_requests_in_flight_to_a_distant_peer`, `fetch_few_pieces_twice_over_a_slow_link`, `load_from_peers_whose_round_trip_exceeds_every_timeout`, `outrun_the_load_with_small_segments_and_long_round_trips`, `skip_the_outdated_checkpoint_of_the_nearest_peer`, `raise_an_alarm_while_a_transfer_makes_no_progress`.
