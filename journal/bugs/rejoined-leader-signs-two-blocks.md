# A leader that had joined again could sign two blocks for one slot

Found by an independent model testing release 0.4. It was a lead from reading. In the simulator, a leader whose only witness was down signed conflicting statements in its view once its repeated set-up got an intact record.

**Cause.** That of [the fork](repeated-join-forks-ledger.md), with one lost disk. A record that is known to be lost was never affected: q answers share f+1 replicas with the 2f other timeouts that opened the view.

**Fix.** The same, also after a rotation.

**Test.** `sign_no_second_block_as_a_leader_that_has_repeated_its_set_up`, which fails under the mutation `grant-every-claim`.
