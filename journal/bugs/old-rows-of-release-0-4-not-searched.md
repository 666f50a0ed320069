# A converted row of 0.4 was paid again after 16.8 million records

**Found** by reading. At 70,000 records per second that is four minutes. On real processes, 0.4 paid `Poznań-1` and `Kraków-1`, and other banks 16,967,000 transfers.
Then the earlier code paid `Poznan-1`, and the fixed code refused `Krakow-1` in 0.2 s.

**Cause.** The search for rows of 0.4 was bounded by the ledger's records, although the replicas index them by bank, so that it costs only the bank's own.

**Fix.** The bound is gone. A search is recorded at five step sizes, so the next file finds it in one request at any distance, and repeats at most a third more. It is now recorded on a pruned history too.

**Cost.** On an upgraded network, a file with plain text ids reads the bank's writes since its last one, of at most seven days. That is slow at a bank with thousands of writes per second, which needs UUIDs.
Ending the search after a clean week would avoid that, and miss a machine that still runs 0.4.

**Test.** An independent check found that the first test no longer required an unbounded first search, so `search_an_hour_at_70000_records_per_second_for_rows_of_release_0_4` is back, beside
`continue_a_search_for_rows_of_release_0_4_after_a_week_at_70000_records_per_second` and `search_the_records_once_for_rows_of_earlier_releases`.
