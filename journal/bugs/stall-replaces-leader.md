# One short stall replaced an honest leader after it had recovered

**Found by** the random simulator: seeds 2799, 3183 and 3552 at 85d7b82, which lay outside the range that CI runs.

**How it showed.** An honest leader was replaced as slow 0.3 to 1 s after all faults had ended, while blocks were committing again.

**Cause.** A leader is slow after 700 ms in which over a third of the banks have overdue requests. Each such request was remembered for 350 ms, and that time
counted too. So 350 ms of real delay sufficed, and the verdict fell after the delay had ended. The window of two blocks, which all three seeds had, only made delays more likely.

**Fix.** The time after the last overdue requests stays unconfirmed, and is no reason to complain until further ones follow. With this change alone, the three seeds pass at 85d7b82.

That exposed a second fault. A leader that no bank could reach had been replaced only through those 350 ms. After half a second the SDK closes its connection and sends direct requests to the
successor, so only that follower sees them. The SDK now broadcasts once the leader has been unreachable for 300 ms without a view change.

**Tried.** Adding only confirmed time to the slow time also delayed the point at which the steady load is frozen. Colluding banks then replaced a leader in `keep_the_leader_while_colluding_banks_saturate_the_lanes`.

**Cost.** A leader that ignores banks can stay up to 350 ms longer if their requests are rare. A bank that cannot reach the leader sends each request to all replicas.

**Test.** `replace_the_leader_only_after_a_lasting_cut_from_the_banks` failed for cuts of 650 and 690 ms before the first change, and for 1.5 s before the second.
