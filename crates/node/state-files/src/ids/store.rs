//! The indexes and partitions of a running replica, shared by all stages.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::sync::Arc;

use heronfield_protocol::{Digest, StateSummary};
use heronfield_storage::IoError;
use parking_lot::{Mutex, MutexGuard, RwLock};

use super::{
    IdGeometry, IdIndex, IdManifest, Partition, PartitionError, PartitionName, PartitionRef,
    SegmentIds,
};
use crate::directory::{Directory, StateFile};
use crate::history::{HistoryStore, ReadError};

/// Beyond this, a step writes its partitions itself, instead of leaving that to the storing of a checkpoint.
const MAX_UNWRITTEN_BYTES: usize = 32 << 20;

/// Why a step was not made.
#[derive(Debug, thiserror::Error)]
pub enum BuildError {
    /// The replica lacks records of this segment.
    #[error("segment {0} is incomplete")]
    MissingSegment(u64),
    /// The segment or a partition is damaged.
    #[error("{} is damaged", .0.get_name())]
    Damaged(StateFile),
    /// A transient error has prevented the read of the segment or a partition.
    #[error("{} is temporarily unreadable", .0.get_name())]
    Unavailable(StateFile),
    /// A write failed.
    #[error(transparent)]
    Io(#[from] IoError),
}

impl From<PartitionError> for BuildError {
    fn from(error: PartitionError) -> Self {
        match error {
            PartitionError::Damaged(name) => Self::Damaged(StateFile::IdPartition(name)),
            PartitionError::Unavailable(name) => Self::Unavailable(StateFile::IdPartition(name)),
        }
    }
}

impl From<ReadError> for BuildError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Missing(number) => Self::MissingSegment(number),
            ReadError::Damaged(number) => Self::Damaged(StateFile::Segment(number)),
            ReadError::Unavailable(number) => Self::Unavailable(StateFile::Segment(number)),
        }
    }
}

/// Holds every index from that of the stored state to the newest, which may be ahead of execution.
#[derive(Debug)]
pub struct IdStore {
    geometry: IdGeometry,
    directory: Directory,
    /// By `end_segment`.
    indexes: RwLock<BTreeMap<u64, Arc<IdIndex>>>,
    /// Those of `indexes`, and those that a load has verified.
    partitions: RwLock<BTreeMap<PartitionName, Arc<Partition>>>,
    /// The index that the next step extends, or `None` during a load. Locked during a step.
    newest_index: Mutex<Option<Arc<IdIndex>>>,
    /// The first step that has been replayed since the last complete load of an index, which may be stored.
    first_replayed_step: Mutex<Option<u64>>,
}

impl IdStore {
    /// Performs no I/O.
    pub fn new(geometry: IdGeometry, directory: Directory) -> Self {
        Self {
            geometry,
            directory,
            indexes: RwLock::default(),
            partitions: RwLock::default(),
            newest_index: Mutex::default(),
            first_replayed_step: Mutex::default(),
        }
    }

    /// Returns the `end_segment` of the index of a state that starts at `first_retained_index`.
    pub fn get_end_segment(&self, first_retained_index: u64) -> u64 {
        first_retained_index / self.geometry.segment_record_count
    }

    /// Returns the index with `end_segment` and `root`, if it is loaded.
    pub fn find_index(&self, end_segment: u64, root: Digest) -> Option<Arc<IdIndex>> {
        let index = self.indexes.read().get(&end_segment).cloned();
        index.filter(|index| index.get_root() == Some(root))
    }

    /// Returns the index of the state with `summary`, if it has one and that is loaded.
    pub fn find_certified_index(&self, summary: &StateSummary) -> Option<Arc<IdIndex>> {
        self.find_index(
            self.get_end_segment(summary.first_retained_index),
            summary.ids_root?,
        )
    }

    /// Returns the first loaded partition with a name in `names`.
    pub fn find_partition(&self, names: impl RangeBounds<PartitionName>) -> Option<Arc<Partition>> {
        let partitions = self.partitions.read();
        partitions
            .range(names)
            .next()
            .map(|(_, partition)| Arc::clone(partition))
    }

    /// Returns the partition of `reference`, if it is loaded.
    pub fn get_partition(&self, reference: &PartitionRef) -> Option<Arc<Partition>> {
        self.find_partition(reference.name..=reference.name)
            .filter(|partition| partition.reference == *reference)
    }

    /// Declares that the file of `partition` is verified and synced.
    pub fn publish_partition(&self, partition: Partition) {
        self.partitions
            .write()
            .insert(partition.reference.name, Arc::new(partition));
    }

    /// Writes and publishes each partition, in place of a damaged one. Their contents must be verified.
    pub fn store_partitions(&self, partitions: &[(PartitionRef, &[u8])]) -> Result<(), IoError> {
        let mut new_partitions = Vec::new();
        for &(reference, contents) in partitions {
            match self.get_partition(&reference) {
                Some(partition) => partition.repair_file(contents)?,
                None => new_partitions.push((reference, contents)),
            }
        }
        self.directory
            .commit_files(new_partitions.iter().map(|(reference, contents)| {
                self.directory
                    .write_replacement(reference.get_file(), contents)
            }))?;
        for (reference, contents) in new_partitions {
            let partition = Partition::from_contents(&self.directory, reference, contents);
            self.publish_partition(partition.expect("the contents are verified"));
        }
        Ok(())
    }

    /// Completes the load of `manifest`.
    ///
    /// # Panics
    ///
    /// If one of its partitions is not published.
    pub fn publish_index(&self, manifest: &IdManifest) {
        let get_partition = |reference: &_| self.get_partition(reference).expect("it is published");
        let index = IdIndex::from_manifest(self.geometry, manifest, get_partition);
        self.indexes
            .write()
            .insert(manifest.end_segment, Arc::new(index));
        *self.first_replayed_step.lock() = None;
    }

    /// Frees the indexes before `manifest`, and the partitions that only they have.
    pub fn remove_earlier_indexes(&self, manifest: &IdManifest) {
        self.indexes
            .write()
            .retain(|&end_segment, _| end_segment >= manifest.end_segment);
        let is_dropped = |name| manifest.has_dropped_file(StateFile::IdPartition(name));
        self.partitions.write().retain(|&name, _| !is_dropped(name));
    }

    /// Does [`Self::remove_earlier_indexes`], and removes every file that `manifest` has dropped.
    pub fn remove_earlier_files(&self, manifest: &IdManifest) -> Result<(), IoError> {
        self.remove_earlier_indexes(manifest);
        let mut files = self.directory.list_files()?;
        files.retain(|&file| manifest.has_dropped_file(file));
        files
            .into_iter()
            .try_for_each(|file| self.directory.remove_file(file))
    }

    /// Allows steps from the state that starts at `first_retained_index`, and returns its index.
    ///
    /// # Panics
    ///
    /// If `root` is not that of a loaded index.
    pub fn start_steps(&self, first_retained_index: u64, root: Option<Digest>) -> Arc<IdIndex> {
        let end_segment = self.get_end_segment(first_retained_index);
        let index = match root {
            Some(root) => self
                .find_index(end_segment, root)
                .expect("the index is loaded"),
            None => Arc::new(IdIndex::new_empty(self.geometry, end_segment)),
        };
        let mut newest_index = self.newest_index.lock();
        *self.first_replayed_step.lock() = None;
        // Later ones may stem from records that no certificate covers.
        self.indexes
            .write()
            .retain(|&end, _| root.is_some() && end <= end_segment);
        self.partitions
            .write()
            .retain(|name, _| root.is_some() && name.step < end_segment);
        Arc::clone(newest_index.insert(index))
    }

    /// Waits for the current step and allows no other, so that a load can replace files.
    pub fn stop_steps(&self) {
        *self.newest_index.lock() = None;
    }

    /// Makes the next step if the newest index ends before `end_segment`, and returns whether it did.
    pub fn make_step(&self, history: &HistoryStore, end_segment: u64) -> Result<bool, BuildError> {
        let mut newest_index = self.newest_index.lock();
        let result = match &mut *newest_index {
            Some(index) if index.manifest.end_segment < end_segment => {
                self.extend_index(index, history).map(|()| true)
            }
            _ => Ok(false),
        };
        // Execution may be waiting for the index of this step.
        MutexGuard::unlock_fair(newest_index);
        result
    }

    /// During a load, makes the step after the newest index that ends before `end_segment`. Returns
    /// false if there is none, one ends there, or `history` lacks a segment of the steps up to there.
    ///
    /// The result may stem from records that no certificate covers, so the caller must compare its root.
    pub fn replay_step(
        &self,
        history: &HistoryStore,
        end_segment: u64,
    ) -> Result<bool, BuildError> {
        let newest = self
            .indexes
            .read()
            .range(..=end_segment)
            .next_back()
            .map(|(_, index)| Arc::clone(index));
        let is_sealed = |number| {
            history
                .get_segment(number)
                .is_some_and(|segment| segment.is_sealed())
        };
        match newest {
            Some(mut index)
                if index.manifest.end_segment < end_segment
                    && (index.manifest.end_segment..end_segment).all(is_sealed) =>
            {
                let previous = Arc::clone(&index);
                self.extend_index(&mut index, history)?;
                self.remove_replayed_index(&previous, &index.manifest)?;
                Ok(true)
            }
            _ => Ok(false),
        }
    }

    /// Removes `previous` and the partitions that `next` has dropped, as far as this load has made them. No
    /// stored state needs those.
    fn remove_replayed_index(&self, previous: &IdIndex, next: &IdManifest) -> Result<(), IoError> {
        let step = previous.manifest.end_segment;
        let first_step = *self.first_replayed_step.lock().get_or_insert(step);
        if step > first_step {
            self.indexes.write().remove(&step);
        }
        for partition in previous.iterate_partitions() {
            let (name, file) = (partition.reference.name, partition.reference.get_file());
            if name.step >= first_step && next.has_dropped_file(file) {
                self.partitions.write().remove(&name);
                if partition.count_unwritten_bytes() == 0 {
                    self.directory.remove_file(file)?;
                }
            }
        }
        Ok(())
    }

    /// Returns the size of the loaded partitions that have no file yet.
    pub fn count_unwritten_bytes(&self) -> usize {
        let partitions = self.partitions.read();
        partitions
            .values()
            .map(|partition| partition.count_unwritten_bytes())
            .sum()
    }

    /// Returns the index of the state that starts at `first_retained_index`, after any steps that it lacks.
    ///
    /// # Panics
    ///
    /// Unless [`Self::start_steps`] was called with an earlier state, and [`Self::stop_steps`] not since.
    pub fn build_index(
        &self,
        history: &HistoryStore,
        first_retained_index: u64,
    ) -> Result<Arc<IdIndex>, BuildError> {
        let end_segment = self.get_end_segment(first_retained_index);
        let get_index = || self.indexes.read().get(&end_segment).cloned();
        while get_index().is_none() && self.make_step(history, end_segment)? {}
        Ok(get_index().expect("steps are allowed"))
    }

    fn extend_index(
        &self,
        index: &mut Arc<IdIndex>,
        history: &HistoryStore,
    ) -> Result<(), BuildError> {
        let (step, size) = (
            index.manifest.end_segment,
            self.geometry.segment_record_count,
        );
        let records = history.read_executed_records(step * size..(step + 1) * size)?;
        let segment = SegmentIds::from_records(&records)
            .or(Err(BuildError::Damaged(StateFile::Segment(step))))?;
        *index = index.add_segment(&self.directory, &segment)?.into();
        let new_partitions = index
            .iterate_partitions()
            .filter(|part| part.reference.name.step == step);
        self.partitions
            .write()
            .extend(new_partitions.map(|part| (part.reference.name, Arc::clone(part))));
        self.indexes.write().insert(step + 1, Arc::clone(index));
        if self.count_unwritten_bytes() > MAX_UNWRITTEN_BYTES {
            let mut unwritten = Vec::from_iter(self.partitions.read().values().cloned());
            unwritten.retain(|partition| partition.count_unwritten_bytes() > 0);
            Partition::write_files(&self.directory, unwritten.iter())?;
        }
        Ok(())
    }
}

impl IdIndex {
    /// Makes the partitions and the manifest durable in `directory`, which is that of the steps.
    pub fn write_files(&self, directory: &Directory) -> Result<(), IoError> {
        Partition::write_files(directory, self.iterate_partitions())?;
        self.manifest.write_file(directory)?;
        directory.sync_entries()
    }
}
