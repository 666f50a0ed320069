//! Writes the state directory that a new cluster starts from.

mod ids;
mod indexes;
mod prefill;

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use heronfield_ledger::{
    ExecutionError, Executor, HashSeed, HistoryIndex, RequestContent, Span, Tables,
};
use heronfield_protocol::block::MAX_BLOCK_OPERATIONS;
use heronfield_protocol::{ClusterId, Digest, ImageRef, Parameters, StateSummary, Timestamp};
use heronfield_state_files::certified::{CheckpointWriter, ClaimedState};
use heronfield_state_files::directory::{Directory, StateFile};
use heronfield_state_files::history::{Geometry, HistoryStore, HistoryWriter, ReadError};
use heronfield_state_files::ids::BuildError;
use heronfield_state_files::image::{MAX_MANIFEST_BYTES, NewImage};
use heronfield_storage::{FileSystem, IoError};

use self::ids::OpeningIds;
use self::indexes::OpeningIndexer;
pub use self::prefill::TRANSFER_INTERVAL_US as PREFILL_INTERVAL_US;
use self::prefill::{GeneratedBlock, TRANSFER_INTERVAL_US, TransferGenerator};

/// The transfers that a prefill writes at once.
const BATCH_TRANSFER_COUNT: u64 = 16 * MAX_BLOCK_OPERATIONS as u64;
/// Above the size of a prefilled record: the estimate until one is measured.
const MAX_RECORD_SIZE: f64 = 128.0;
/// Leaves a microsecond for each block that follows too low an estimate of the transfer count.
const MIN_AGE_US: u64 = 10_000;
/// Slightly below the size of a prefilled record.
const TYPICAL_RECORD_BYTES: u64 = 80;

/// Why an opening state cannot be written.
#[derive(Debug, thiserror::Error)]
pub enum OpeningWriteError {
    /// A write failed.
    #[error(transparent)]
    Io(#[from] IoError),
    /// History was requested without an account to make it with.
    #[error("cannot prefill history: the opening state has no account")]
    NoAccount,
    /// The chunks of an image shrink with the segments, and no replica could read the list of so many.
    #[error(
        "segment_record_count {segment_record_count} is too small for a base image of {account_count} accounts; raise it, or the retention"
    )]
    #[expect(missing_docs, reason = "the message names the fields")]
    SmallSegments {
        segment_record_count: u64,
        account_count: u64,
    },
    /// An expired segment of a prefill cannot be added to the id index.
    #[error(transparent)]
    IdIndex(#[from] BuildError),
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

/// Writes an opening state, optionally with history from executing transfers.
pub struct OpeningWriter {
    parameters: Parameters,
    geometry: Geometry,
    directory: Directory,
    history: Arc<HistoryStore>,
    writer: HistoryWriter,
    executor: Executor,
    first_segment: u64,
    /// The base image, if it precedes the last records.
    image: Option<ImageRef>,
    indexer: OpeningIndexer,
    ids: OpeningIds,
    /// The time of the last generated block.
    timestamp: Timestamp,
}

/// How much history a prefill adds.
#[derive(Clone, Copy, Debug)]
pub enum PrefillSize {
    /// About this many bytes.
    Bytes(u64),
    /// This many records, and those of the last expiry.
    Records(u64),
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
        directory.prepare_directory()?;
        let history = Arc::new(HistoryStore::new(geometry, directory.clone()));
        let store = Arc::clone(&history);
        Ok(Self {
            parameters: *parameters,
            geometry,
            writer: HistoryWriter::open_history(
                geometry,
                directory.clone(),
                store,
                Vec::new(),
                &[],
                0,
            )?,
            indexer: OpeningIndexer::new(geometry, Arc::clone(&history), directory.clone()),
            ids: OpeningIds::new(parameters, directory.clone()),
            image: None,
            timestamp: Timestamp(0),
            directory,
            history,
            executor: create_executor(tables, parameters, 0),
            first_segment: 0,
        })
    }

    /// Sizes the history index for prefills of `history_bytes` and `record_count`, which then never have to grow it.
    pub fn reserve_history(mut self, history_bytes: u64, record_count: u64) -> Self {
        let byte_count =
            history_bytes.saturating_add(record_count.saturating_mul(TYPICAL_RECORD_BYTES));
        let record_count = byte_count.min(self.parameters.retention_bytes) / TYPICAL_RECORD_BYTES;
        self.executor =
            create_executor(self.executor.into_parts().0, &self.parameters, record_count);
        self
    }

    /// Executes random transfers, dated up to `end`, until the history has grown by `size`.
    ///
    /// `end` must not be later than the genesis timestamp. Segments that expire meanwhile enter
    /// the id index and are deleted. `report_progress` gets the growth so far, in the unit of `size`. Equal arguments give an equal state.
    pub fn prefill_history(
        &mut self,
        size: PrefillSize,
        end: Timestamp,
        seed: u64,
        mut report_progress: impl FnMut(u64),
    ) -> Result<(), OpeningWriteError> {
        let generator = TransferGenerator::new(self.executor.get_tables(), seed);
        let mut generator = generator.ok_or(OpeningWriteError::NoAccount)?;
        let (mut blocks, mut records) = (Vec::new(), Vec::new());
        let (mut generated_count, mut executed_count, mut executed_bytes) = (0, 0, 0);
        let first_index = self.executor.get_tables().get_record_count();
        let mut record_count = 0;
        // Each pass generates one batch, executes the previous one and writes the one before that.
        loop {
            let record_size =
                (executed_bytes as f64 + MAX_RECORD_SIZE) / (executed_count + 1) as f64;
            let total_count = match size {
                PrefillSize::Bytes(byte_count) => (byte_count as f64 / record_size) as u64,
                // Expiry adds records too.
                PrefillSize::Records(count) => count.saturating_sub(record_count - executed_count),
            };
            let remaining_count = total_count.saturating_sub(generated_count);
            let batch_count = remaining_count.min(BATCH_TRANSFER_COUNT);
            if batch_count == 0 && blocks.is_empty() && records.is_empty() {
                return Ok(());
            }
            let offsets = (0..batch_count).step_by(MAX_BLOCK_OPERATIONS);
            let generate_block = |offset: u64| {
                let age_us = (remaining_count - offset) * TRANSFER_INTERVAL_US + MIN_AGE_US;
                // A transfer dated like an expired one is `too_old`, and would add no record.
                self.timestamp = Timestamp(end.0.saturating_sub(age_us).max(self.timestamp.0 + 1));
                let count = (batch_count - offset).min(MAX_BLOCK_OPERATIONS as u64);
                generator.generate_block(self.timestamp, count)
            };
            let first_retained_index = self.executor.get_tables().get_first_retained_index();
            let ((next_records, ids_result), (next_blocks, write_result)) = rayon::join(
                || {
                    rayon::join(
                        || execute_blocks(&mut self.executor, &self.history, &blocks),
                        || self.ids.add_segments(&self.history, first_retained_index),
                    )
                },
                || {
                    rayon::join(
                        || offsets.map(generate_block).collect(),
                        || {
                            let (write_result, index_result) = rayon::join(
                                || write_records(&mut self.writer, &self.history, &records),
                                || self.indexer.index_records(&records),
                            );
                            write_result.and(index_result)
                        },
                    )
                },
            );
            write_result?;
            ids_result?;
            (blocks, records) = (next_blocks, next_records?);
            executed_count = generated_count;
            generated_count += batch_count;
            executed_bytes += records.iter().map(|bytes| bytes.len() as u64).sum::<u64>();
            self.remove_expired_segments()?;
            record_count = self.executor.get_tables().get_record_count() - first_index;
            report_progress(match size {
                PrefillSize::Bytes(byte_count) => executed_bytes.min(byte_count),
                PrefillSize::Records(count) => record_count.min(count),
            });
        }
    }

    /// Writes the base image now, so that a start must replay the records of later prefills.
    pub fn write_image(mut self) -> Result<Self, OpeningWriteError> {
        let (mut tables, index) = self.executor.into_parts();
        tables.compute_root_in_parallel(rayon::current_num_threads());
        let image =
            NewImage::capture_snapshot(|height| tables.take_snapshot(height), self.geometry);
        if image.count_manifest_bytes() > MAX_MANIFEST_BYTES {
            return Err(OpeningWriteError::SmallSegments {
                segment_record_count: self.parameters.segment_record_count,
                account_count: tables.get_account_count(),
            });
        }
        self.image = Some(image.write_file(&self.directory)?.image);
        self.executor = Executor::new(tables, index, self.parameters, ClusterId::default())
            .expect("the index has every retained record");
        Ok(self)
    }

    fn remove_expired_segments(&mut self) -> Result<(), IoError> {
        let first_retained_index = self.ids.get_end_segment() * self.geometry.get_segment_size();
        let image_index = self.image.map_or(u64::MAX, |image| image.record_count);
        let end_index = first_retained_index
            .min(self.writer.get_record_count())
            .min(image_index);
        while self.first_segment < self.geometry.get_segment_number(end_index) {
            self.directory
                .remove_file(StateFile::Segment(self.first_segment))?;
            let span = Span::from_segment(0, self.first_segment);
            self.directory.remove_file(StateFile::Index(span))?;
            self.first_segment += 1;
        }
        Ok(())
    }

    /// Writes the base image unless there is one, and the checkpoint file, and syncs everything.
    pub fn finish_state(mut self) -> Result<OpeningState, OpeningWriteError> {
        if self.image.is_none() {
            self = self.write_image()?;
        }
        self.indexer.finish_indexes()?;
        let (mut tables, _) = self.executor.into_parts();
        let mut summary = summarize_tables(&mut tables);
        summary.images = self.image.map_or(summary.images, |image| [image; 2]);
        self.writer.fill_summary(&mut summary);
        summary.ids_root = self.ids.write_files()?;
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

fn create_executor(tables: Tables, parameters: &Parameters, record_capacity: u64) -> Executor {
    // The ids are the caller's own, so the index needs no secret.
    let index = HistoryIndex::new(parameters, HashSeed([0; 16]), 0..record_capacity);
    let executor = Executor::new(tables, index, *parameters, ClusterId::default());
    executor.expect("opening tables have no history")
}

fn execute_blocks(
    executor: &mut Executor,
    history: &HistoryStore,
    blocks: &[GeneratedBlock],
) -> Result<Vec<Bytes>, ExecutionError<ReadError>> {
    let execute_block = |block: &GeneratedBlock| {
        let requests = block.requests.iter();
        let requests: Vec<_> = requests
            .map(|(header, payload)| RequestContent {
                header,
                digest: Default::default(),
                payload,
                should_reply: false,
            })
            .collect();
        let output = executor.execute_requests(block.timestamp, &requests, history)?;
        let records = Bytes::from(output.records);
        history.push_recent(output.first_record_index, records.clone());
        Ok(records)
    };
    blocks.iter().map(execute_block).collect()
}

fn write_records(
    writer: &mut HistoryWriter,
    history: &HistoryStore,
    records: &[Bytes],
) -> Result<(), IoError> {
    records
        .iter()
        .try_for_each(|bytes| writer.append_records(bytes))?;
    writer.sync_records()?;
    history.trim_recent(writer.get_record_count(), 0);
    Ok(())
}

/// Returns the root of the opening state that has `tables` and no history.
pub fn compute_opening_root(tables: &mut Tables) -> Digest {
    summarize_tables(tables).compute_root()
}

fn summarize_tables(tables: &mut Tables) -> StateSummary {
    let image = ImageRef {
        record_count: tables.get_record_count(),
        tables_root: tables.compute_root_in_parallel(rayon::current_num_threads()),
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
    destination.prepare_directory()?;
    for file in source.list_files()? {
        source.share_file(file, &destination, file)?;
    }
    destination.sync_entries()
}
