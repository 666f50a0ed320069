# A shortage of descriptors ended the replica's process

**Found** once on real processes. Nothing was lost.

**Cause.** Only execution's reads treated `EMFILE` as transient. The opening of a file for a write, a directory's listing or sync, and a load all returned it as fatal.

**Fix.** The replica's file system repeats a call on a path that fails for lack of descriptors or kernel memory, for up to 60 s, so each stage sees only a slow call.
It never repeats a write or a sync, after whose failure the kernel may have dropped the data.

**Rejected.** A retry state in each stage: dozens of call sites, each in the middle of a sequence of renames and syncs.

**Cost.** A replica that is stopped during such a shortage exits only when that ends or times out.

**Test.** `keep_running_while_no_file_can_be_opened` sets the limit of a loaded replica process to 0, and restores it.
