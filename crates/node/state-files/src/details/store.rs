//! The details of a running replica: those that wait for the history stage, and the files.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use heronfield_ledger::DetailsRun;
use heronfield_protocol::DetailsRef;
use heronfield_storage::IoError;
use parking_lot::{Mutex, MutexGuard};

use super::DetailsFile;
use crate::directory::Directory;
use crate::history::Geometry;

/// Execution adds details, the history stage writes them, and any stage may read them.
#[derive(Debug)]
pub struct DetailsStore {
    geometry: Geometry,
    directory: Directory,
    archive: Option<Directory>,
    /// Executed and not yet written, oldest first.
    unwritten: Mutex<VecDeque<Arc<DetailsRun>>>,
    /// Held during a write to the state directory. It is the last segment whose file has a durable entry.
    write_lock: Mutex<Option<u64>>,
    coverage: Mutex<Coverage>,
}

#[derive(Debug, Default)]
struct Coverage {
    /// The segments from the first with details to the last.
    segment_numbers: Range<u64>,
    /// This process has written the details of the records before this index, or has queued their verification.
    checked_end_index: u64,
    /// The segments in which a read has failed.
    suspect_numbers: BTreeSet<u64>,
}

impl DetailsStore {
    /// Performs no I/O.
    pub fn new(geometry: Geometry, directory: Directory, archive: Option<Directory>) -> Self {
        Self {
            geometry,
            directory,
            archive,
            unwritten: Mutex::default(),
            write_lock: Mutex::default(),
            coverage: Mutex::default(),
        }
    }

    /// Starts over with a loaded state of `record_count` records, whose details are at `details_indexes`.
    /// Returns the segments whose details this process has neither written nor asked to verify.
    pub fn start_generation(&self, record_count: u64, details_indexes: Range<u64>) -> Range<u64> {
        self.unwritten.lock().clear();
        let list_segments = |start_index: u64| match start_index < details_indexes.end {
            true => {
                self.geometry.get_segment_number(start_index)
                    ..self.geometry.get_segment_number(details_indexes.end - 1) + 1
            }
            false => 0..0,
        };
        let mut coverage = self.coverage.lock();
        coverage.segment_numbers = list_segments(details_indexes.start);
        let checked_end_index = std::mem::replace(&mut coverage.checked_end_index, record_count);
        list_segments(checked_end_index.max(details_indexes.start))
    }

    /// Makes the next generation verify all details, because its history may differ.
    pub fn forget_coverage(&self) {
        self.coverage.lock().checked_end_index = 0;
    }

    /// Notes that the first `record_count` records, whose details are synced, have matched a certificate.
    pub fn record_match(&self, record_count: u64) {
        self.coverage.lock().checked_end_index = record_count;
    }

    /// Returns the segments from the first with details to the last.
    pub fn get_segment_numbers(&self) -> Range<u64> {
        self.coverage.lock().segment_numbers.clone()
    }

    /// Keeps the details of an executed block until they are written. Returns whether they are the first
    /// of the history.
    pub fn push_runs(&self, runs: Vec<DetailsRun>) -> bool {
        let Some((first, last)) = runs.first().zip(runs.last()) else {
            return false;
        };
        let [start, end] = [first, last].map(|run| self.get_number(run));
        self.unwritten.lock().extend(runs.into_iter().map(Arc::new));
        let numbers = &mut self.coverage.lock().segment_numbers;
        let is_first = numbers.is_empty();
        *numbers = if is_first { start } else { numbers.start }..end + 1;
        is_first
    }

    fn get_number(&self, run: &DetailsRun) -> u64 {
        self.geometry.get_segment_number(run.first_record_index)
    }

    /// Makes the details of the first `record_count` records durable. They must end with a block.
    pub fn sync_details(&self, record_count: u64) -> Result<(), IoError> {
        let is_due = |run: &&Arc<DetailsRun>| run.first_record_index < record_count;
        let runs = Vec::from_iter(self.unwritten.lock().iter().take_while(is_due).cloned());
        for runs in runs.chunk_by(|first, second| self.get_number(first) == self.get_number(second))
        {
            let file = DetailsFile {
                directory: &self.directory,
                number: self.get_number(&runs[0]),
            };
            let mut synced_number = self.write_lock.lock();
            file.write_runs(&Vec::from_iter(
                runs.iter().map(|run| (run.offset, &run.bytes[..])),
            ))?;
            file.sync_file()?;
            if synced_number.replace(file.number) != Some(file.number) {
                self.directory.sync_entries()?;
            }
        }
        self.unwritten.lock().drain(..runs.len());
        Ok(())
    }

    /// Excludes [`Self::sync_details`] while another stage writes to the state directory.
    pub fn lock_writes(&self) -> MutexGuard<'_, Option<u64>> {
        self.write_lock.lock()
    }

    /// Returns the files in which the details of segment `number` may be: in the state directory, and
    /// then in the archive. A file is added to the second before it leaves the first.
    pub fn list_files(&self, number: u64) -> impl Iterator<Item = DetailsFile<'_>> {
        let directories = [&self.directory].into_iter().chain(&self.archive);
        directories.map(move |directory| DetailsFile { directory, number })
    }

    /// Returns the verified details of each executed record index. A failure makes its segment suspect.
    pub fn read_details(&self, references: &[(u64, DetailsRef)]) -> Vec<Option<Vec<u8>>> {
        let get_number = |entry: &(u64, _)| self.geometry.get_segment_number(entry.0);
        references
            .chunk_by(|first, second| get_number(first) == get_number(second))
            .flat_map(|chunk| self.read_segment_details(get_number(&chunk[0]), chunk))
            .collect()
    }

    /// Details leave the memory only for a file, so the files are opened after the memory is read.
    fn read_segment_details(
        &self,
        number: u64,
        references: &[(u64, DetailsRef)],
    ) -> Vec<Option<Vec<u8>>> {
        let mut results = Vec::from_iter(references.iter().map(|(record_index, reference)| {
            self.read_unwritten(*record_index, &reference.get_byte_range())
                .filter(|bytes| reference.verify_bytes(bytes))
        }));
        for file in self.list_files(number) {
            if results.contains(&None) {
                file.read_missing_details(
                    references.iter().map(|entry| &entry.1).zip(&mut results),
                );
            }
        }
        if results.contains(&None) {
            self.coverage.lock().suspect_numbers.insert(number);
        }
        results
    }

    fn read_unwritten(&self, record_index: u64, range: &Range<u64>) -> Option<Vec<u8>> {
        let runs = self.unwritten.lock();
        let run = &runs[runs
            .partition_point(|run| run.first_record_index <= record_index)
            .checked_sub(1)?];
        let start = range.start.checked_sub(run.offset)?;
        Some(
            run.bytes
                .get(start as usize..(range.end - run.offset) as usize)?
                .to_vec(),
        )
    }

    /// Returns the segments in which a read has failed since the last call.
    pub fn take_suspect_segments(&self) -> BTreeSet<u64> {
        std::mem::take(&mut self.coverage.lock().suspect_numbers)
    }
}
