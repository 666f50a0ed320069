# A view reset dropped transfers that an observer held

**Found by** an independent model testing release 0.4.

**Symptom.** All voters restored a backup. An observer had five later transfers, `report` refused it, and all five were lost.

**Cause.** Only voters of the present epoch could report.

**Fix.** An observer or a retired replica writes a report that counts in no quorum, with a backup beside it. `approve` restores that backup if the plan keeps its state. A lossy plan warns of each observer without a report. See [the decision](../decisions/reset-sources.md).

**Test.** `keep_the_transfers_that_only_an_observer_holds`, `keep_the_transfers_that_only_a_retired_replica_holds`.

**Cost.** Such a report takes the time and space of a backup. The report format is now 5.
