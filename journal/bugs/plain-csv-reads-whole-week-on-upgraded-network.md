# Each CSV file read the bank's week on an upgraded network

**Found by** an independent model testing this version's fixes.

**How it showed.** A file with one plain id took 3 s instead of 0.2 s after 1.2 million transfers.

**Cause.** A regression of the search for rows of earlier releases, which depended only on the genesis.

**Fix.** A search that finds no such row leaves a marker, and the next one starts there. So each record is read about once.

**Test.** `search_the_records_once_for_rows_of_earlier_releases`.
