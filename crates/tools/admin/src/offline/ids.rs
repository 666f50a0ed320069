//! Verifies and copies the id index of a stored state.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use heronfield_protocol::{Digest, StateSummary};
use heronfield_state_files::certified::read_certified_state;
use heronfield_state_files::directory::{Directory, StateFile};
use heronfield_state_files::history::Geometry;
use heronfield_state_files::ids::{IdManifest, PartitionRef};
use heronfield_storage::IoError;
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use super::{OfflineError, StoredState};

/// Returns the name of the manifest's file of the state with `summary`.
fn get_manifest_file(geometry: Geometry, summary: &StateSummary) -> StateFile {
    StateFile::IdManifest(geometry.get_segment_number(summary.first_retained_index))
}

/// Returns `None` if the state with `summary` has no id index, or `directory` lacks its intact manifest.
pub(super) fn read_manifest(
    directory: &Directory,
    geometry: Geometry,
    summary: &StateSummary,
) -> Result<Option<IdManifest>, IoError> {
    let end_segment = geometry.get_segment_number(summary.first_retained_index);
    summary.ids_root.map_or(Ok(None), |root| {
        IdManifest::read_file(directory, end_segment, root)
    })
}

/// Returns those of `partitions` whose files in `directory` are missing or damaged.
pub(super) fn list_damaged_partitions<'a>(
    directory: &Directory,
    partitions: impl Iterator<Item = &'a PartitionRef>,
) -> Result<Vec<PartitionRef>, IoError> {
    let check_partition = |partition: &PartitionRef| {
        let contents = partition.read_intact_file(directory);
        contents
            .map(|contents| contents.is_none().then_some(*partition))
            .transpose()
    };
    Vec::from_iter(partitions)
        .into_par_iter()
        .filter_map(check_partition)
        .collect()
}

/// The id indexes in a state directory, whether or not a certificate covers them.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct IdInventory {
    manifests: Vec<IdManifest>,
    /// The digests of those of their partitions whose files are intact.
    partitions: BTreeSet<Digest>,
}

impl IdInventory {
    /// Hashes the manifests among `files`, and their partitions.
    pub fn read_files(directory: &Directory, files: &[StateFile]) -> Result<Self, IoError> {
        let mut manifests = Vec::new();
        for &file in files {
            if let StateFile::IdManifest(end_segment) = file {
                manifests.extend(IdManifest::read_unverified_file(directory, end_segment)?);
            }
        }
        let references = manifests.iter().flat_map(IdManifest::iterate_partitions);
        let mut partitions =
            BTreeMap::from_iter(references.map(|partition| (partition.digest, partition)));
        for damaged in list_damaged_partitions(directory, partitions.values().copied())? {
            partitions.remove(&damaged.digest);
        }
        Ok(Self {
            partitions: partitions.into_keys().collect(),
            manifests,
        })
    }

    /// Returns the manifest of the state with `summary` if it has an id index, or else a file of that
    /// index that none of `inventories` has.
    pub fn assemble_index(
        geometry: Geometry,
        summary: &StateSummary,
        inventories: &[&Self],
    ) -> Result<Option<IdManifest>, StateFile> {
        let Some(root) = summary.ids_root else {
            return Ok(None);
        };
        let manifest = inventories
            .iter()
            .flat_map(|inventory| &inventory.manifests)
            .find(|manifest| manifest.compute_root() == root)
            .ok_or(get_manifest_file(geometry, summary))?;
        let is_missing = |partition: &&PartitionRef| {
            inventories
                .iter()
                .all(|inventory| !inventory.partitions.contains(&partition.digest))
        };
        match manifest.iterate_partitions().find(is_missing) {
            Some(partition) => Err(partition.get_file()),
            None => Ok(Some(manifest.clone())),
        }
    }
}

impl StoredState {
    /// Returns `None` if the state has no id index.
    pub(super) fn read_id_manifest(&self) -> Result<Option<IdManifest>, OfflineError> {
        if self.reported_id_manifest.is_some() {
            return Ok(self.reported_id_manifest.clone());
        }
        let summary = self.get_summary();
        match read_manifest(&self.directory, self.geometry, summary)? {
            None if summary.ids_root.is_some() => {
                Err(self.report_bad_file(get_manifest_file(self.geometry, summary)))
            }
            manifest => Ok(manifest),
        }
    }

    /// Verifies every page of the id index, except in files that a running replica has meanwhile merged.
    /// That takes longer than an image or the file of `manifest` lives, so it comes last.
    pub(super) fn verify_id_index(&self, manifest: Option<IdManifest>) -> Result<(), OfflineError> {
        let damaged = list_damaged_partitions(
            &self.directory,
            manifest.iter().flat_map(IdManifest::iterate_partitions),
        )?;
        let current = read_certified_state(&self.directory, &self.committee, &self.opening)?;
        let read_current = |summary| read_manifest(&self.directory, self.geometry, &summary);
        let manifest = current
            .map(|state| read_current(state.summary))
            .transpose()?
            .flatten();
        let is_needed = |&file: &StateFile| {
            manifest
                .as_ref()
                .is_none_or(|manifest| !manifest.has_dropped_file(file))
        };
        damaged
            .iter()
            .map(PartitionRef::get_file)
            .find(is_needed)
            .map_or(Ok(()), |file| Err(self.report_bad_file(file)))
    }

    /// Copies the partitions of which `destination` has no file, those first that a running replica drops first,
    /// and returns the others. It fails only at the end for one that the source lacks, so that each attempt leaves less to the next.
    pub(super) fn copy_new_partitions(
        &self,
        manifest: &IdManifest,
        destination: &Directory,
    ) -> Result<Vec<PartitionRef>, OfflineError> {
        let files = BTreeSet::from_iter(destination.list_files()?);
        let (present, absent): (Vec<_>, Vec<_>) = manifest
            .iterate_partitions()
            .partition(|partition| files.contains(&partition.get_file()));
        let mut result = Ok(present);
        for partition in absent {
            match self.copy_partition(partition, destination) {
                Err(error @ OfflineError::BadFile(_)) => result = result.and(Err(error)),
                other => other?,
            }
        }
        result
    }

    /// Verifies and syncs `partitions` in `destination`, and replaces the damaged ones.
    pub(super) fn repair_partitions(
        &self,
        partitions: &[PartitionRef],
        destination: &Directory,
    ) -> Result<(), OfflineError> {
        for partition in list_damaged_partitions(destination, partitions.iter())? {
            self.copy_partition(partition, destination)?;
        }
        // Another program may have left them unsynced.
        partitions.iter().try_for_each(|partition| {
            let file = destination.open_file(partition.get_file())?;
            let path = || destination.get_path(partition.get_file());
            Ok(file
                .ok_or_else(|| OfflineError::BadFile(path()))?
                .sync_data()?)
        })
    }

    fn copy_partition(
        &self,
        partition: PartitionRef,
        destination: &Directory,
    ) -> Result<(), OfflineError> {
        let file = partition.get_file();
        let contents = partition.read_intact_file(&self.directory)?;
        destination.replace_file(file, &contents.ok_or_else(|| self.report_bad_file(file))?)?;
        Ok(())
    }
}
