# An unreadable last sector of the newest details file ended the replica at every start

Found by an independent model testing release 0.4.

**How it showed.** The replay of the WAL failed with `Input/output error` at each start.

**Cause.** A write of a part of a sector reads the rest, and every failed write was final.

**Fix.** After a media error in a write, the file is replaced by a copy of its readable sectors. If one was unreadable, the write is repeated and the segment is refilled. Any other failure is still final.

**Cost.** The history stage waits for that one copy.

**Tests.** `write_and_refill_the_open_details_file_despite_an_unreadable_last_sector`.
