# Repeated ids

## The problem

The horizon covered only the dates in records, and a duplicate or a conflict left no record. On the ledger of
release 0.1, a transfer of 5 from a balance of 1,000 was resent under a later date and answered `ok` at sequence 1.
Once the first record had expired, the same resend got sequence 68 and the balance was 990. With an amount of 6, the
final `id_conflict` became `ok`. Another payment with a used id and only another reference was answered `ok`.

No test saw this, because every generator kept the date of an id, and the model had the same rule.

## Options

Only the last was built. The others were rejected by the argument given, without a measurement.

| Option | Why not |
|---|---|
| Answer every later date with an indeterminate result | A regenerated file would never learn its outcome |
| Raise the horizon to the repeat's date when the *first* record expires | That can be a moment after the repeat, so the bank's writes in flight become `too_old` |
| A short record that points to the first one | The pointer dangles exactly when it is needed |
| Bound the repeats per id | A caller that stamps each retry with the current time would stop getting answers |
| **A record with a copy of the first write, found by id** | Chosen. The horizon rises no sooner than a new write of that date would raise it |

Four details turned out to matter:

- **Chains.** The id index is a multimap with linear probing, so n records of one id would be n entries in one probe
  sequence. A repeat takes over the entry of its predecessor. Loading takes pieces in any order, so it collapses
  repeats through a temporary map, and the plan reads the newest candidate first. The 1,000th repeat costs one read.
- **Growth.** A `CancelId` of 19 bytes can make the ledger copy a group of 900. A block records each id once, at its
  end, and the copy is charged to the read budget: at most 12.8 MB a second per bank.
- **Future dates.** The id was checked before `too_new`. Recording such a date would lock the bank out on expiry.
- **Governance.** The operators share one horizon, so a single one must not raise it. A later date needs a quorum.

## Repeats that release 0.1 answered

They left no trace, so only their date could stop them. Raising every horizon to the time of the upgrade would
refuse each unsent file dated before it. Taking the date from a UUIDv7 would refuse ids that a bank generates ahead
of use, and some random ids. Both refuse ordinary writes, so this case is left to the bank's id index.

## Saying that a write is a repeat

The SDK executes a request more than once when replies are lost, and the caller may see only the second reply. A mark
on every duplicate would then call a first payment a repeat, and split the f+1 matching replies. So an outcome is a
function of the write and the first record only, and is marked when their dates differ.

## The digest of external terms

A field in `Transfer` would break every program that builds one, and a new command would hide payments from programs
that match `Command::Transfer`. It is a field of the write instead, encoded as a prefix of the command under an unused
tag: 9 bytes with a digest, none without.

## Paging a bank's writes

A second index entry per bank would add a mention to each transfer. The existing entry now also lists rejections,
markers and repeats, and a page counts the reads of every listed record, so a bank that only receives gets short empty
pages instead of an unbounded scan. A bit in the header tells the new indexes from the old, which still serve
statements and are rebuilt only when a feed or a page of writes reaches them.

## Measurements

Instructions of `benchmark --account-count 100000 --transfer-count 409600` under callgrind:

| | Release 0.1 | Now |
|---|---|---|
| Plan and run | 799.8 M | 800.1 M |
| Replay | 548.1 M | 536.2 M |
| Activity collector | 240.8 M | 236.6 M |

Five alternating runs of 5 million transfers, on a machine with a load average near 70 on 32 cores, gave these median
times per block of 4,096. They are noisy, but duplicates were slower in four pairs of five.

| | Release 0.1 | Now |
|---|---|---|
| New transfers | 1.38, 1.59, 1.14, 1.61, 1.57 ms | 1.26, 1.54, 1.33, 1.75, 1.58 ms |
| Duplicates | 1.99, 2.13, 1.53, 1.96, 2.02 ms | 1.72, 2.21, 2.06, 2.39, 2.31 ms |

40,000 random blocks with 753,310 operations, executed by release 0.1, replayed under rules version 1 to identical
records, results and sequence numbers. The first 120 are a test.

Without the record, the history checker reported 257 violations on real processes, and 33 of 200 seeds of the
simulator failed; half of the seeds have this fault.
