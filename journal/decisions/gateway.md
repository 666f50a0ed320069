# Files, ISO 20022 and the HTTP gateway

## Never paying twice without keeping state

A progress file beside the input would make `submit` resumable, but it is lost with the machine and
wrong after an edit. Instead the id and `created_at` of every write are functions of the input, and
the ledger's duplicate check does the rest. That decided several smaller things:

- A time without an offset is UTC, never local time. Two machines must derive the same `created_at`.
- An id in scientific notation or with an invisible character is refused, and so is invalid UTF-8.
  Each would hash to a new id in a file that looks unchanged.
- Two rows with one id are refused even if they are identical: only one would be paid.
- A pacs.028 that finds nothing is `PDNG`, not `RJCT`. The gateway does not know which requests
  another gateway still has in flight.

The price is that a second run reads every duplicate from the history, within the bank's read budget:
at first 22 to 28 s for a million rows, during which the bank's other writes can be throttled too.

## One request at a time

Concurrent requests may be reordered, and a rejection is final, so a row that spends what an earlier
row received could fail for good. `execute_in_order` therefore first kept one request of up to 4,096
operations in flight, so a million rows cost 245 commit latencies; `decisions/bank-features.md` has what replaced it. The first
version retried throttled rows apart from their successors, which could break the order in exactly the
resumed run. It now resends from the first throttled row.

## Which account an ISO 20022 payment settles on

`DbtrAcct` and `CdtrAcct` hold customers' account numbers. Reading their digits as ledger accounts
would sooner or later pay a stranger, and a bank cannot check who owns another's account. So banks
resolve through the genesis file to settlement accounts, and a ledger account needs an explicit scheme
name. Banks admitted later could be paid only that way, until the directory moved into the ledger
(`decisions/bank-features.md`).

Input is streamed with quick-xml and matched by local name. The typed crates each lack a needed
message or hold amounts as floats, and a tree would cost many times the file's size. Of 14 public
samples, 13 parse and one names the currency `USDDSO`. One of the 13 has a total of twice its only
transaction; it is listed by `--dry-run` with a warning and refused by a real run.

## CSV

`csv::Reader` does not count empty lines and accepts an unclosed quote, which turns the rest of a file
into one reference. The reader drives `csv_core` instead. Of 113 generated variants of three fixtures
(separators, encodings, title rows, number and date formats), none was misread. The refusals name
their cell. One refused form is ordinary, scientific notation, and stays refused because a spreadsheet
drops digits when it writes it.

## Measurements

Release build, seven replicas on loopback, 4 banks and 4,000 accounts, on a 32-core Xeon that other
builds and clusters kept at a load average of 45 to 150. No run had a quiet machine.

| Case | Time |
|---|---|
| `submit`, one row | 0.12 to 0.18 s |
| `submit --dry-run`, a million rows (114 MB) | 2.2 to 2.4 s, 375 MB of memory |
| `submit`, a million rows | 4.5, 10.1 and 12.7 s |
| `submit`, pacs.008 with 100,000 transactions (66 MB) | 3.0 to 3.2 s, 2 s of it parsing |
| One HTTP batch of 10,000 | 80 to 95 ms |
| First page of a statement with both balances; a later page | 47 to 271 ms; 13 to 14 ms |
| CSV statement of 742,000 entries; camt.053 of 31,000 | 5.6 s; 0.54 s |

The parsing profiles are flat: `csv_core` has 20% and nothing else more than 9%; in XML no function
has more than 15%.

For the added latency, two copies of `examples/load.rs` run at once at 20,000 single transfers/s for
6 s, one bank through the SDK and one through the gateway over 2,048 HTTP/1.1 connections. Both see
the same stalls of the cluster. The added latency follows the idle CPU:

| Idle CPU | Runs | Added at p50 | Added at p99 |
|---|---|---|---|
| 29 to 35% | 2 | 0.1 to 0.2 ms | 0.7 and 1.9 ms |
| 12 to 26% | 4 | 0.3 to 2.0 ms | 2.8 to 4.9 ms |
| 0 to 3% | 8 | 2.7 to 12 ms | 5.6 to 41 ms |

No transfer failed in these runs. The gateway used 44 to 70 µs of CPU per transfer, so about one core.
At 50,000/s on the saturated machine it fell behind. One HTTP/2 connection was worse than the pool
(18 to 113 ms added at p99 when saturated), probably because one task handles all of its frames.

The first runs collapsed to seconds of latency. The listen backlog of 128 was the first suspect and is
now 4,096, but the collapse came back, so that gain is unproven. Fewer worker threads did not help,
and neither did replacing the generator's unbounded connections with a pool. The cause was the set-up:
the kernel's autogroup scheduler gave the replicas, the gateway and the generators one share of the
oversubscribed machine between them. With a session each (`setsid`), the collapse was gone.

## Governance

| Option | Verdict |
|---|---|
| Let any bank submit `Govern`, since the approvals carry the authority | No. Ids are unique per bank, so each bank could enact one proposal again |
| Give a bank's gateway an operator key | No. That key also signs approvals |
| **An operator runs the same gateway with `operator.toml`** | Chosen. No rule of the ledger changes, and no endpoint signs an approval |

Using each feature as a bank would found two wrong answers to bad input. A feed accepted a cursor beyond the
end of the history and then showed only heartbeats, which would hide incoming money. A statement with `from`
after `to` had status 200, with the balance at `to` as its opening balance. Both are now refused.

## A final `RJCT`

The gateway rejected a payment to an unknown member or with a future date after a look-up, and recorded nothing. The same payment
then settled if it was resent after the directory had changed, or was in flight through a gateway with an older cache. The reverse
was wrong too: a settled payment that was resent after such a change got `RJCT` with `AM05`.

| Option | Verdict |
|---|---|
| Answer `PDNG` | A mistyped BIC would never get an answer |
| Write a `Marker` under the payment's id | A look-up of that id would say `ok` |
| **A new command, `CancelId`, recorded as `cancelled`** | Chosen. The ledger orders it against any other attempt. A corrected payment now needs a new id |

The settled payment is now `PDNG`, not `ACSC`, because the gateway cannot tell a changed directory from a changed payee.

## Threads and layers

`benchmarks/gateway` with the gateway and both generators on 8 of 32 vCPUs of a Zen 5, the replicas on the others, and 20 ms round trips.
Runs lasted 4 s, and 10 s in the last row. The profile was 45% kernel, and otherwise led by the allocator.

| Set-up | Steal, cores | Added at p50, ms | Added at p99 in each run, ms |
|---|---|---|---|
| 8 threads | 2.3; 0.3 | 0.5 to 1.2 | 2.3, 1.2, 109; 2.3, 1.3 |
| 2 threads; 1 thread | 3 | 0.8; 4.1 | 2.2, 0.5; 41 |
| 8 threads, admission outside the router: 80 instead of 89 µs of CPU per transfer | 0.5 | 0.6 | 2.8, 2.6 |
| The same with 3 threads | 0.4 | 0.5 | 0.7, -65 |
| The same as the default: one thread per three cores | 0.3 | 0.6 | 23, 26, 1.6 |

In the four runs with a large difference and 3 or 8 threads, the SDK's own p99 was 96 to 162 ms, for an unknown reason. The generator's
2,048 connections cover only 102 ms at this rate, so it then queues. The goal of 2 ms is not shown to hold on 8 cores.
Moving admission also lost the `Allow` header of a 405, which only schemathesis noticed.
