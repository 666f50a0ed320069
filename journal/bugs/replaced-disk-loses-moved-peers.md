# A replica with a replaced disk never found peers that had moved

Found by an independent model testing release 0.4. It stayed in `transferring` with the files that the runbook listed.

**Cause.** The new addresses were only in the lost proofs, and peers with a higher index do not dial.

**Fix.** Every 5 s, a voter tells each unconnected peer its port, and that peer also asks this port of the sender's IP address for proofs. A replica that knows none of its peers' present TLS keys, or whose own are new, still needs `epochs.json` or `replica join`, as the runbook and the error now say.

**Test.** `find_peers_that_have_all_moved_after_the_loss_of_the_disk_and_the_proofs`.
