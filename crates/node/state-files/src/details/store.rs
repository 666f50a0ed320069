//! The details of a running replica: those that wait for the history stage, and the files.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use heronfield_ledger::DetailsRun;
use heronfield_protocol::DetailsRef;
use heronfield_storage::IoError;
use parking_lot::{Mutex, MutexGuard};

use super::file::share_details;
use super::{DetailsFile, Integrity};
use crate::directory::{Directory, StateFile};
use crate::history::Geometry;
use crate::verdicts::SegmentVerdicts;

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
    verdicts: Arc<Mutex<SegmentVerdicts>>,
    /// This process has written the details of the records before this index, or has queued their verification.
    checked_end_index: AtomicU64,
    /// The size of the details that this process has executed.
    executed_bytes: AtomicU64,
    /// Whether expired details accumulate in the state directory. The details stage sets it.
    pub is_expiry_lagging: AtomicBool,
}

impl DetailsStore {
    /// Performs no I/O.
    pub fn new(
        geometry: Geometry,
        directory: Directory,
        archive: Option<Directory>,
        verdicts: Arc<Mutex<SegmentVerdicts>>,
    ) -> Self {
        Self {
            geometry,
            directory,
            archive,
            unwritten: Mutex::default(),
            write_lock: Mutex::default(),
            verdicts,
            checked_end_index: AtomicU64::default(),
            executed_bytes: AtomicU64::default(),
            is_expiry_lagging: AtomicBool::default(),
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
        self.verdicts
            .lock()
            .set_details_numbers(list_segments(details_indexes.start));
        let checked_end_index = self.checked_end_index.swap(record_count, Ordering::SeqCst);
        list_segments(checked_end_index.max(details_indexes.start))
    }

    /// Makes the next generation verify all details, because its history may differ.
    pub fn forget_coverage(&self) {
        self.record_match(0);
    }

    /// Notes that the first `record_count` records, whose details are synced, have matched a certificate.
    pub fn record_match(&self, record_count: u64) {
        self.checked_end_index.store(record_count, Ordering::SeqCst);
    }

    /// Returns the size of the details that this process has executed.
    pub fn get_executed_bytes(&self) -> u64 {
        self.executed_bytes.load(Ordering::Relaxed)
    }

    /// Has segment `number` checked again, if an operation on its file has not preserved its `integrity`.
    pub fn record_integrity(&self, number: u64, integrity: Integrity) {
        if integrity == Integrity::SectorsLost {
            self.verdicts.lock().report_loss(number);
        }
    }

    /// Moves the details of the expired segments `numbers`, at most one batch, to the archive, or discards them. Returns how
    /// many it has moved. For the others the archive has a file too, with which a check will merge them.
    pub fn expire_details(&self, numbers: &[u64]) -> Result<usize, IoError> {
        let results = match &self.archive {
            Some(archive) => share_details(&self.directory, numbers, archive)?,
            None => vec![Some(Integrity::Preserved); numbers.len()],
        };
        for (&number, &result) in numbers.iter().zip(&results) {
            match result {
                Some(integrity) => {
                    self.directory.remove_file(StateFile::Details(number))?;
                    self.record_integrity(number, integrity)
                }
                None => self.verdicts.lock().request_check(number..number + 1),
            }
        }
        Ok(results.iter().flatten().count())
    }

    /// Keeps the details of an executed block until they are written. Returns whether they are the first
    /// of the history.
    pub fn push_runs(&self, runs: Vec<DetailsRun>) -> bool {
        let Some((first, last)) = runs.first().zip(runs.last()) else {
            return false;
        };
        let [start, end] = [first, last].map(|run| self.get_number(run));
        let byte_count = runs.iter().map(|run| run.bytes.len() as u64).sum();
        self.executed_bytes.fetch_add(byte_count, Ordering::Relaxed);
        self.unwritten.lock().extend(runs.into_iter().map(Arc::new));
        let mut verdicts = self.verdicts.lock();
        let numbers = verdicts.get_details_numbers();
        let is_first = numbers.is_empty();
        if numbers.end != end + 1 {
            // The segments since the last details have none.
            verdicts.drop_details(numbers.end..start);
            verdicts.set_details_numbers(if is_first { start } else { numbers.start }..end + 1);
        }
        is_first
    }

    fn get_number(&self, run: &DetailsRun) -> u64 {
        self.geometry.get_segment_number(run.first_record_index)
    }

    /// Makes the details of the first `record_count` records durable. They must end with a block.
    pub fn sync_details(&self, record_count: u64) -> Result<(), IoError> {
        let is_due = |run: &&Arc<DetailsRun>| run.first_record_index < record_count;
        let runs = Vec::from_iter(self.unwritten.lock().iter().take_while(is_due).cloned());
        if runs.is_empty() {
            return Ok(());
        }
        let mut synced_number = self.write_lock.lock();
        let (mut files, mut has_new_entries) = (Vec::new(), false);
        for runs in runs.chunk_by(|first, second| self.get_number(first) == self.get_number(second))
        {
            let file = DetailsFile {
                directory: &self.directory,
                number: self.get_number(&runs[0]),
            };
            let has_hole = file.get_length()? < runs[0].offset;
            let integrity = file.write_runs(&Vec::from_iter(
                runs.iter().map(|run| (run.offset, &run.bytes[..])),
            ))?;
            if has_hole || integrity == Integrity::SectorsLost {
                self.verdicts.lock().report_loss(file.number);
                // The file may be a new one.
                *synced_number = None;
            }
            let last_run = &runs[runs.len() - 1];
            let length = last_run.offset + last_run.bytes.len() as u64;
            self.verdicts.lock().set_details_length(file.number, length);
            has_new_entries |= synced_number.replace(file.number) != Some(file.number);
            files.push(file);
        }
        let files = files.into_iter().filter_map(DetailsFile::open_for_sync);
        self.directory.commit_files(files)?;
        if has_new_entries {
            self.directory.sync_entries()?;
        }
        drop(synced_number);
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

    /// Returns the verified details of each executed record index. A failure has its segment checked.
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
            self.verdicts.lock().request_check(number..number + 1);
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
}
