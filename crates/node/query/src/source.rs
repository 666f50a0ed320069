//! The history as queries see it: recent, stored and archived records behind one interface.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use heronfield_archive::ArchiveReader;
use heronfield_ledger::{Absence, Activity, IndexSource, PageSource, Span, Subject};
use heronfield_protocol::{DetailsRef, Digest, Receipt};
use heronfield_state_files::history::{ReadError, SegmentIndex};
use heronfield_state_files::read_pool::ReadPool;

use crate::QueryContext;
use crate::receipt::build_receipt;

/// See the module documentation. A missing index of a segment is written when a query needs it.
#[derive(Debug)]
pub struct HistorySource {
    pub context: Arc<QueryContext>,
    archive: ArchiveReader,
    read_pool: ReadPool,
}

impl HistorySource {
    pub fn new(context: Arc<QueryContext>, is_parallel: bool) -> Self {
        Self {
            archive: ArchiveReader::new(Arc::clone(&context.store)),
            read_pool: ReadPool::new("query_read", is_parallel),
            context,
        }
    }

    /// Returns the page table of segment `number`, whether it is stored or archived.
    pub fn get_page_table(&self, number: u64) -> Option<Arc<SegmentIndex>> {
        self.context
            .store
            .history
            .get_segment(number)
            .or_else(|| self.archive.get_page_table(number))
    }
}

impl IndexSource for HistorySource {
    fn read_activity_index(&self, span: Span, byte_range: Range<usize>) -> Option<Bytes> {
        self.context
            .store
            .index_files
            .read_activity_index(span, byte_range)
    }

    fn get_span_root(&self, span: Span) -> Option<Digest> {
        self.context.store.index_files.get_span_root(span)
    }

    fn has_matching_page_table(&self, number: u64) -> bool {
        self.context
            .store
            .index_files
            .has_matching_page_table(number)
    }

    /// Only a view reset replaces certified records, so before the first one an index is of this
    /// history. It is not used if the archive's listing shows that the span can be merged again, and
    /// no merge reads it.
    fn can_use_rootless_index(&self, span: Span) -> bool {
        let (context, numbers) = (&self.context, span.get_segment_numbers());
        let is_before_first_reset = context.store.get_certified().is_some_and(|state| {
            let sealed_count = context
                .store
                .geometry
                .get_segment_number(state.summary.record_count);
            state.get_reset_number() == 0 && numbers.end <= sealed_count
        });
        is_before_first_reset
            && (context.archive.get_status().is_none()
                || context.archive.has_unobtainable_segment(&numbers))
    }

    fn discard_activity_index(&self, span: Span) {
        self.archive.discard_index(span);
    }
}

impl PageSource for HistorySource {
    type Error = ReadError;

    fn read_records(&self, indexes: Range<u64>) -> Result<Option<Bytes>, ReadError> {
        match self
            .context
            .store
            .history
            .read_executed_records(indexes.clone())
        {
            // A segment that expires during the read looks damaged.
            Err(error @ (ReadError::Damaged(number) | ReadError::Unavailable(number)))
                if self.context.store.history.get_segment(number).is_some() =>
            {
                Err(error)
            }
            Err(_) => Ok(self.archive.read_records(indexes)),
            Ok(bytes) => Ok(Some(bytes)),
        }
    }

    fn classify_absence(&self, record_index: u64) -> Absence {
        let number = self.context.store.geometry.get_segment_number(record_index);
        self.context.archive.classify_absence(number)
    }

    fn find_collected_activity(&self, number: u64, subject: Subject) -> Option<(Activity, u64)> {
        let collector = self.context.activity_collector.read();
        let collector = collector.as_ref()?;
        (collector.get_segment_number() == number)
            .then(|| (collector.find_activity(subject), collector.get_end_index()))
    }

    fn build_activity_index(&self, number: u64) {
        if let Some(target) = self.context.store.find_sealed_target(number) {
            self.context.store.index_files.build_segment_index(target);
        }
    }

    fn build_receipt(&self, record_index: u64) -> Result<Option<Receipt>, ReadError> {
        build_receipt(self, record_index)
    }

    fn read_details(&self, references: &[(u64, DetailsRef)]) -> Vec<Option<Vec<u8>>> {
        self.context.store.details.read_details(references)
    }

    fn map_all<T: Sync, R: Send>(&self, items: &[T], function: impl Fn(&T) -> R + Sync) -> Vec<R> {
        self.read_pool.map_all(items, function)
    }
}
