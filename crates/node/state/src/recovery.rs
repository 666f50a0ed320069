//! Brings whatever is on disk to a certified state, and keeps it there.
//!
//! [`Loader`] runs while the replica has no usable state and [`Maintenance`] while it has one. Both
//! verify local files against certified hashes and use [`Downloads`] for what is missing or wrong.

mod archive_host;
mod archive_schedule;
mod builder;
mod checkpoint_poll;
mod disk_monitor;
mod downloads;
mod expiry;
mod fetched_marker;
mod fetcher;
mod id_download;
mod id_maintenance;
mod image_download;
mod import_load;
mod loader;
mod maintenance;
mod progress;
mod repair;
mod replay;
mod roots_download;
mod scrubber;
mod segment_download;
mod segment_task;
mod stall_alarm;
mod stored_state_poll;

use std::sync::Arc;

pub use checkpoint_poll::POLL_REQUEST_ID;
pub use downloads::Downloads;
pub use expiry::MAX_EXPIRY_LAG;
use heronfield_protocol::{BlockRef, Digest, StateSummary};
use heronfield_state_files::certified::{
    CertifiedState, CheckpointWriter, get_expired_checkpoint_path, read_certified_state,
    read_segment_roots,
};
use heronfield_state_files::directory::StateFile;
use heronfield_storage::IoError;
pub use loader::Loader;
pub use maintenance::Maintenance;

use self::fetched_marker::FetchedMarker;
use crate::StateError;
use crate::context::RecoveryContext;

/// What the loader and the maintenance pass back and forth.
pub struct Resources {
    pub context: Arc<RecoveryContext>,
    pub downloads: Downloads,
    /// Separate, so that a gap in the archive never delays a repair of the state.
    pub archive_downloads: Downloads,
    /// The files that awaited repair when a load began. It may not read them.
    pub damaged_files: Vec<StateFile>,
    pub fetched_marker: FetchedMarker,
    /// The blocks of the fetched states that have turned out to be dropped.
    dropped_blocks: Vec<BlockRef>,
    checkpoint_writer: CheckpointWriter,
    /// The state that the checkpoint file names.
    stored_summary: Option<StateSummary>,
    /// The root of the last id index whose files this process has written.
    written_ids_root: Option<Digest>,
    /// The segments below this number are known to be synced.
    synced_segment_count: u64,
}

impl Resources {
    pub fn new(context: Arc<RecoveryContext>) -> Self {
        Self {
            downloads: Downloads::new(Arc::clone(&context), 0),
            archive_downloads: Downloads::new(Arc::clone(&context), 1 << 63),
            damaged_files: Vec::new(),
            fetched_marker: FetchedMarker::default(),
            dropped_blocks: Vec::new(),
            checkpoint_writer: CheckpointWriter::default(),
            stored_summary: None,
            written_ids_root: None,
            synced_segment_count: 0,
            context,
        }
    }

    /// Makes `state` the one that the next start loads. Its segments and an image must be synced.
    fn store_state(&mut self, state: &CertifiedState) -> Result<(), IoError> {
        self.store_id_index(state)?;
        self.store_checkpoint(state)
    }

    /// Like [`Self::store_state`], at the end of a load that has synced the directory. A restart has usually loaded
    /// the stored state, and would be ready four syncs later if it rewrote that.
    fn store_loaded_state(&mut self, state: &CertifiedState) -> Result<(), StateError> {
        self.store_id_index(state)?;
        let (context, summary) = (&self.context, &state.summary);
        let directory = &context.store.directory;
        let sealed_count = context.geometry.get_segment_number(summary.record_count);
        let is_stored = self.stored_summary == Some(*summary)
            && read_certified_state(directory, &context.get_committee(), &context.opening)?
                .is_some_and(|stored| stored.checkpoint == state.checkpoint)
            && read_segment_roots(directory, sealed_count, summary.sealed_root)?.is_some();
        if !is_stored {
            self.store_checkpoint(state)?;
        }
        Ok(())
    }

    fn store_id_index(&mut self, state: &CertifiedState) -> Result<(), IoError> {
        let context = &self.context;
        if self.written_ids_root != state.summary.ids_root
            && let Some(index) = context.store.ids.find_certified_index(&state.summary)
        {
            index.write_files(&context.store.directory)?;
            self.written_ids_root = state.summary.ids_root;
        }
        Ok(())
    }

    fn store_checkpoint(&mut self, state: &CertifiedState) -> Result<(), IoError> {
        let context = &self.context;
        let sealed_count = context
            .geometry
            .get_segment_number(state.summary.record_count);
        let get_roots = |start| {
            let roots = context
                .store
                .history
                .get_sealed_roots(start..sealed_count as usize);
            roots.expect("certified states only move forward")
        };
        self.checkpoint_writer.write_state(
            &context.store.directory,
            &state.to_claim(),
            get_roots,
        )?;
        self.stored_summary = Some(state.summary);
        self.synced_segment_count = sealed_count;
        Ok(())
    }

    /// Continues as after a start without a stored state. The next load keeps the files that its target shares.
    pub fn discard_fetched_state(&mut self) -> Result<(), IoError> {
        tracing::warn!("a view reset has dropped the fetched state; fetching another");
        let certified = self.context.store.get_certified();
        self.dropped_blocks
            .extend(certified.map(|state| state.checkpoint.block));
        self.downloads.cancel_all();
        self.context.store.restore_certified(None);
        self.context.store.details.forget_coverage();
        self.damaged_files.clear();
        (
            self.checkpoint_writer,
            self.written_ids_root,
            self.synced_segment_count,
        ) = Default::default();
        self.rename_checkpoint_file()
    }

    /// Returns whether the state that the checkpoint file names needs `file`.
    fn is_stored_file(&self, file: StateFile) -> bool {
        self.stored_summary
            .is_some_and(|summary| !expiry::is_expired(&self.context, &summary, file))
    }

    /// Renames the checkpoint file, because files of its state are about to be removed. The next
    /// start would otherwise fetch them again.
    fn invalidate_stored_state(&mut self) -> Result<(), IoError> {
        tracing::warn!("free space is short; the stored state is removed during the transfer");
        self.rename_checkpoint_file()
    }

    fn rename_checkpoint_file(&mut self) -> Result<(), IoError> {
        self.stored_summary = None;
        let directory = &self.context.store.directory;
        directory
            .file_system
            .rename_file(
                &directory.get_path(StateFile::Checkpoint),
                &get_expired_checkpoint_path(&directory.path),
            )
            .or_else(|error| {
                if error.is_not_found() {
                    Ok(())
                } else {
                    Err(error)
                }
            })?;
        directory.sync_entries()
    }
}
