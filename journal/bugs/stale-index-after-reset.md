# Indexes of a dropped history hid saved transfers

**Found by** independent model testers of the operator's tools and of the state. After a lossy view reset with the archive
kept, statements and feeds omitted 6,650 of 12,000 newly saved transfers and had a wrong balance, alike on all replicas.

**Cause.** The checksums of an activity index covered only its span and offset. A file of the dropped history passed them, and
its name kept the right index from being written.

**Fix.** The checksums cover the Merkle root of the span's records. No index is used before that root is known, and a file counts
as present only if its fences pass. The index stage checks every file once per load.

| Option for the files of formats 1 and 2 | Verdict |
|---|---|
| Rebuild all | Not built: every replica would read its whole history again, at the same time |
| Check the page table of every file at each look-up, with no new checksums | Not built: it adds 147 kB to each look-up for good, and a span has no page table |
| Check the page table of old segment indexes only, and merge the spans again | Chosen. The page table and the activity index come from the same records in one write |

**Cost.** A look-up in an old segment index reads and hashes its page table, 147 kB. After an upgrade, an index of a span with a pruned
segment cannot be merged again, so a page that reaches into that segment is `too_old`.
[A later fix](upgrade-discards-pruned-span-indexes.md) limits this to networks that have had a view reset.

**Tests.** `replace_indexes_of_a_dropped_history` and `replace_indexes_that_a_release_wrote_for_another_history` in
`crates/state/tests/recovery/indexes.rs`.
