//! Loads the id index of a target: its manifest, and then each partition from memory, from its file or
//! from peers.
//!
//! A replica that has an earlier index and the segments since makes the steps itself, so catching up fetches
//! only records.
//!
//! Partitions never change, so a new target keeps all that it shares with the last. A run outlives the
//! step that completes it by at least as many steps as it has segments, and its files are a fifth of their
//! size. So a link that keeps up with the history fetches the runs, newest first, before peers drop them.

use std::collections::VecDeque;

use heronfield_protocol::{Digest, StateSummary};
use heronfield_state_files::bulk_io::IoSize;
use heronfield_state_files::directory::StateFile;
use heronfield_state_files::ids::{BuildError, IdManifest, Partition, PartitionRef};
use heronfield_storage::IoError;

use crate::message::get_request_factor;
use crate::recovery::Resources;
use crate::recovery::id_download::PartitionDownload;
use crate::{StateAction, StateCounter};

/// One call makes the steps of this many records, or one step.
const STEP_RECORD_COUNT: u64 = 4096;
/// The files that one call opens, about 30 MB of filters.
const OPENED_PARTITION_COUNT: usize = 16;
/// No further download starts beyond this many partitions, or more if they are small, or this many bytes of them.
const MAX_DOWNLOAD_COUNT: usize = 64;
const MAX_DOWNLOAD_BYTES: usize = 128 << 20;

/// The progress of the load.
#[derive(Default)]
pub struct IdLoad {
    /// The `end_segment` and the root of the index, while local steps may lead to it.
    step_target: Option<(u64, Digest)>,
    /// `None` until it is read or has arrived.
    pub manifest: Option<IdManifest>,
    /// The size of its partitions.
    total_bytes: u64,
    /// The partitions whose files have not been tried.
    unopened: VecDeque<PartitionRef>,
    /// The partitions whose downloads have not started.
    missing: VecDeque<PartitionRef>,
    /// Set when free space is short: only the manifest tells which files can be removed.
    pub skips_steps: bool,
    /// Whether the index is published, or the target has none.
    pub is_complete: bool,
}

impl IdLoad {
    /// Starts on the state with `summary`.
    pub fn new(resources: &mut Resources, summary: &StateSummary) -> Self {
        let end_segment = resources
            .context
            .store
            .ids
            .get_end_segment(summary.first_retained_index);
        Self::from_root(resources, end_segment, summary.ids_root)
    }

    /// Starts on the index with `end_segment` and `root`.
    pub fn from_root(resources: &mut Resources, end_segment: u64, root: Option<Digest>) -> Self {
        resources.downloads.retain_id_partitions(|_| root.is_some());
        Self {
            step_target: root.map(|root| (end_segment, root)),
            is_complete: root.is_none(),
            ..Self::default()
        }
    }

    /// Makes a few steps towards `step_target`. When there is none left to make, it looks for the manifest.
    fn replay_steps(
        &mut self,
        resources: &mut Resources,
        end_segment: u64,
        root: Digest,
    ) -> Result<(), IoError> {
        let (store, size) = (
            &resources.context.store,
            resources.context.geometry.get_segment_size(),
        );
        let step_count = STEP_RECORD_COUNT.div_ceil(size);
        match (0..step_count)
            .map(|_| match self.skips_steps {
                true => Ok(false),
                false => store.ids.replay_step(&store.history, end_segment),
            })
            .find(|result| !matches!(result, Ok(true)))
        {
            None => return Ok(()),
            Some(Err(BuildError::Io(error))) => return Err(error),
            // Peers supply whatever a damaged file has prevented.
            Some(_) => self.step_target = None,
        }
        let manifest = match store.ids.find_index(end_segment, root) {
            Some(index) => Some(index.manifest.clone()),
            None if store
                .directory
                .is_denied(StateFile::IdManifest(end_segment)) =>
            {
                None
            }
            None => IdManifest::read_file(&store.directory, end_segment, root)?,
        };
        match manifest {
            Some(manifest) => self.set_manifest(resources, manifest),
            None => resources.downloads.start_id_manifest(end_segment, root),
        }
        Ok(())
    }

    fn set_manifest(&mut self, resources: &mut Resources, manifest: IdManifest) {
        let (ids, downloads) = (&resources.context.store.ids, &mut resources.downloads);
        downloads.retain_id_partitions(|reference| {
            manifest
                .iterate_partitions()
                .any(|other| other == reference)
        });
        for &reference in manifest.iterate_partitions() {
            match ids.get_partition(&reference) {
                _ if downloads
                    .ids
                    .iterate_partitions()
                    .any(|other| *other == reference) => {}
                // Its file may open, because a damaged page is found only when it is read.
                Some(partition) if partition.is_damaged() => self.missing.push_back(reference),
                Some(_) => {}
                None => self.unopened.push_back(reference),
            }
        }
        self.total_bytes = sum_lengths(manifest.iterate_partitions());
        self.manifest = Some(manifest);
    }

    /// Returns the size of the partitions that no intact file holds, as far as that is known.
    pub fn count_missing_bytes(&self, resources: &Resources) -> u64 {
        let downloads = resources.downloads.ids.iterate_partitions();
        sum_lengths(self.missing.iter().chain(downloads))
            + resources.context.store.ids.count_unwritten_bytes() as u64
    }

    /// Returns the size of the partitions that are loaded and that of all, or `None` until the manifest is known.
    pub fn count_bytes(&self, resources: &Resources) -> Option<(u64, u64)> {
        let unloaded = self
            .unopened
            .iter()
            .chain(&self.missing)
            .chain(resources.downloads.ids.iterate_partitions());
        (self.is_complete || self.manifest.is_some())
            .then(|| (self.total_bytes - sum_lengths(unloaded), self.total_bytes))
    }

    /// Does a bounded amount of work, and returns whether there was any.
    pub fn advance_load(
        &mut self,
        resources: &mut Resources,
        actions: &mut Vec<StateAction>,
    ) -> Result<bool, IoError> {
        if let Some((end_segment, root)) = self.step_target {
            self.replay_steps(resources, end_segment, root)?;
            return Ok(true);
        }
        if let Some(manifest) = resources.downloads.ids.manifest.take() {
            self.set_manifest(resources, manifest);
        }
        let Some(manifest) = self.manifest.as_ref().filter(|_| !self.is_complete) else {
            return Ok(false);
        };
        let (context, downloads) = (&*resources.context, &mut resources.downloads);
        let (ids, directory) = (
            &context.store.ids,
            context.store.directory.with_io_size(IoSize::Medium),
        );
        let fetched = downloads.take_id_partitions();
        let opened = Vec::from_iter(
            self.unopened
                .drain(..OPENED_PARTITION_COUNT.min(self.unopened.len())),
        );
        let mut has_advanced = !fetched.is_empty() || !opened.is_empty();
        let batches = Vec::from_iter(fetched.chunks(context.geometry.get_batch_segment_count()));
        context
            .map_all(batches, |batch| {
                PartitionDownload::finish_downloads(context, batch)
            })
            .into_iter()
            .try_for_each(|result| result)?;
        actions.extend(
            fetched
                .iter()
                .map(|_| StateAction::Count(StateCounter::IdPartitionFetched)),
        );
        let open_file = |reference| (reference, Partition::open_file(&directory, reference));
        for (reference, result) in context.map_all(opened, open_file) {
            match result {
                Ok(Some(partition)) => ids.publish_partition(partition),
                Err(error) if !directory.is_denied(reference.get_file()) => return Err(error),
                _ => self.missing.push_back(reference),
            }
        }
        while let (count, byte_count) = downloads.ids.measure_partitions()
            && count < MAX_DOWNLOAD_COUNT * get_request_factor(context.geometry)
            && byte_count < MAX_DOWNLOAD_BYTES
            && let Some(reference) = self.missing.pop_front()
        {
            downloads.start_id_partition(reference)?;
            has_advanced = true;
        }
        if self.unopened.is_empty() && downloads.ids.measure_partitions().0 == 0 {
            ids.publish_index(manifest);
            self.is_complete = true;
        }
        Ok(has_advanced || self.is_complete)
    }
}

fn sum_lengths<'a>(partitions: impl Iterator<Item = &'a PartitionRef>) -> u64 {
    partitions
        .map(|partition| partition.get_file_length() as u64)
        .sum()
}
