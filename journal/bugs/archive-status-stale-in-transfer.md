# `archive status` passed during a state transfer

Found by an independent model tester of the operator's tools.

**How it showed.** Right after a start beyond the retention it reported a complete archive. After the transfer, 24 segments were missing.

**Cause.** The listing described the old stored checkpoint, and stayed published during the transfer.

**Fix.** A suspension withdraws the listing, and `archive status` and `can-stop` trust only that of a ready replica. `can-stop` assumes that any other running replica may hold and may lack every segment.

**Cost.** While one replica recovers, an operator that keeps more than the others cannot stop.

**Tests.** `withdraw_the_status_during_a_state_transfer`, `assume_the_worst_of_an_archive_that_is_not_listed_or_not_ready`.
