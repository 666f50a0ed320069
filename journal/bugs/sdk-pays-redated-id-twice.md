# The SDK paid an expired id again under a later date

**Found by** the independent model check of the promises, after which the documents were narrowed; an independent model tester of the clients confirmed it and
found [a further case](uuid7-dated-before-id-paid-twice.md).

**How it showed.** After an id had left the retention, `Client` paid it again under a later `created_at`: any id through `submit_operations`, any but a
UUIDv7 through `execute_batch`, and a UUIDv7 if its first date or its record's time was before its own time. A look-up said `not_found`.

**Cause.** The ledger keeps one date per bank for its expired ids. Only a list of those ids can recognize one under a later date, and `Client` had none. It guessed from
the time inside a UUIDv7.

## Fix

The id index of the commands and the gateway moved into `heronfield-client`, and every submission of `Client` passes through it (`id_index/guard.rs`).

1. An id that the index knows is sent under its first `created_at`. The ledger then returns its outcome or refuses it as `too_old`. The index answers nothing itself.
2. One `RequireIndex` in front makes the ledger execute no new id unless the index covers all expired records. Otherwise nothing in the submission
   has had an effect, so it is sent again whole after an update, and keeps its order.
3. If the ledger still had the id, the write is sent once more under the caller's date, behind a `RequireWrite`, so that this date is recorded as before.

A submission that fills its request has no room for the requirement. The index then reads up to the present first, and the request expires within half of the minimum retention.

An id needs no index if it cannot have an expired record. A time inside an id does not prove that, since anybody can write any time there. `generate_unique` therefore
puts a keyed hash into the last 32 bits of its UUIDv7. An id with that hash, sent unchanged within half of the minimum retention, did not exist early enough to have expired.

| Other options (reasoned, not built) | Why not |
|---|---|
| The ledger keeps all ids for seven days | 15 billion ids at the average rate: 240 GB more of certified state |
| Search the archive from an earlier time | Helps only a UUIDv7, and only if its time is true |
| A set of ids in memory | Every start of a program would read seven days of history before its first payment |
| The index for every id | A program that only generates its ids would need 140 bytes of disk per write, and a rebuild, for nothing |

**Cost.** The SDK links SQLite and starts threads on first use. A program with ids of its own needs a writable directory [or memory](sdk-read-only-stops-paying.md), and on a network that has expired records its first calls are
`index_behind` until the index is built. Each such submission has one more operation, a search and a change of thread; a full one also waits for an update. None of this was measured.

## What remains

| Case | Why |
|---|---|
| No archive has the record, and no index read it in time | The id is then stored nowhere, so a history with that write and one with another id give every client the same information. A client can pay both or neither. It pays neither (`index_behind`) unless 2f+1 replicas declare that they discard archives, where that would refuse every id for good. There it refuses [a UUIDv7 from before the horizon](sdk-discard-pays-uuid7-twice.md) |
| After seven days and 100 million further records | The same argument, for any bounded index. Never pruning would cost a bank unbounded space. The write is still `too_old` if its date is unchanged |
| `Session`, `without_id_index` and programs that speak the protocol | They send what their caller wrote. `Session` has no I/O by definition, so it cannot hold an index; its caller can use `RequireIndex` |
| A test network with a minimum retention under a minute | The two time limits above are 30 s there, although records can expire sooner. A generated id that this process dated back is excluded separately; one that another process dated back within those 30 s is not. Without that floor, every client of such a network would need an index |

A record that wrong clocks dated in the past, and a repeat that release 0.1 answered, are now covered like any other: the index reads by position and holds the first write.

**Tests.** In `crates/cli/tests/processes/exactly_once/redated_writes.rs`, `pay_no_expired_id_of_any_kind_under_any_date` failed before.
`record_the_later_date_of_an_indexed_id_that_is_still_retained` and `pay_new_ids_and_no_indexed_one_on_a_network_without_archive` cover step 3 and discarded archives.
`pay_each_redated_id_once_while_replicas_are_killed` runs two clients under faults.
