//! Rebuilds the activity indexes of the spans with pruned segments, by which a feed or a statement skips those.
//!
//! The replica merges such an index from those of its segments, which pruning removes. So only the store can
//! supply one that was lost with a disk, or whose span was pruned before it was complete.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use bytes::Bytes;
use heronfield_ledger::{IndexSource, Span, build_activity_index, merge_activity_indexes};
use heronfield_protocol::{Digest, merkle};
use heronfield_state_files::directory::{Directory, StateFile};
use heronfield_storage::OsFileSystem;

use super::{Export, ExportOptions, MAX_VERIFICATION_TIME, update_inventory};
use crate::StoredState;
use crate::archive::{StartProgress, read_intact_segment, write_verified_object};

impl Export<'_> {
    /// Writes each missing index that the replica cannot build into the archive. With `options.is_repeated`,
    /// it leaves the rest to the next pass after [`MAX_VERIFICATION_TIME`].
    pub(super) fn restore_span_indexes(
        &self,
        options: &ExportOptions,
        start_progress: StartProgress,
    ) -> Result<()> {
        let archive = Directory::new(Arc::new(OsFileSystem), &self.archive.0)
            .with_reserved_bytes(options.low_disk_bytes);
        let spans = self.list_unindexed_spans(&archive)?;
        if spans.is_empty() {
            return Ok(());
        }
        let progress = start_progress("Indexing pruned segments", spans.len() as u64);
        let started_at = Instant::now();
        for span in progress.wrap_iter(spans.into_iter()) {
            archive.check_free_space(1)?;
            match self.restore_span_index(&archive, span) {
                Err(error) if self.store.is_responding() => {
                    tracing::warn!(?span, "cannot index pruned segments: {error:#}")
                }
                result => result?,
            }
            if options.is_repeated && started_at.elapsed() >= MAX_VERIFICATION_TIME {
                break;
            }
        }
        Ok(())
    }

    /// Returns the expired spans whose index file is missing because of pruning: children first, then the newest.
    fn list_unindexed_spans(&self, archive: &Directory) -> Result<Vec<Span>> {
        let expired_count = self.state.count_expired_segments();
        let pruned = update_inventory(self.files, expired_count)?.find_pruned_segments();
        if pruned.is_empty() {
            return Ok(Vec::new());
        }
        // An index is added to the archive before it leaves the state directory.
        let state_directory = Directory::new(Arc::new(OsFileSystem), &self.files.get_state_path());
        let mut files = BTreeSet::from_iter(state_directory.list_files()?);
        let archive_files = BTreeSet::from_iter(archive.list_files()?);
        files.extend(&archive_files);
        let failed_numbers = &self.summary.failed_segments;
        let has_copy = |number| {
            failed_numbers.binary_search(&number).is_err()
                && (pruned.contains(&number)
                    || self.versions.contains_key(&number)
                    || archive_files.contains(&StateFile::Segment(number)))
        };
        let mut spans = Vec::new();
        for level in 1..=Span::MAX_LEVEL {
            let span_count = Span::from_segment(level, expired_count).number;
            spans.extend((0..span_count).map(|number| Span { level, number }));
        }
        spans.retain(|&span| {
            let mut numbers = span.get_segment_numbers();
            !files.contains(&StateFile::Index(span))
                && match span.level {
                    1 => pruned.overlaps(&numbers) && numbers.all(has_copy),
                    // The replica writes an index only beside its last segment.
                    _ => pruned.contains(&(numbers.end - 1)),
                }
        });
        spans.sort_unstable_by_key(|span| (span.level, Reverse(span.number)));
        Ok(spans)
    }

    /// Writes nothing for a `span` above level 1 that has a child without a usable index.
    fn restore_span_index(&self, archive: &Directory, span: Span) -> Result<()> {
        let mut children = ChildIndexes {
            state: &self.state,
            archive,
            segment_indexes: BTreeMap::new(),
        };
        if span.level == 1 {
            for number in span.get_segment_numbers() {
                let index = self.build_segment_index(number)?;
                children.segment_indexes.insert(number, index);
            }
        }
        let Some(contents) = merge_activity_indexes(&children, span) else {
            return Ok(());
        };
        archive.check_free_space(contents.len() as u64)?;
        write_verified_object(&self.archive, &StateFile::Index(span).get_name(), &contents)
    }

    /// Returns the activity index of the verified records of segment `number`.
    fn build_segment_index(&self, number: u64) -> Result<Bytes> {
        let records = match read_intact_segment(&self.state, &self.archive, number)? {
            None => read_intact_segment(&self.state, self.store, number)?,
            records => records,
        };
        let (records, root) = records
            .zip(self.state.get_sealed_root(number))
            .with_context(|| format!("segment {number} is missing or damaged in the store"))?;
        let record_count = self.files.genesis.parameters.segment_record_count;
        Ok(build_activity_index(number, record_count, root, &records)?.into())
    }
}

/// The input of one merge: the indexes of segments in memory, and those of larger spans in `archive`.
struct ChildIndexes<'a> {
    state: &'a StoredState,
    archive: &'a Directory,
    segment_indexes: BTreeMap<u64, Bytes>,
}

impl IndexSource for ChildIndexes<'_> {
    fn read_activity_index(&self, span: Span, byte_range: Range<usize>) -> Option<Bytes> {
        let clip_range = |length: usize| byte_range.start.min(length)..byte_range.end.min(length);
        if span.level == 0 {
            let index = self.segment_indexes.get(&span.number)?;
            return Some(index.slice(clip_range(index.len())));
        }
        let file = self.archive.open_file(StateFile::Index(span)).ok()??;
        let range = clip_range(file.get_length().ok()? as usize);
        self.archive.read_open_range(&*file, range).ok()
    }

    fn get_span_root(&self, span: Span) -> Option<Digest> {
        let numbers = span.get_segment_numbers();
        let roots: Option<Vec<_>> = numbers
            .map(|number| self.state.get_sealed_root(number))
            .collect();
        Some(merkle::compute_root(&roots?))
    }

    /// The replica removes a damaged index when it reads that, and the next export rebuilds it.
    fn discard_activity_index(&self, _span: Span) {}
}
