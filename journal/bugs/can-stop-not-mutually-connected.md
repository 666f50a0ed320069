# `can-stop` said yes without a connected quorum

Found by an independent model tester of the operator's tools.

**How it showed.** With three links between followers down, the leader got a yes for `--spare 1`. Its stop halted commits.

**Cause.** The command counted each replica that had four ready peers, whichever they were, and read each link in one direction.

**Fix.** It searches for the largest set of ready others in which every pair reports the link from both ends.

**Tests.** `require_one_set_of_mutually_connected_replicas`.
