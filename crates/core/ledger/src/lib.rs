//! Accounts, operations, history records and the root of the tables.
//!
//! This crate is deterministic and performs no I/O. The [`Executor`] turns a committed block into
//! records and replies. Only applying a record changes the [`Tables`], so the records are
//! also their redo log. The [`HistoryIndex`] is derived from the retained records.

mod activity;
mod executor;
mod hash_seed;
mod history_index;
pub mod parallel;
mod reply_address;
mod tables;
mod tag_table;

pub use activity::{
    Absence, Activity, ActivityCollector, FeedBlock, IndexSource, PageError, PageJob, PageSource,
    Span, Subject, Subscriptions, build_activity_index, has_activity_index, merge_activity_indexes,
};
pub use executor::{
    BlockOutput, DetailsRun, ExecutionError, Executor, HistoryReader, MAX_RECENT_BYTES,
    RequestContent,
};
pub use hash_seed::HashSeed;
pub use history_index::{CoverageError, HistoryIndex};
pub use reply_address::LedgerReply;
pub use tables::rows::AccountRow;
pub use tables::{
    ApplyError, ChunkSlot, CurrencyTotals, ImageError, ImageImporter, ImageManifest,
    MAX_CHUNK_HEIGHT, Mirror, OpeningAccount, OpeningError, RowChanges, Snapshot, Tables,
};
