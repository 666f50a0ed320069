//! Compares the details of one segment with its certified records, and writes those that were missing.

use std::ops::Range;

use heronfield_archive::ArchiveReader;
use heronfield_state_files::StateStore;
use heronfield_state_files::details::{DetailsFile, DetailsSpan};
use heronfield_state_files::directory::StateFile;
use heronfield_state_files::history::ReadError;
use heronfield_state_files::verdicts::DetailsVerdict;
use heronfield_storage::IoError;

use super::fetcher::Fetcher;
use crate::context::RecoveryContext;

/// The records of one step.
const STEP_RECORD_COUNT: u64 = 1024;

/// Returns whether segment `number` has left the state and the state directory.
pub fn is_expired(store: &StateStore, number: u64) -> bool {
    number < store.get_first_stored_segment() && store.history.get_segment(number).is_none()
}

pub struct SegmentCheck {
    pub number: u64,
    unread_indexes: Range<u64>,
    /// Whether the details belong in the archive, as of the start of the check.
    is_expired: bool,
    pub has_gap: bool,
    /// Whether the segment in the state directory needs a repair.
    pub has_damaged_records: bool,
    lacks_records: bool,
    pub is_refilled: bool,
    /// The offset after the last details of the records that were read.
    length: u64,
}

impl SegmentCheck {
    pub fn new(store: &StateStore, number: u64) -> Self {
        let record_count = store
            .get_certified()
            .map_or(0, |state| state.summary.record_count);
        store.verdicts.lock().begin_check(number);
        let start_index = number * store.geometry.get_segment_size();
        Self {
            number,
            unread_indexes: start_index
                ..record_count.min(start_index + store.geometry.get_segment_size()),
            is_expired: is_expired(store, number),
            has_gap: false,
            has_damaged_records: false,
            lacks_records: false,
            is_refilled: false,
            length: 0,
        }
    }

    pub fn has_unread_records(&self) -> bool {
        !self.unread_indexes.is_empty()
    }

    /// Returns the file in which the details belong, and the other one in which they may be.
    fn get_files<'a>(
        &self,
        context: &'a RecoveryContext,
    ) -> (DetailsFile<'a>, Option<DetailsFile<'a>>) {
        let mut files = context.store.details.list_files(self.number);
        match (
            files.next().expect("there is a state directory"),
            files.next(),
        ) {
            (state_file, Some(archive_file)) if self.is_expired => (archive_file, Some(state_file)),
            files => files,
        }
    }

    /// Verifies the details of the next records, and gives `fetcher` those that no local file has.
    /// Returns the number of bytes that this reads or fetches.
    pub fn verify_next_records(
        &mut self,
        context: &RecoveryContext,
        archive: &ArchiveReader,
        fetcher: &mut Fetcher,
    ) -> Result<usize, IoError> {
        let start = self.unread_indexes.start;
        self.unread_indexes.start = self.unread_indexes.end.min(start + STEP_RECORD_COUNT);
        let indexes = start..self.unread_indexes.start;
        let records = context.store.history.read_records(indexes.clone());
        let is_damaged = matches!(
            records,
            Err(ReadError::Damaged(_) | ReadError::Unavailable(_))
        );
        let Some(records) = records.ok().or_else(|| archive.read_records(indexes)) else {
            self.has_damaged_records = is_damaged;
            (self.lacks_records, self.unread_indexes) = (true, 0..0);
            return Ok(0);
        };
        let (mut byte_count, (file, other_file)) = (records.len(), self.get_files(context));
        for mut span in DetailsSpan::list_spans(&records) {
            let range = span.get_byte_range();
            byte_count += (range.end - range.start) as usize;
            self.length = range.end;
            match file.read_range(range) {
                // Another write to these sectors may be unreadable too.
                Err(error) if error.is_damage() => {
                    let _lock = (!self.is_expired).then(|| context.store.details.lock_writes());
                    let integrity = file.replace_with_copy(file)?;
                    context
                        .store
                        .details
                        .record_integrity(self.number, integrity);
                    file.take_intact_details(&mut span, |_| Ok(()))?;
                }
                bytes => drop(span.take_intact_runs(&bytes?)),
            }
            if let Some(other_file) = other_file {
                // An unavailable archive holds nothing for a retained segment.
                let result = other_file
                    .take_intact_details(&mut span, |runs| self.write_runs(context, runs));
                match self.is_expired {
                    true => result?,
                    false => drop(context.archive.tolerate_removal(result)?),
                }
            }
            if span.is_empty() {
                continue;
            }
            // A full volume would stop the replica.
            let directory = file.directory;
            match directory.file_system.get_free_space(&directory.path)?
                > context.config.low_disk_bytes / 2
            {
                true => fetcher.add_span(self.number, span),
                false => self.has_gap = true,
            }
        }
        Ok(byte_count)
    }

    pub fn write_fetched_runs(
        &mut self,
        context: &RecoveryContext,
        runs: &[(u64, &[u8])],
    ) -> Result<(), IoError> {
        self.is_refilled |= !runs.is_empty();
        self.write_runs(context, runs)
    }

    fn write_runs(&self, context: &RecoveryContext, runs: &[(u64, &[u8])]) -> Result<(), IoError> {
        // The archive may hang, and the history stage must not wait for it.
        let _lock = (!self.is_expired).then(|| context.store.details.lock_writes());
        let integrity = self.get_files(context).0.write_runs(runs)?;
        context
            .store
            .details
            .record_integrity(self.number, integrity);
        Ok(())
    }

    /// Returns whether the records were read, from the directory in which the details still belong.
    fn is_conclusive(&self, store: &StateStore, needs_sync: bool) -> bool {
        // If the segment has expired meanwhile, its details may be in both files.
        !self.lacks_records && (!needs_sync || self.is_expired == is_expired(store, self.number))
    }
}

/// Returns the verdict of each of `checks`. First it makes the files of unverified segments durable, which a killed
/// process may not have done.
pub fn finish_checks(
    context: &RecoveryContext,
    checks: &[SegmentCheck],
) -> Result<Vec<DetailsVerdict>, IoError> {
    let store = &context.store;
    let (mut verdicts, mut merged_numbers) = (Vec::new(), Vec::new());
    // Those in the state directory, and those in the archive.
    let mut unsynced_files = [Vec::new(), Vec::new()];
    for check in checks {
        let needs_sync = store.verdicts.lock().is_unverified(check.number);
        if !check.is_conclusive(store, needs_sync) {
            verdicts.push(DetailsVerdict::Unknown);
            continue;
        }
        let (file, other_file) = check.get_files(context);
        let is_archived = check.is_expired && other_file.is_some();
        let name = StateFile::Details(check.number);
        let is_merged = is_archived && matches!(store.directory.open_file(name), Ok(Some(_)));
        if needs_sync || is_merged {
            unsynced_files[usize::from(is_archived)].push(file);
            merged_numbers.extend(is_archived.then_some(check.number));
        }
        verdicts.push(match check.has_gap {
            true => DetailsVerdict::Incomplete,
            false => DetailsVerdict::Complete {
                length: check.length,
            },
        });
    }
    for files in unsynced_files {
        if let Some(&DetailsFile { directory, .. }) = files.first() {
            directory.commit_files(files.into_iter().filter_map(DetailsFile::open_for_sync))?;
            directory.sync_entries()?;
        }
    }
    for number in merged_numbers {
        store.directory.remove_file(StateFile::Details(number))?;
    }
    Ok(verdicts)
}
