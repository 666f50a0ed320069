//! Answers statements, feed pages and receipts from the whole history, and keeps their indexes.
//!
//! The query stage drives a [`QueryScheduler`], and the index stage an [`Indexer`]. The ledger defines
//! what a page holds, because execution creates its jobs.

mod indexer;
mod receipt;
mod scheduler;
mod source;

use std::sync::Arc;

use heronfield_archive::ArchiveState;
use heronfield_ledger::ActivityCollector;
use heronfield_state_files::StateStore;
use parking_lot::RwLock;

pub use self::indexer::Indexer;
pub use self::scheduler::{QueryOutput, QueryScheduler};

/// What queries read.
#[derive(Debug)]
pub struct QueryContext {
    store: Arc<StateStore>,
    archive: Arc<ArchiveState>,
    /// The activity in the newest certified records, which no index file covers yet. The [`Indexer`] writes it.
    activity_collector: RwLock<Option<ActivityCollector>>,
}

impl QueryContext {
    /// Performs no I/O.
    pub fn new(store: Arc<StateStore>, archive: Arc<ArchiveState>) -> Self {
        Self {
            store,
            archive,
            activity_collector: RwLock::default(),
        }
    }
}
