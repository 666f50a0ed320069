# A busy bank's CSV files were refused on an upgraded network

**Found by.** The author of [the limit](csv-search-takes-hours.md), as its cost. Release 0.4 paid these files.

**How it showed.** Above 330 writes a second, every file with text ids was refused. At any bank, every file read the week again after one row of 0.4.

**Cause.** The search for rows of 0.4 was recorded only at its end, and only if it had found none.

**Fix.** Markers name the blocks that have such a row, in a tree with leaves of 4,096 records and 16 children per block. A search marker now says that those before it are complete, and a file reads only the marked leaves and the records after it.
A block gets its marker only once it has ended, so the marker is younger than its rows and needs no renewal, which was the objection to this design.
A search that exceeds the limit runs again without one, and records its progress 256 times. Then both comparisons start anew, since it may have taken hours.

| Rejected | Why |
|---|---|
| Ending the search at the activation of rules 5 | `submit` 0.4 still works afterwards |
| Markers for blocks without a row | Their loss is harmless, but the hint to descend into a large block expires too, and the week would be read again weekly |
| Always marking the leaves | A quiet bank with scattered rows would pay a round trip for each. They are marked only if the search has read 16,384 writes per new leaf, an estimate of that round trip |

**Cost.** One more round trip per file on an upgraded network, and up to five more after a row of 0.4. Calculated from 640,000 writes a second, not measured: the first file takes 16 minutes at 1,000 writes a second, and 6.6 h at 25,000, where it was refused after 25 s.
Rows become `too_old` if the search outlasts the retention. Above 85,000 records a second, a row of 0.4 is found only as long as the id index keeps its id.

**Open.** With under seven days of history the search reads backward, and is recorded only at its end. Files with convertible ids still have the limit, and so does a bank with a UUIDv8 transfer in over 12,000 leaves.

**A gap in the archives cannot be passed.** The gap in `pay_a_plain_id_beside_a_gap_in_the_archives_of_an_upgraded_network` follows the bank's last search. Without its records, the ledger answers `submit` the same whether or not 0.4 has paid `invoíce-2` in it,
except under ids that `submit` would have to guess. So the file is ambiguous, and refused. A gap before the last search marker stops a file only if a marked leaf is in it, or if convertible ids make it read its week.

**Checked** on four replicas: the program of 0.4 paid two rows, each before 70,000 transfers. Plain files passed, and both conversions were refused, also once the first segment was deleted. No run had over 200 million writes; the test lowers the limit to 60,000.

**Tests.** `search_the_records_after_a_row_of_release_0_4_once`, no longer an expected failure, `index_more_writes_than_the_limit_once_and_resume_after_an_interruption`, `resume_a_search_at_its_last_marker` and `keep_every_row_in_the_candidate_ranges_of_consecutive_searches`.
