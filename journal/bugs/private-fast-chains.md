# One faulty leader stopped all commits

**Found by** an independent model tester that reviewed the core.

**How it showed.** A leader sent each of f+1 followers its own chain of 32 full blocks with its prepares, and stopped. Nothing committed in 40 s,
nor after a restart of all replicas, which all reported `ready`.

**Cause.** A new leader uses a report only once it holds the report's blocks. A chain of fast votes was bounded in blocks, so it could be 64 MB. A reporter
served 8 MB per 250 ms, a view lasted at most 1.35 s plus five vote delays, and entering a view discarded what had been fetched. The reports are durable.

**Fix.**
- A replica casts no fast vote beyond 1 MiB above its high certificate. A new leader so fetches at most 1 MiB per honest reporter, whatever the old leader did.
- A larger report does not count. Two faulty reporters could otherwise make an honest leader adopt 64 MB that no follower holds.
- The signatures of a reported block are verified only if the view keeps the block. Before, a faulty reporter could cause 262,144 verifications on the ordering thread.
- Fetched blocks outlast the view. A request is repeated only when the echo of a later heartbeat shows that it was dropped, so slow links carry nothing twice.
- Heartbeats say whether a replica is fetching uncommitted blocks. After f+1 views that ended in such a wait, views get a doubling allowance for it, and larger
  reports count. This resumes a network that format version 2 left stuck.

**Rejected.** Doubling the timeout after any failed view: after a long period of wrong clocks, one faulty leader would then hold its view for minutes.
Exempting blocks of the older rules from the limit: a faulty leader can write such blocks too.

**Cost.** Blocks beyond 1 MiB in flight commit in five message delays instead of four. One byte per heartbeat.
In the simulator, commits resume in 100 ms, or 450 ms on links of 100 Mbit/s. Six stored chains of 64 MB take 4.1 s from the start of the replicas; six of 16 MB take 20 s at 100 Mbit/s.

**Tests.** `crates/testkit/tests/ordering/long_reported_chains.rs`. All eight failed before the fix. Two of them write the votes of format version 2 into the WALs.
