//! The history as queries see it: recent, stored and archived records behind one interface.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use heronfield_ledger::PageSource;
use heronfield_protocol::Receipt;

use super::index_file::{locate_activity, read_page_table, write_index_file};
use super::receipt::build_receipt;
use crate::StateError;
use crate::context::Context;
use crate::directory::{Directory, StateFile};
use crate::history::{ReadError, Segment, SegmentIndex, SegmentTarget, read_verified_records};

/// The page tables of archived segments that stay in memory, about 150 kB each.
const CACHED_TABLE_COUNT: usize = 64;

/// See the module documentation. Index files are written when a query first needs them.
#[derive(Debug)]
pub struct HistorySource {
    pub(super) context: Arc<Context>,
    archived_tables: RefCell<VecDeque<(u64, Arc<SegmentIndex>)>>,
    /// A failed write, which [`PageSource`] has no way to report.
    fatal_error: RefCell<Option<StateError>>,
}

impl HistorySource {
    pub fn new(context: Arc<Context>) -> Self {
        Self {
            context,
            archived_tables: RefCell::default(),
            fatal_error: RefCell::default(),
        }
    }

    /// Fails if writing an index file has failed.
    pub fn check_writes(&self) -> Result<(), StateError> {
        self.fatal_error.take().map_or(Ok(()), Err)
    }

    /// Returns the page table of segment `number`, whether it is stored or archived.
    pub(super) fn get_page_table(&self, number: u64) -> Option<Arc<SegmentIndex>> {
        (self.context.history.get_segment(number)).or_else(|| self.get_archived_table(number))
    }

    fn get_archived_table(&self, number: u64) -> Option<Arc<SegmentIndex>> {
        let mut tables = self.archived_tables.borrow_mut();
        if let Some((_, table)) = tables.iter().find(|entry| entry.0 == number) {
            return Some(Arc::clone(table));
        }
        let target = self.find_sealed_target(number)?;
        let table = Arc::new(self.read_expired_segment(number, |directory| {
            read_page_table(directory, self.context.geometry, number, target.root)
                .or_else(|| self.build_index_file(directory, target))
        })?);
        tables.truncate(CACHED_TABLE_COUNT - 1);
        tables.push_front((number, Arc::clone(&table)));
        Some(table)
    }

    /// Calls `read` with the directory of expired segment `number`. After a restart, that is the state
    /// directory until the segment has moved, which it may do during the read.
    fn read_expired_segment<T>(
        &self,
        number: u64,
        read: impl Fn(&Directory) -> Option<T>,
    ) -> Option<T> {
        let (directory, archive) = (&self.context.directory, self.context.archive.as_ref()?);
        match directory.open_file(StateFile::Segment(number)) {
            Ok(Some(_)) => read(directory).or_else(|| read(archive)),
            _ => read(archive),
        }
    }

    fn find_sealed_target(&self, number: u64) -> Option<SegmentTarget> {
        let summary = self.context.get_certified()?.summary;
        let sealed_count = self
            .context
            .geometry
            .get_segment_number(summary.record_count);
        (number < sealed_count).then(|| self.context.find_segment_target(&summary, number))?
    }

    /// Returns `None` if `directory` does not hold the segment intact.
    fn build_index_file(
        &self,
        directory: &Directory,
        target: SegmentTarget,
    ) -> Option<SegmentIndex> {
        let segment = Segment::read_file(directory, self.context.geometry, target).ok();
        let Segment { bytes, index } = segment.filter(|segment| segment.matches(target))?;
        if let Err(error) = write_index_file(directory, target.number, &index, &bytes) {
            self.fatal_error.replace(Some(error));
        }
        Some(index)
    }

    /// Returns the directory that holds segment `number`, if any does.
    fn get_directory(&self, number: u64) -> Option<&Directory> {
        match self.context.history.get_segment(number) {
            Some(_) => Some(&self.context.directory),
            None => self.context.archive.as_ref(),
        }
    }

    fn read_archived_records(&self, indexes: Range<u64>) -> Option<Bytes> {
        let geometry = self.context.geometry;
        let number = geometry.get_segment_number(indexes.start);
        let table = self.get_archived_table(number)?;
        let records = self.read_expired_segment(number, |directory| {
            read_verified_records(directory, geometry, &table, indexes.clone()).ok()
        });
        if records.is_none() {
            // The offsets in the page table may be what is damaged.
            self.discard_activity_index(number);
        }
        records
    }
}

impl PageSource for HistorySource {
    type Error = ReadError;

    fn read_records(&self, indexes: Range<u64>) -> Result<Option<Bytes>, ReadError> {
        match self.context.history.read_executed_records(indexes.clone()) {
            // A segment that expires during the read looks damaged.
            Err(error @ ReadError::Damaged(number))
                if self.context.history.get_segment(number).is_some() =>
            {
                Err(error)
            }
            Err(_) => Ok(self.read_archived_records(indexes)),
            Ok(bytes) => Ok(Some(bytes)),
        }
    }

    fn read_activity_index(&self, number: u64, byte_range: Range<usize>) -> Option<Bytes> {
        let (target, directory) = (
            self.find_sealed_target(number)?,
            self.get_directory(number)?,
        );
        let range = locate_activity(self.context.geometry, byte_range);
        let read_bytes = || {
            directory
                .read_range(StateFile::Index(number), range.clone())
                .ok()
        };
        let bytes = read_bytes().or_else(|| {
            self.build_index_file(directory, target)?;
            read_bytes()
        });
        bytes.map(Bytes::from)
    }

    fn discard_activity_index(&self, number: u64) {
        self.archived_tables
            .borrow_mut()
            .retain(|entry| entry.0 != number);
        if let Some(directory) = self.get_directory(number)
            && let Err(error) = directory.remove_file(StateFile::Index(number))
        {
            self.fatal_error.replace(Some(error.into()));
        }
    }

    fn build_receipt(&self, record_index: u64) -> Result<Option<Receipt>, ReadError> {
        build_receipt(self, record_index)
    }
}
