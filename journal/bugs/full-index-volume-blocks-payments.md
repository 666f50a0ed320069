# A briefly full volume stopped a gateway until its restart

**Found by** an independent model tester of the clients.

**Showed as.** After the volume of an index of over 1 GiB was full for 30 s, every payment stayed `index_behind`.

**Cause.** The process [continued in memory](full-index-volume-stops-payments.md), reached the limit of 1 GiB there, and never returned to a directory.

**Fix.** At that limit it discards the index in memory and tries its directories again. The file is verified as after a restart.

**Cost.** Payments are still `index_behind` during the rebuild in memory, which repeats while the volume is full.

**Test.** `continue_in_the_next_directory_if_the_volume_is_full`, which fails with `DiskFull` without the return to the directories.
