# `can-stop` missed a retirement after `--keep-tls-key`

Found by an independent model testing release 0.4. It gave the verdict of the successor.

**Cause.** It identified the replica by its TLS key alone.

**Fix.** It compares the consensus key too.

**Test.** `see_the_retirement_of_a_replica_whose_successor_keeps_its_tls_key`.
