# Split the state crate

**Problem.** `state` executed, recovered, archived, queried and audited in 11,800 lines. Its seven stages shared one `Context` of 20 fields with 7 locks, so nothing showed who writes what.

**Choice.** `state-files` holds the formats, because the other four all need them and `state` must depend on `archive` and `query`. `admin` holds what no replica runs.
Each stage gets a context of its own; `state/src/context.rs` lists the writer of each shared value. No move changed the trace hash of 20 simulator seeds from 300.

| Option | Why not |
|---|---|
| Move `ledger/src/activity` into `query` | The executor builds a `PageJob`, which holds a pager, which reads the indexes. The job would first have to become plain data |
| Move `Downloads` below `archive` | It also fetches images and roots. The trait `ArchiveHost` is smaller |
| Let `admin` read `replica.toml` and connect to peers | The simulator would then depend on the replica's runtime |

**What went wrong.** The first `ArchiveHost::finish_download` returned a failed write before the refill had cleared its current download, so a refill stalled forever
if the archive vanished at that moment. The trace hash was equal, because those seeds never reach that path. `restore_an_archive_that_is_removed_at_each_operation_of_a_refill` found it.

**Left.** Several stages write index files and mark damaged segments in `IndexFiles`. The certified state passes between recovery and history with the history writer.
