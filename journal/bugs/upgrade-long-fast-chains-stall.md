# Five upgraded replicas committed nothing for up to 16 s

**Found by** an independent model tester of the ordering fixes.

**How it showed.** A network of format version 2 stopped under load at round trips of 150 or 300 ms. Five replicas started with version 3, reported `ready`, and went through eight views without a commit.

**Cause.** The [limit on fast chains](private-fast-chains.md) left out a report above 1 MiB until views were lengthened for fetches. Version 2 leaves such reports at honest replicas, and five replicas
need every report. Each view of an absent leader also undid one step towards the longer views.

**Fix.** A leader leaves out oversized reports only while they and the replicas that are down number at most f. Beyond that, one of them is honest, and no q others exist.
A view whose leader is down or hands over no longer counts against the longer views.

**Rejected.** Counting every report whose blocks the leader holds: a faulty leader can give its successor a private chain of 64 MB.

**Cost.** None measured. If a connected faulty replica withholds its report as well, the oversized ones still wait for the longer views.

**Tests.** `resume_with_five_replicas_from_stored_chains_above_the_limit`, `keep_the_count_across_views_of_absent_leaders`.
