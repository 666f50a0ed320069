//! The derived index files. That of a segment is `page hashes ‖ page ends (u32) ‖ activity index`,
//! and that of a larger span is only an activity index.
//!
//! The page table spares a full scan before a verified read of an archived segment. It is checked
//! against the segment's root, and the checksums of an activity index cover the root of its span. A
//! missing, damaged or foreign file is rebuilt.
//!
//! Indexes of formats 1 and 2 do not name their history. If pruning prevents rebuilding one, it is used
//! only in a network that has had no view reset.
//!
//! An index lies in the directory of its last segment.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use heronfield_ledger::{
    IndexSource, Span, build_activity_index, has_activity_index, merge_activity_indexes,
};
use heronfield_protocol::{Digest, merkle};
use heronfield_storage::IoError;
use parking_lot::Mutex;

use crate::directory::{Directory, StateFile};
use crate::history::{Geometry, HistoryStore, Segment, SegmentIndex, SegmentTarget};

/// The index files in a state directory and its archive, shared by the index and query stages.
#[derive(Debug)]
pub struct IndexFiles {
    geometry: Geometry,
    /// Has the roots to which the indexes are bound.
    history: Arc<HistoryStore>,
    /// The state directory, then any archive. Files move only in that direction, so a search in
    /// this order misses none.
    directories: Vec<Directory>,
    /// Two writers of one index would share its temporary file.
    write_lock: Mutex<()>,
    has_missing_index: AtomicBool,
    /// The numbers of the archived segments that await their repair.
    pub damaged_segments: Mutex<BTreeSet<u64>>,
    /// A failed write or removal, which [`IndexSource`] has no way to report.
    fatal_error: Mutex<Option<IoError>>,
}

impl IndexFiles {
    /// Performs no I/O.
    pub fn new(
        geometry: Geometry,
        history: Arc<HistoryStore>,
        directory: Directory,
        archive: Option<Directory>,
    ) -> Self {
        Self {
            geometry,
            history,
            directories: [directory].into_iter().chain(archive).collect(),
            write_lock: Mutex::default(),
            has_missing_index: AtomicBool::default(),
            damaged_segments: Mutex::default(),
            fatal_error: Mutex::default(),
        }
    }

    /// Fails if writing or removing an index file has failed.
    pub fn check_writes(&self) -> Result<(), IoError> {
        self.fatal_error.lock().take().map_or(Ok(()), Err)
    }

    /// Makes the index stage search for spans without an index.
    pub fn report_missing_index(&self) {
        self.has_missing_index.store(true, Ordering::Relaxed);
    }

    /// Returns whether [`Self::report_missing_index`] was called since the last call.
    pub fn take_missing_index_flag(&self) -> bool {
        self.has_missing_index.swap(false, Ordering::Relaxed)
    }

    /// Returns the files of both directories.
    pub fn list_files(&self) -> Result<Vec<StateFile>, IoError> {
        let lists = self
            .directories
            .iter()
            .map(Directory::list_files)
            .filter(|list| {
                !list
                    .as_ref()
                    .is_err_and(|error| self.is_archive_removal(error))
            });
        Ok(lists.collect::<Result<Vec<_>, _>>()?.concat())
    }

    /// Returns the first result of `read` for a directory that has `file`.
    pub fn read_existing<T>(
        &self,
        file: StateFile,
        read: impl Fn(&Directory) -> Option<T>,
    ) -> Option<T> {
        let has_file = |directory: &&Directory| matches!(directory.open_file(file), Ok(Some(_)));
        self.directories.iter().filter(has_file).find_map(read)
    }

    /// Returns whether `span` has an index file of this history.
    pub fn has_index(&self, span: Span) -> bool {
        has_activity_index(self, span)
    }

    /// Stores the `activity` index of segment `number` with the page table of `pages`.
    pub fn write_segment_index(&self, number: u64, pages: &SegmentIndex, activity: &[u8]) {
        self.write_index(
            Span::from_segment(0, number),
            &encode_segment_index(pages, activity),
        );
    }

    /// Like [`Self::write_segment_index`] for each of `indexes`, with one sync. Their segments are in `directory`.
    pub fn write_segment_indexes(
        &self,
        directory: &Directory,
        indexes: &[(u64, &SegmentIndex, Vec<u8>)],
    ) {
        let _guard = self.write_lock.lock();
        self.store_error(directory.commit_files(indexes.iter().filter_map(
            |(number, pages, activity)| {
                let span = Span::from_segment(0, *number);
                self.prepare_write(span).then(|| {
                    directory.write_replacement(
                        StateFile::Index(span),
                        &encode_segment_index(pages, activity),
                    )
                })
            },
        )));
    }

    /// Reads a whole sealed segment. One that is found damaged is not read again until its repair.
    pub fn read_intact_segment(&self, target: SegmentTarget) -> Option<Segment> {
        if self.damaged_segments.lock().contains(&target.number) {
            return None;
        }
        self.read_existing(StateFile::Segment(target.number), |directory| {
            let segment = Segment::read_file(directory, self.geometry, target).ok()?;
            let is_intact = segment.matches_target(target);
            if !is_intact && directory.path != self.directories[0].path {
                self.damaged_segments.lock().insert(target.number);
            }
            is_intact.then_some(segment)
        })
    }

    /// Indexes a sealed segment from its file. Returns `None` if no directory holds it intact.
    pub fn build_segment_index(&self, target: SegmentTarget) -> Option<SegmentIndex> {
        let Segment { bytes, index } = self.read_intact_segment(target)?;
        let activity =
            build_activity_index(target.number, target.record_count, target.root, &bytes).ok()?;
        self.write_segment_index(target.number, &index, &activity);
        Some(index)
    }

    /// Indexes a span above level 0, and returns the size of the index. Returns `None` if a child
    /// has no intact index.
    pub fn build_span_index(&self, span: Span) -> Option<usize> {
        let contents = merge_activity_indexes(self, span)?;
        self.write_index(span, &contents);
        Some(contents.len())
    }

    fn write_index(&self, span: Span, contents: &[u8]) {
        let _guard = self.write_lock.lock();
        if self.prepare_write(span) {
            let last_segment = StateFile::Segment(span.get_segment_numbers().end - 1);
            self.read_existing(last_segment, |directory| {
                self.store_error(
                    directory
                        .replace_file(StateFile::Index(span), contents)
                        .map(drop),
                );
                Some(())
            });
        }
    }

    /// Returns whether `span` needs an index, and then removes any unusable one.
    fn prepare_write(&self, span: Span) -> bool {
        let is_needed = !self.has_index(span);
        if is_needed {
            self.remove_index(span);
        }
        is_needed
    }

    fn is_archive_removal(&self, error: &IoError) -> bool {
        self.directories
            .get(1)
            .is_some_and(|archive| archive.is_removal(error))
    }

    fn remove_index(&self, span: Span) {
        for directory in &self.directories {
            self.store_error(directory.remove_file(StateFile::Index(span)));
        }
    }

    /// An operator may remove an index or its temporary file at any time, and the archive may be unavailable.
    fn store_error(&self, result: Result<(), IoError>) {
        if let Err(error) = result
            && !error.is_not_found()
            && !self.is_archive_removal(&error)
        {
            *self.fatal_error.lock() = Some(error);
        }
    }

    /// Reads the page table of segment `number`. One that does not hash to `root` is discarded.
    pub fn read_page_table(&self, number: u64, root: Digest) -> Option<SegmentIndex> {
        let span = Span::from_segment(0, number);
        let bytes = self.read_bytes(span, 0..SegmentIndex::get_page_table_size(self.geometry))?;
        let table = SegmentIndex::decode_page_table(self.geometry, &bytes);
        let table = table.filter(|table| table.compute_root() == root);
        if table.is_none() {
            self.discard_activity_index(span);
        }
        table
    }

    /// Returns the part of `range` that the file has. An unreadable file reads as empty, and one on
    /// an unreachable file system as missing, so that it is not discarded.
    fn read_bytes(&self, span: Span, range: Range<usize>) -> Option<Bytes> {
        let open_file = |directory: &Directory| directory.open_file(StateFile::Index(span)).ok()?;
        let file = self.directories.iter().find_map(open_file)?;
        let result = file.get_length().and_then(|length| {
            let end = range.end.min(length as usize);
            self.directories[0].read_open_range(&*file, range.start.min(end)..end)
        });
        match result {
            Err(error) if error.is_unreachable() => None,
            result => Some(result.unwrap_or_default()),
        }
    }
}

fn encode_segment_index(pages: &SegmentIndex, activity: &[u8]) -> Vec<u8> {
    [&pages.encode_page_table(), activity].concat()
}

impl IndexSource for IndexFiles {
    fn read_activity_index(&self, span: Span, byte_range: Range<usize>) -> Option<Bytes> {
        let offset = match span.level {
            0 => SegmentIndex::get_page_table_size(self.geometry),
            _ => 0,
        };
        let range = offset + byte_range.start..offset + byte_range.end;
        self.read_bytes(span, range)
    }

    fn get_span_root(&self, span: Span) -> Option<Digest> {
        let Range { start, end } = span.get_segment_numbers();
        let roots = self
            .history
            .get_sealed_roots(start as usize..end as usize)?;
        Some(merkle::compute_root(&roots))
    }

    fn has_matching_page_table(&self, number: u64) -> bool {
        let root = self.get_span_root(Span::from_segment(0, number));
        root.is_some_and(|root| self.read_page_table(number, root).is_some())
    }

    fn discard_activity_index(&self, span: Span) {
        self.remove_index(span);
        self.report_missing_index();
    }
}
