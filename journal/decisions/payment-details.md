# Payment details beside the history

**Problem.** A customer's payment needs about 340 bytes of names, accounts and text, and up to 8 KiB. In the record they would shorten the 60 GB of history to a fifth, and every operator would read them.

## Storage

| Option | Verdict |
|---|---|
| Send details from bank to bank | Rejected. A payment would settle while its details are lost, and 1,800 banks would need to reach each other |
| A framed file per segment, with an index | Rejected. A replica that fetches records has gaps, so its file would differ from its peers' |
| The record has hash, offset and length; the file has no structure | Chosen. The file is the same everywhere, a gap is a hole, a repeated write is harmless, and each part is verified by its record. It costs a one-row table for the next offset |

Details are synced before the checkpoint is signed, so the WAL is truncated only behind them. Refilling has its own stage and does not delay readiness, as with the archive: no outcome depends on the bytes.
They live as long as their segment. A separate limit of seven days would add a second kind of pruning, and leave statements without their parties.

## Encryption

| Option | Verdict |
|---|---|
| HPKE per payment, to both banks | Rejected. Four curve operations per payment, and a second encapsulation in each |
| One HPKE context per receiver for up to 15 s, which exports a ChaCha20-Poly1305 key | Chosen. 93 bytes of overhead and no curve operation per payment. Each payment has the encapsulated key, so it opens alone |

The sender's copy of the key is masked with its own secret, so it reads what it sent. The associated data binds sender, id, accounts and amount, so details cannot be moved to another write.
The first key derives from the signing key: two gateways of a bank that start at once then publish the same key, and a genesis file can list it without a further step.

## Offers

The SDK always sends `OfferPayment`, and the ledger applies the receiver's mode. Reading the mode first would race with its change.
An answer is the receiver's write plus an end record under the payer's id, so both banks find one final state by one key, and the record serves as the proof.

The simulator found that an offer with a passed deadline was recorded as `offered` and expired at once, while an automatic receiver settled it. It is now `payment_expired` in every mode.

## Returns

| Option | Verdict |
|---|---|
| A table of returned payments | Rejected. It grows with every return, and duplicates the id index |
| One derived id, with rejections not recorded | Tried and dropped. A resend of a rejected write could then apply later, against P8 |
| Attempt n has a derived id, and follows only a rejected attempt n − 1 | Chosen. Rejections are final, so at most one attempt settles |

The ledger does not read the original, which may be in the archive. A bank that lies about it only pays away its own money.

## Measurements

At cbb9ac04, on 32 vCPUs (EPYC) that hold seven replicas and the load, with round trips of 20 ms.

| Case | Result | Command in `benchmarks/` |
|---|---|---|
| Plain transfers, against b19ae10b, before payments and other changes | p50 47.6, 46.5, 46.9 ms against 46.9, 46.7, 46.3; p99 59, 58, 77 against 56, 76, 61 | `measure month-end:70000:8` |
| Two replicas killed; with details against without, twice | p99 114 against 87 ms (1.30, with 6.8 and 2.6 cores of steal); 74 against 90 ms (0.83, with 0.8). The goal is 1.25. This load does not read the details back | `measure down:5 down:6 month-end:70000:12 payments:70000:12` |
| 25,000 encrypted offers a second, leader killed | All 500,000 readable and with one end; `held` 0 after 20.08 s; p99 88 ms; no file has the IBAN | `payments 25000 20 32` |
| 70,000 a second, the goal | **Failed.** A query stayed `throttled`, and the load ended without a report, so nothing was checked. The run averaged 23 busy cores. An untested explanation is that the load retries every batch of details at once, which keeps the read budget empty | `payments 70000 60 32` |

**70,000 a second, again.** By reading, a details query that one replica answers late is repeated at all seven, so 128 of them per bank make each other late, and the load threw away a batch's results after any error.
A client now has 12 in flight, and the load keeps what it has read. `payments 70000 14 32` then passed on a busy host, with a p99 of 586 ms. The earlier build had not ended after 75 s, but on a host twice as busy. The 60 s were not run again.

**The 60 s then failed on a quiet machine**, with `no matching replies within 10s` after 136 s. `payments 15000 8 32` reproduced it on an overloaded one, where a third of the CPU time went to the threads that read pages.
The query stage has a lower priority, so it is the first to fall behind, and five things kept it there:

| Cause | Change |
|---|---|
| A read that had waited for one of the 12 permits was sent just before its timeout. It freed the permit and left its job, so the limit bounded nothing | It waits for at most half of its time. Against mocks, 295 of 300 such reads were sent before |
| After 0.5 s, all replicas were asked, which multiplied the work of busy ones by seven | A second one is asked first, and all after 1.5 s |
| The file was opened once per payment | Once per 64 |
| The load started a read every 25 ms however many were late, which no consumer of a feed does | It has 8 in flight, and pages accumulate meanwhile. It still reads and answers every payment |
| A replica answered in the order of arrival, so only abandoned queries | The newest query for details goes first |

The first four together did not end the failure on the overloaded machine, and their separate gains were not measured. With the fifth, the same run read all 120,000 details and ended after 74 s, although its replicas were debug builds.
It also showed that the checker rejected a repeated send that reports the offer's end, as the SDK now does. It accepts that if both feeds have the same end.

## Not done

Details of an open segment whose records are damaged cannot be verified or refilled until it is sealed and repaired. The simulator found that the details stage kept such damage to itself; it now raises `state_damaged`.

The export of details is tested with a directory, not with S3.
