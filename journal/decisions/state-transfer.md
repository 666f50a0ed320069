# State transfer

Unless marked *quiet*, figures come from a 32-core machine that other jobs kept at a load average of 40 to
130.

## Problem

A replica must reach a certified state from any disk while the target moves, with two lying or stalling
peers, and without letting a receiver pin a server's files. Separate paths for restart, repair, catch-up and
refill would each need their own crash argument, and the rare ones would be the untested ones.

## One procedure

A restart is a transfer that happens to find everything locally. The builder walks from a certificate down
to pages, keeps what matches and fetches the rest. The tables and the index of a running replica are one
more local source, checked against the target's segment roots before they are trusted.

| Question | Options | Chosen, and why |
|---|---|---|
| Verifying records | A proof per chunk; hash lists, top down | **Hash lists** (0.6% of the data). A proof needs a server that knows the target's tree, and says nothing about local data. With lists, a request names content that any peer at any checkpoint can serve |
| Unit of a request | A fixed subtree; a run of pages | **Runs of pages**, with partial answers. Records reach 8 kB, so no fixed count fits the frame limit |
| Unit of progress on disk | A chunk, in place; a segment, by rename | **A segment**. A crash loses at most the window, and needs no progress file |
| Retargeting | Always the newest; on a stall; when peers lack a piece | **When more than f peers lack a piece.** Always would chase the open segment for ever. A stall timer discards progress on a slow link. With fewer than f+1 refusals, liars could force it |
| Keeping data for a receiver | Leases; nothing | **Nothing but a 2 s delay** before any removal. The receiver starts at the oldest segment and outruns the retention |
| Storing the target | At the start; at the end | **At the end.** History only grows, so the old stored state stays loadable throughout, which matters when all replicas restart |

All replicas can be damaged at once. Each verifies in order and serves what it has, so the one with the
earliest hole is repaired by the others, and then the next. A test does this with seven.

## Speed

Refill of an empty disk from six idle peers, and a cold load with direct reads:

| Version | Refill | Cold load |
|---|---|---|
| First: 64 pages per request, one thread indexes a segment, fetched segments hashed twice | 4 GB in 29 to 32 s | 4 GB in 8.6 to 12.0 s |
| 128 pages, four index pieces per segment, hashed once | 3 GB in 7.9 to 12.5 s | 3 GB in 3.1 to 4.0 s |
| Answers verified in parallel; faster indexing in the ledger | 6 GB in 9.9 to 13.8 s | 6 GB in 4.4 to 6.2 s |
| Reused buffers | not measured | 6 GB in 2.9 s |

The machine's load differed between rows, so they do not isolate each change. A trace of the second version
did: half of each 80 ms step was hashing answers on the stage's own thread. On the quiet machine the third
version refilled 6.3 GB at 535 MB/s under 70,000 transfers/s.

Requests are sent only when a step returns, so a step that both sends and works would delay them by its own
disk time. Steps therefore alternate.

### A long gap

Applying is serial, 320 to 380 ns per record, so 42 million records would take 13 to 16 s by that alone. The
first design applied them all, on the assumption that tables in memory are always worth keeping. Now, if the
target's newest image is more than four records per account ahead, it is fetched and only the records after
it are applied. The id index is kept either way.

| Case | Gap | Start to ready |
|---|---|---|
| Four replicas, 70,000/s, loaded machine | 43 to 46 million | 13.7, 15.6, 16.8 s |
| Seven replicas, 70,000/s, one liar, quiet | 42.3 million | 10.9 s (3.0 verifying, 7.1 transferring) |

Fetching ran at about 6.5 million records/s from three peers, and then applying the 13 million after the
image took 5 s. Fetching those segments first, to overlap the two, was not tried.

In the quiet run the other replicas' p99 rose from 76 to 219 ms, which misses the target. All replicas
shared one machine and one disk, and the loader then used every core at normal priority. It also read
and wrote whole segments in single calls, up to 260 MB in the device's queue ahead of a WAL sync. Calls are
now 1 MiB, and a catch-up is limited to 350 MB/s. The figures above predate both changes. After
them, four replicas on the loaded machine took 11.9 s from start to ready for 43 million records; the effect
on p99 was not isolated.

## Bugs that the tests or a rereading found

- A replica that diverged and fell behind before any certificate exposed it was rebuilt correctly, but raised
  no alarm when the difference showed in a sealed root.
- A process killed while sealing a segment left it padded with zeros. A later transfer reused the file, and
  the archive would have held it with the padding.
- After a restart, an expired segment was for 2 s neither loaded nor archived, so a statement got a false
  `too_old`. Queries now look in the state directory too.
- A diverged execution could write an image under the name of a correct one, leaving two entries for one file.

## Left as it is

- A damaged page that *execution* reads causes a full reload, although only one segment needs repair.
- The scrubber skips the open segment and `segment-roots`. Both are verified at the next start.

## One bulk transfer in flight

A plot of 240 s with three restarts had a p99 of about 60 ms except during the three seconds in which each
restarted replica verified its state, when even the median was 105 ms. I had blamed CPU and lowered the
priority of the verifying threads, which did not remove it. The cause was the shared disk: a dozen 1 MiB
reads were queued, and each of the three WAL syncs of a transfer waited behind them. With one such
transfer in flight per process, an 8 s run around a cold restart of 3 GB has a p99 of 72 ms, and verifying
takes 3.5 s.

By itself, that change took the p99 of the whole 240 s from 107 ms (one run) to 64 and 66 ms (two runs).
