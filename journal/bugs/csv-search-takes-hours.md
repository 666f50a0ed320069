# The search of a busy bank's writes takes hours, and an outage restarted it

**Found by.** A tester, on real processes. The search reads 640,000 writes a second, which would be 6.6 h for a week at 25,000 a second. A pause of two of four replicas for 12 s ended it.

**Cause.** One failed page ended the read. And a search is recorded only if it has found no row of 0.4, so after such a row every file reads its week.

**Fix.** The read repeats a page for as long as it has run before, so a short read still fails at its timeout.
A search is refused if it would have over 200 million writes. No query counts a bank's writes, so the first 16 million are extrapolated.

**Cost.** A bank with over 330 writes a second needs UUIDs or `--new-payments` wherever its week must be read. A refused search is not recorded, so on an upgraded network that is every file with text ids.

**Open.** The repeated read. A marker for each block of records that has such a row would confine it to those blocks. A repeat does not renew a marker, so one could leave the id index before the marker of the search does,
which would pay a row twice. This was not built; a [later fix](busy-bank-csv-refused-on-upgraded-network.md) marks only complete blocks.

**Tests.** `stop_a_search_whose_estimate_exceeds_the_limit` and `continue_a_long_search_after_an_outage`; the expected failure `search_the_records_after_a_row_of_release_0_4_once`.
