//! Verified reads of expired segments, for queries and for peers.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use heronfield_ledger::{IndexSource, Span};
use heronfield_state_files::StateStore;
use heronfield_state_files::directory::StateFile;
use heronfield_state_files::history::{SegmentIndex, read_verified_records};
use parking_lot::Mutex;

/// The page tables that stay in memory, about 150 kB each.
const CACHED_TABLE_COUNT: usize = 64;

/// Reads the archive. After a restart, an expired segment is in the state directory until it has moved.
#[derive(Debug)]
pub struct ArchiveReader {
    store: Arc<StateStore>,
    page_tables: Mutex<VecDeque<(u64, Arc<SegmentIndex>)>>,
}

impl ArchiveReader {
    /// Performs no I/O.
    pub fn new(store: Arc<StateStore>) -> Self {
        Self {
            store,
            page_tables: Mutex::default(),
        }
    }

    /// Returns the page table of segment `number`, and indexes the segment if that is necessary.
    pub fn get_page_table(&self, number: u64) -> Option<Arc<SegmentIndex>> {
        if let Some((_, table)) = self
            .page_tables
            .lock()
            .iter()
            .find(|entry| entry.0 == number)
        {
            return Some(Arc::clone(table));
        }
        let (target, files) = (
            self.store.find_sealed_target(number)?,
            &self.store.index_files,
        );
        let table = files.read_page_table(number, target.root);
        let table = Arc::new(table.or_else(|| files.build_segment_index(target))?);
        let mut tables = self.page_tables.lock();
        tables.truncate(CACHED_TABLE_COUNT - 1);
        tables.push_front((number, Arc::clone(&table)));
        Some(table)
    }

    /// Returns the records at `indexes`, which must lie in one segment, if their pages are intact.
    pub fn read_records(&self, indexes: Range<u64>) -> Option<Bytes> {
        let (geometry, files) = (self.store.geometry, &self.store.index_files);
        let number = geometry.get_segment_number(indexes.start);
        let read_pages = || {
            let table = self.get_page_table(number)?;
            files.read_existing(StateFile::Segment(number), |directory| {
                read_verified_records(directory, geometry, &table, indexes.clone()).ok()
            })
        };
        read_pages().or_else(|| {
            // If the segment is intact, the offsets in its page table are damaged.
            files.read_intact_segment(self.store.find_sealed_target(number)?)?;
            self.discard_index(Span::from_segment(0, number));
            read_pages()
        })
    }

    /// Removes the index of `span` from the disk and from memory.
    pub fn discard_index(&self, span: Span) {
        self.page_tables
            .lock()
            .retain(|entry| Span::from_segment(0, entry.0) != span);
        self.store.index_files.discard_activity_index(span);
    }
}
