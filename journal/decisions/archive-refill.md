# Keeping the archive complete

## Problem

Nothing refilled an archive. With version 0.1.0, `--retention 1MB` and 122 archived segments, emptying the seven data
directories in turn left 0 segments on each replica, and a statement got `too_old`. The same script now ends with 122 on
each, although it waits only for `ready`.

## How to fetch

| Option | Verdict |
|---|---|
| Run the code of `archive fetch --peers` on a thread | Not built. It blocks on sockets, so the simulator could not run it, and it cannot combine pages of damaged copies |
| A new stage | Not built. It needs its own routing of responses, for work that arrives once per 0.7 s |
| Add archived segments to `Repair` | Not built. One unobtainable segment would block every repair of the state |
| A second `Downloads` in the recovery stage | Chosen. Verification, scoring of peers, pacing and I/O permits exist already |

The fetcher calls a piece unavailable once f+1 peers lack it, which is wrong when one holder suffices. "All peers have
refused" never becomes true while one is down. With only a timeout, years of pruned segments would be requested for ever. So
peers report their ranges, and take turns in selecting a segment. A false claim costs 4 s, and the peer then has no turn for 20 s.

## What counts as pruned

A single boundary does not work: a lost segment below it would either be hidden or block pruning until the disk is full. So
the export records a set of ranges before it deletes. A replaced disk loses that list. Marking every gap that the store has
would then suppress the refill altogether, so the export counts gaps at the mean segment size and marks only those beyond
`--prune-above`. It trusts the store's listing for them: reading 70 TB back would hold up the export for days.

Version 0.1.0 kept no list, and a missing prefix looks the same after pruning and after a replaced disk. Treating it as pruned
hides a loss, and treating it as a gap undoes the pruning. But that version's pruning left the index of each span of 16
behind. With three archives pruned by its binary and one emptied, the upgrade gave 0, 0, 0 and 122 segments. Fewer than 16
pruned segments leave no such trace, and come back until the next export.

## Cost

Release build, seven replicas on one disk, `month-end` at 10,000 transfers/s for 12 s, alternating. One replica refilled about 650 MB
in 20 to 21 s, which is the configured 32 MB/s.

| Run | p99 without a refill | p99 during a refill |
|---|---|---|
| 1 | 84 ms | 81 ms |
| 2 | 70 ms | 58 ms |
| 3 | 64 ms | 31 ms |
| 4 | 67 ms | 28 ms |

The load average was above 80 on 32 cores, from other work. These runs cannot show a cost of a few milliseconds.

## `too_old` in the SDK

With four of seven archives pruned, a statement failed 3 times of 3, because `too_old` reached f+1 first. My first attempt to
reproduce this failed: a running replica answers from its history cache, so it needs a restart. `too_old` now counts towards
no quorum, and ends a query only when too few replicas remain. If three or four lack the records and the others are
silent, returning `too_old` at the timeout would end feeds during an outage, so that is a separate error, which callers retry.

## The only copy

With `data/archive` linked to the store, version 0.1.0 pruned 37 of 37 copies. Canonical paths miss bind mounts, and inode
numbers miss network file systems and object servers. So the export compares inode numbers with every directory that the data
directory reaches, and also checks that a new file in the archive does not appear in the store. Renaming each file before
verifying its copy would cover more cases at once, but a crash would leave the only copy under another name.

## Read errors

An unreadable WAL file could be proven unused if the log ends inside a readable one. That proof fails after a second fault,
such as a zeroed last sector, and saves only one view change. So any unreadable WAL file is a lost voting record, as a missing one is.

## Losses that stayed silent

A review found two. An export succeeded although its store had lost a pruned segment or was an empty mount point. It now fails.
Turning such segments into gaps was rejected: a store that is briefly unmounted would start a refill of everything pruned.
And a dangling link counted as a stored segment, because the scrubber took "not found" for pruning. A segment that is not
found but is still in the next listing is now a gap.
