# The bank's index of its ids

This index was deleted once the replicas [kept the ids](replica-id-index.md#ids-from-before-the-upgrade).

## Problem

The state keeps an id for about seven hours. After that, the same id under a later `created_at` was paid again: on a
network with a 50 KB retention, release 0.1 gave one transfer the sequence numbers 1 and 6,148. A look-up said `too_old`
although every archive had the record.

## Design

Each bank derives an index from its own verified writes. A request states how far the index reaches, and the ledger
refuses a new id unless it retains the rest. A known id is sent too, stating its own record index: the ledger answers
while it retains the record and refuses afterwards, and only then does the index answer.

| Store | Verdict (reasoned; only SQLite was built) |
|---|---|
| An LSM tree such as fjall | The best for random inserts, but one process at a time, so a command beside a gateway needs a second copy |
| LMDB | Shared and fast, but a damaged file can crash the process |
| SQLite, one row per id | Without checksums, a flipped bit in a key hides an id, which is then paid again |
| SQLite, checksummed buckets that partition the hash range | Chosen. An intact bucket proves absence, and pruning is a range deletion |

A network that discards its archive cannot rebuild an index. Keeping archives on test networks would not help those that
release 0.1 made. So 2f+1 replicas declare the policy in their status, and the index skips what they lack.

The ledger stores no `MsgId`, so a pacs.028 with only a message and a `TxId` could not be told from one for the settled
payment. A conflict therefore leaves markers with ids derived from the message. [Fingerprints](status-requests.md) came later.

## Measurements

All on a shared 32-core machine at a load average of 60 to 150. Latency was unusable: the release's own median at
20,000 requests/s ranged from 3 ms to 3.5 s. The table has the gateway's CPU seconds for 8 s of that load plus the
warm-up, in alternating runs.

| Case | Release 0.1 | With the index |
|---|---|---|
| Nothing expired | 10.3, 11.1, 11.4 | 10.7, 10.8, 11.3 |
| 20 MB retention, every id searched | 10.6, 10.9, 11.8 | 14.0, 15.1, 16.0 |
| The same, skipping a UUIDv7 newer than all indexed ones | 9.1, 9.3, 10.4 | 10.9, 9.9, 10.7 |

With every id searched, as UETRs still are, the median was worse in all three pairs (1.1 to 1.9 s against 0.01 to 1.1 s).
With the skip the p99 was still worse in all three.

`submit` of a million rows took 3.4 to 6.6 s in the release and 4.7 to 8.1 s now while nothing had expired. With a 100 MB
retention it took 3.0 to 5.0 s in the release, 6.6 s after a gateway had updated the index, and 12 to 14 s when it first had to index
the previous million. That was 16 to 21 s before reads overlapped transactions and the page cache grew to 128 MB; the two were not
measured apart. A rebuild of four million writes took 18 s and 125 bytes per write.

Not measured: an index larger than memory. Seven days at 17,500 writes/s would be 1.3 TB, with a random read per search
and a random page write per insert. That bank probably needs an LSM tree.

## Wrong guesses

- The first version compared the index with the history only when it had to catch up. After a network was restarted
  from its genesis file, it reported an outcome from the old history. Each process now compares before first use.
- A running replica serves discarded segments from its cache, so the test of that case restarts the replicas.

## The SDK without the index

`Client` has since [got the index too](../bugs/sdk-pays-redated-id-twice.md), which replaced the option chosen here.

`Client` paid an expired id again under a later date. The guide says to keep the date, but `WriteId::from_parts(id, Some(now))` is an easy
mistake. It even paid a write that a gateway had just called a duplicate: the gateway left one marker with a fresh id, which raises the horizon
only a retention later. Now it leaves a tombstone under each such id, and withholds the answer until that is saved. That is one short record per
re-dated id, like the `Repeat` record of a retained one.

For a UUIDv7 the id itself bounds its first use. Only the last option was built.

| Option | Verdict |
|---|---|
| The ledger refuses an id whose own time is below the horizon | Refuses ids that were generated ahead of use. Even limited to seven days it refuses one in 30 million random 128-bit ids, one every seven minutes at 70,000/s |
| `from_parts` replaces the date with the id's | The same refusals, and the caller's own date stays above the horizon, so an unchanged resend by another path could be paid |
| The index inside `Client` | Gives every program a directory, SQLite, Tokio and a rebuild at its first start |
| **`execute_batch` asks whether the id's time is below the horizon, and then searches the archive from that time** | Chosen. It refuses a new id only if the search fails. An ordinary call pays one clock read and a comparison per write |

The probe holds the write behind a `RequireWrite` of its own id. With a separate look-up, the record could expire before the write arrives.
`submit_operations` promises one request in order, so it cannot wait for a search. An id without a time needs the index.
