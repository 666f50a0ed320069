# A replica whose peers were all replaced did not say how to find them

**Found by** an independent review of the code.

**How it showed.** One of seven replicas was down while the six others were replaced at new addresses, and their old processes stopped. It stayed in `handshake`, and showed only refused connections.

**Cause.** It knows no present address, and refuses the new keys that send it port hints. With a copy of `epochs.json` and a restart it was ready in 0.4 s, but the runbook named that only for a lost disk.

**Change.** A voter that has reached no peer for ten polls logs the remedy, and the runbook's row for `handshake` has it. The copy is still needed. Accepting hints from unknown keys would let anyone make a replica dial.

**Test.** `name_the_proof_file_while_no_known_peer_is_reachable`.
