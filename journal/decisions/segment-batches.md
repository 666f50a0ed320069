# Segments share their syncs and round trips

**Problem.** Four known issues had one cause: each segment took a sync or a round trip of its own, in series. That held in the history stage, in a load, in the expiry, and in the refills of the archive and of the details.
With small segments, slow syncs or distant peers, a replica could never catch up.

## Options

| Option | Verdict |
|---|---|
| A minimum segment size | It hides the cause, and a genesis file cannot change |
| `syncfs` | One call, but it waits for every dirty page of the volume, and reports other files' errors. Not built |
| Several segments per file | A new format, which a rollback to 0.4 could not read. Not built |
| **Overlap the syncs of up to 64 files** (`FileSystem::sync_files`) | The file system merges their journal commits and flushes. No format or message changes |

A batch has at most 64 segments, and at most the records of one segment of the default size. So at that size a batch is one segment, as before.
Every step keeps its order: write, sync, rename, sync the directory, publish. Only a checkpoint makes a batch's files necessary, and it follows all of their syncs.

**The simulated disk** counts the overlapped syncs of one call as one wait. Each file's sync remains a crash point, and their order varies. That model is an assumption about the device:
one that is limited by its operations per second gains less.

## What each change gained

| Change | Effect |
|---|---|
| The history stage syncs sealed segments, and their details, together | `resume_within_5_s_after_a_view_reset_with_hundreds_of_uncertified_segments` passes |
| The archive's refill and the details stage work on batches | `refill_the_details_of_hundreds_of_archived_segments_within_40_s` passes. The two were not tried apart |
| A load syncs a step's segments together, and so the partitions of the id index. A step grows with the number that the last one finished | `refill_a_disk_that_syncs_more_slowly_than_segments_are_sealed` passes: a transfer of 550 segments takes about 2 s with syncs of up to 200 ms |
| Beyond 32 downloads, a segment that fits into one answer is requested whole, and verified by its root | One request and round trip instead of three and two. `outrun_500_segments_a_second_at_380_ms` passes; with only the changes above, its first transfer still ended after 11.5 s |

Whole requests were [rejected before](../bugs/transfer-slower-than-small-segments.md), because the tests would then take only a path that no real network does. The first 32 downloads still take the ordinary one.

Real processes: four replicas, segments of 4 records, 400 transfers/s, and one replica with an empty disk and a delay on every sync. One run each, on a loaded machine.

| Case | Data on | Ready before | Ready now |
|---|---|---|---|
| 100 ms per sync | Memory | 24.5 s, when the load had ended | 10.9 s beside that run, and 7.0 s alone |
| 200 ms, `payments` | Memory | Not within 45 s | 23.4 s |
| 100 ms | A disk that others saturated, at different times | 22.5 s | 36.0 s, with a seven times higher median latency |
| 200 ms, `payments` | The same disk, at the same time | 40.7 s, and the checker reported two violations | 38.2 s |

## Failures and wrong guesses

- Steps of 384 segments from the start broke three tests, and still failed the slow disk's.
- Archive batches of 64 from the start sent a lying peer 12 requests before the first verdict. A batch now starts at one segment, and doubles.
- Expiring 512 files per step blocked the recovery stage on a slow archive. A step now copies at most 8 files; only hard links come in larger batches.
- Whole requests first bypassed the refill's rate limit.
- `keep_fetched_segments_across_a_crash` failed while the simulated disk drew one more random number. A load syncs its directory only at its end, so that test depends on which entries its power loss keeps. A lost entry costs a fetch.

## What remains

A load reaches 12 to 25 segments per sync on real processes, not 64, probably because the first answer of a window starts a sync of its own.
An archive on another volume takes 8 segments per two syncs, and the index stage syncs each activity index by itself. Neither delays readiness.
