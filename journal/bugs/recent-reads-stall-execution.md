# One bank's reads stalled execution

**Found by** an independent model tester of the ledger. A bank resent every 512th of its 1.9 million newest transfers, within its budget.
Another bank's transfers then timed out after 10 s, and all replicas were `not_ready`.

**Cause.** The budget counted reads and not bytes. A hit among the newest 2 million records cost 20 µs as if it were in memory, but the
cache holds 128 MiB and is empty after a restart. Such a hit was a serial disk read that could read ahead 512 records. An old read
ignored the size of its page, banks' budgets added up without limit, and the operators had none.

**Fix.**
- Recent means within the newest 128 MiB as well. The index keeps the size of each page, so this is deterministic.
- Execution keeps the recent records that it reads, so each costs one disk read per load.
- An old page is charged by its size, and also to a shared budget whose debt raises the price for all.
- Every read of a block is announced and runs in parallel. Nothing is read ahead of an old page.
- The operators' records stay in memory.

| Not built | Why |
|---|---|
| Fill the cache at each load | It would delay every restart by a read of 128 MiB |
| Refuse reads when the shared budget is exhausted | An exhausted budget must refuse new ids too, so two banks could stop all others |
| Multiply the price by the number of banks in debt | Ordinary queries put banks in debt, so it would rise without any load on the disk |

**Result.** In the tester's scenario the other bank's slowest transfer took 0.18 s.

**Cost.** 4 bytes of memory per page, 47 MB at 60 GB. Scattered resends beyond the newest 128 MiB get 5,000 a second and not 50,000,
and fewer with long records or while other banks read old records.

**Tests.** `crates/ledger/tests/ledger/read_costs.rs`, and `read_each_recent_record_from_the_disk_about_once` in
`crates/state/tests/recovery/reads.rs`, which read 30 MB for a history of 2.4 MB before the fix.

**Shares.** The shared price rises within a block. With three saturating banks in a fixed order, the first got 48% of the old reads and the others 26% each.
`share_the_rate_of_old_reads_between_banks` requires two thirds of an equal share for each; a first bound of 10% around the mean did not hold.
