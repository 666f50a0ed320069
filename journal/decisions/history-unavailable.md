# `history_unavailable` beside `too_old`

**Problem.** A replica answered `too_old` for every expired record that it could not read and did not expect from a peer. That ends a feed. It did so for 20 s while the only holder
was excluded, for an unmounted archive, and for pruned segments under an index of an old format, in which the feed may have had no entry.

| Option | Verdict |
|---|---|
| Count an excluded peer's offers as expected | Fixes one case, and lets a Byzantine peer make queries wait forever |
| Never answer `too_old` to a query | A feed at a cursor that all operators have pruned would retry forever |
| `too_old` only for records removed on purpose | Chosen |

The client reports `too_old` only if 2f+1 replicas say so. If 2f+1 lack the records for any reason, it reports `history_unavailable`, at once if f+1 of them sent that.
A statement's error names the earliest served start in both cases, because a gap can be permanent.

**Inferred pruning.** Format 1 kept no list of pruned segments, and formats 2 and 3 inferred one from index files, which an incomplete copy imitates. The inference is deleted.
Distrusting every old list would make each upgraded operator read terabytes back from its store. An export of format 3 fails for each listed segment that its store lacks,
so an old list counts if `export-stores` shows that one has run.
