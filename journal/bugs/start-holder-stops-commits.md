# Two faulty replicas stopped commits by withholding the blocks that a view starts from

**Found by** an independent model tester of the core. Two earlier fixes of this version caused it together; format version 2 does not have it.

**How it showed.** A faulty leader gave a block to only some followers. Later views fetched it from its accomplice, which sent heartbeats but neither the block nor echoes. Each view ended before the fetch moved on.

**Cause.** A fetch waited up to 4 s while its answer might be queued, and the server alone decided whether it seemed so. The source at a view's start was chosen by the height, which the faulty leader chooses.

**Fix.** A starting view asks f+1 signers of the certificate at once, so one is honest. A fetch is extended only by 600 ms plus the transfer time of the answers that really arrive.
A silent peer is asked last for 6 s instead of 2 s, for a committed block even if it proposed it.

**Wrong guess.** Without that last change the second row seemed to be 3.83 s, but that gap was ended by a skip to the stable checkpoint. Once replicas [waited for held blocks](catch-up-needs-twice-the-link.md) it was 5.16 s again.

| Longest commit gap in the simulator | Before | After |
|---|---|---|
| A certified block, 380 ms | 6.11 s | 2.66 s |
| A committed block, 380 ms | 5.16 s | 3.43 s |
| A committed block, 150 ms | 4.74 s | 2.35 s |

**Cost.** A replica that lacks blocks at a view's start receives up to f+1 copies of them.

**Tests.** `resume_within_5_s_while_faulty_signers_withhold_bodies_and_echoes` and `catch_up_within_5_s_while_faulty_peers_withhold_bodies_and_echoes`. Earlier forms of both failed without the fix. The tester's script was lost, and was not rerun.
