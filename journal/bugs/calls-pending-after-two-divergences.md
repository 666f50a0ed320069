# Calls stayed unanswered after two replicas had diverged in turn

**Found by** the simulator, at seed 20003125 of `small-limits` on e3bb8c5b.

**Symptom.** Replicas 0 and 1 of four diverged and were repaired within 1.3 s. Calls were still pending 12.8 s after the faults had ended, with all four ready at height 636.

**Open.** The cause is not known. The SDK's new retries (e5e21471, 2c964549) are not excluded. `answer_every_call_after_two_replicas_have_diverged_in_turn` is an expected failure.

**The other seeds.** Of 10,000 fresh seeds from 20,000,000 on, 7,640 ran on e3bb8c5b and the rest on e2564eed and 650bba5a: 2,350 each of `small-limits` and `view-reset`, 2,250 of `epochs`, 2,150 of `membership` and 900 of `default-limits`.
Only one other failed, 20000280 of `view-reset`, which e3bb8c5b fixes.
