# The write-ahead log

## Problem

Every vote waits for one WAL append, and three are on the path of a transfer. At start the WAL must
also answer a question that most logs never ask: is the invalid data at the end a torn write, which
is harmless, or did synced data disappear, which means that the replica may have signed something it
no longer knows about? Calling a loss a torn tail risks a double signature. Calling a torn tail a
loss fences a healthy replica, and seven of those after one power cut stop the cluster.

## Options

| Question | Options | Choice and reason |
|---|---|---|
| Framing | One header and checksum per record; a header in every 4 KiB sector | Every sector. To classify damage, recovery must look past it for later records. With per-record headers it would parse payload bytes, which banks choose, so it would need a secret salt. With per-sector headers payload is never parsed. Cost: 48 of 4,096 bytes |
| Packing | Continue in the last sector; start a new sector | A new sector. Rewriting the last one exposes synced votes to a torn write, and direct I/O needs whole sectors anyway |
| Recycling | Rename the oldest file and update a manifest; keep a pool of files whose sectors name their own position | The pool. A rename and a manifest update are three more syncs on the thread that releases votes. In the pool, truncation is one number in the next append |
| A missing newest segment | Infer it from file names; list the files in a manifest | A manifest with the file count. Names alone cannot show that the newest file is gone. It changes only when the pool grows |
| Growth | Fill the new file with zeros; leave it sparse | Sparse. Filling 32 MiB takes about 30 ms, and a sparse file costs about 45 µs per append during its first use only |
| Large appends | Size segments for the largest append; let appends span files | Spanning. It costs a second sync once per segment, and lets tests use 16 KiB segments |

Only the chosen option of each row was built; the alternatives were rejected by the reasoning shown.

The pool never shrinks. Its size is the peak of the retained size, which ordering bounds.

## Measurements

One writer on the shared 32-core machine (virtio disk, ext4 without a journal, load average 5 to 10),
`O_DIRECT` write and `fdatasync`, ranges over three runs:

| Append | File | p50 | p99 | Maximum |
|---|---|---|---|---|
| 2,000 B | prewritten or recycled | 58 to 62 µs | 136 to 137 µs | 0.3 ms |
| 2,000 B | sparse | 98 to 106 µs | 202 to 242 µs | 8.1 ms |
| 20,000 B | prewritten or recycled | 75 to 78 µs | 156 to 171 µs | 5.2 ms |
| 20,000 B | sparse | 120 to 132 µs | 251 to 266 µs | 6.5 ms |
| 1 MiB | prewritten or recycled | 870 to 965 µs | 1.3 to 1.6 ms | 1.8 ms |

Opening reads every file once and the retained appends a second time: 54 to 66 ms for a nearly empty
pool of 64 MiB, and 155 to 186 ms for a full one. These syncs are faster than a physical disk's.

## Direct I/O against the page cache

The commit "Add switches for inline bodies, digests only and buffered WAL writes" overwrites the same
files through the page cache before `fdatasync`; a later commit removed it. Seven replicas on one disk, 32 vCPUs of a
Xeon, 1,800 banks, 500,000 accounts, no delay, three alternating runs of 4 to 5 s:

| Load | Write | p50 ms | p99 ms |
|---|---|---|---|
| `month-end` 70,000/s | **Direct** | 2.0, 2.3, 2.3 | 4.7, 5.8, 5.9 |
| | Page cache | 2.1, 2.4, 2.3 | 4.8, 5.6, 6.0 |
| `bulk` 1,000,000/s | **Direct** | 3.3, 4.4, 4.8 | 8.7, 10.0, 11.4 |
| | Page cache | 3.6, 5.0, 5.5 | 8.8, 10.9, 17.7 |

Small appends tie. For large ones direct I/O is 9 to 15% faster at the median in each pair, probably by the
copy that it saves. It also keeps data that is never read again out of the page cache, and leaves no page
that looks clean after a failed write-back. It stays.

## Wrong guesses

- **"Erasing the valid sectors of a torn tail is enough."** The test with 100 consecutive crashes per
  seed failed on its first run: recovery returned an append that an earlier recovery had dropped. A
  partly written sector has a wrong checksum, so the first version left it alone. A later torn write
  to that sector then supplied exactly the missing bytes. That is likely, not a checksum collision:
  most of a sector is zero padding. Recovery now erases every sector that is neither valid nor zero.
  The same test then passed 5,000 seeds.
- **"Create an empty WAL, then append the fact that the record was lost."** A crash between the two
  steps leaves a WAL that looks like a new replica's. `Wal::create` takes the first append and writes
  the manifest last.
- **"A file can be reused as soon as it is truncated."** If the append that records the truncation
  also overwrites the file and is torn, the previous append still refers to the overwritten data, and
  recovery reports a false loss. A file is free only after that append is synced.
- **"Syncing what was read makes it durable."** After a failed write-back Linux marks the pages clean.
  The next process would read them from the cache and sync without error. A failed sync therefore
  evicts the file's cache, and the WAL reads with `O_DIRECT`. No test injects this on a real kernel.

## Limits

Damage to the newest append is indistinguishable from a torn write, and so is the zeroing of any
suffix of the log. The start-up handshake covers both.
