//! Writes the state directory that a new cluster starts from.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use heronfield_ledger::{ExecutionError, Executor, HashSeed, HistoryIndex, RequestContent, Tables};
use heronfield_protocol::{ClusterId, Digest, ImageRef, Parameters, StateSummary, Timestamp};
use heronfield_storage::{FileSystem, IoError};

use crate::certified::{CheckpointWriter, ClaimedState};
use crate::directory::{Directory, StateFile};
use crate::history::{Geometry, HistoryStore, HistoryWriter, ReadError};
use crate::image::{ImageWriter, NewImage};

/// Prefilled history is written in pieces of about this size.
const WRITE_BYTES: u64 = 8 << 20;

/// Why an opening state cannot be written.
#[derive(Debug, thiserror::Error)]
pub enum OpeningWriteError {
    /// A write failed.
    #[error(transparent)]
    Io(#[from] IoError),
    /// A prefill block cannot be executed.
    #[error(transparent)]
    Execution(#[from] ExecutionError<ReadError>),
}

/// A finished opening state.
pub struct OpeningState {
    /// The `state_root` of the genesis file.
    pub state_root: Digest,
    /// The tables after any prefill.
    pub tables: Tables,
}

/// Writes an opening state, optionally with history from executing requests.
pub struct OpeningWriter {
    geometry: Geometry,
    directory: Directory,
    history: Arc<HistoryStore>,
    writer: HistoryWriter,
    executor: Executor,
    history_bytes: u64,
    written_bytes: u64,
    first_segment: u64,
}

impl OpeningWriter {
    /// Starts in the directory `path`, which is created, from [`Tables::build_opening`].
    pub fn new(
        file_system: Arc<dyn FileSystem>,
        path: &Path,
        parameters: &Parameters,
        tables: Tables,
    ) -> Result<Self, OpeningWriteError> {
        let geometry = Geometry::new(parameters);
        let directory = Directory::new(file_system, path);
        directory.prepare()?;
        let history = Arc::new(HistoryStore::new(geometry, directory.clone()));
        let store = Arc::clone(&history);
        // The ids are the caller's own, so the index needs no secret.
        let index = HistoryIndex::new(parameters, HashSeed([0; 16]), 0..0);
        let executor = Executor::new(tables, index, *parameters, ClusterId::default());
        Ok(Self {
            geometry,
            writer: HistoryWriter::open(geometry, directory.clone(), store, Vec::new(), &[], 0)?,
            directory,
            history,
            executor: executor.expect("opening tables have no history"),
            history_bytes: 0,
            written_bytes: 0,
            first_segment: 0,
        })
    }

    /// Executes unsigned `requests` as one block and returns their encoded outcomes.
    ///
    /// Timestamps must increase, and must be earlier than that of the genesis file. Segments that
    /// expire meanwhile are deleted.
    pub fn execute_requests(
        &mut self,
        timestamp: Timestamp,
        requests: &[RequestContent<'_>],
    ) -> Result<Vec<Bytes>, OpeningWriteError> {
        let output = (self.executor).execute_requests(timestamp, requests, &*self.history)?;
        self.writer.append_records(&output.records)?;
        self.history_bytes += output.records.len() as u64;
        (self.history).push_recent(output.first_record_index, output.records.into());
        if self.history_bytes - self.written_bytes >= WRITE_BYTES {
            self.write_history()?;
        }
        Ok(output.replies)
    }

    /// Returns the size of all records so far.
    pub fn get_history_bytes(&self) -> u64 {
        self.history_bytes
    }

    fn write_history(&mut self) -> Result<(), IoError> {
        self.writer.sync_records()?;
        self.written_bytes = self.history_bytes;
        self.history.trim_recent(self.writer.get_record_count(), 0);
        let first_retained_index = self.executor.get_tables().get_first_retained_index();
        while self.first_segment < self.geometry.get_segment_number(first_retained_index) {
            (self.directory).remove_file(StateFile::Segment(self.first_segment))?;
            self.first_segment += 1;
        }
        Ok(())
    }

    /// Writes the base image and the checkpoint file, and syncs everything.
    pub fn finish(mut self) -> Result<OpeningState, OpeningWriteError> {
        self.write_history()?;
        let (mut tables, _) = self.executor.into_parts();
        let mut summary = summarize_tables(&mut tables);
        self.writer.fill_summary(&mut summary);
        let image = NewImage::take(&mut tables, self.geometry);
        ImageWriter::start(&self.directory, image)?.finish(&self.directory)?;
        let state = ClaimedState {
            certificate: None,
            summary,
        };
        let get_roots = |start| self.history.get_sealed_roots_from(start);
        CheckpointWriter::default().write_state(&self.directory, &state, get_roots)?;
        Ok(OpeningState {
            state_root: summary.compute_root(),
            tables,
        })
    }
}

/// Returns the root of the opening state that has `tables` and no history.
pub fn compute_opening_root(tables: &mut Tables) -> Digest {
    summarize_tables(tables).compute_root()
}

fn summarize_tables(tables: &mut Tables) -> StateSummary {
    let image = ImageRef {
        record_count: tables.get_record_count(),
        tables_root: tables.compute_root(),
    };
    StateSummary {
        tables_root: image.tables_root,
        first_retained_index: tables.get_first_retained_index(),
        images: [image; 2],
        ..StateSummary::default()
    }
}

/// Fills the state directory `destination` with hard links to the files of `source`.
///
/// No replica may be running on `source`. Afterwards replicas can run on both independently.
pub fn share_state_directory(
    file_system: &Arc<dyn FileSystem>,
    source: &Path,
    destination: &Path,
) -> Result<(), IoError> {
    let source = Directory::new(Arc::clone(file_system), source);
    let destination = Directory::new(Arc::clone(file_system), destination);
    destination.prepare()?;
    for file in source.list_files()? {
        source.share_file(file, &destination, file)?;
    }
    destination.sync()
}
