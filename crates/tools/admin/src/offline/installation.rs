//! Makes a certified state the one that a stopped replica loads at its next start.

use std::collections::BTreeSet;

use heronfield_protocol::Statement;
use heronfield_state_files::certified::{CheckpointWriter, read_certified_state};
use heronfield_state_files::directory::Directory;
use heronfield_state_files::epochs::store_committee;
use heronfield_state_files::history::{Segment, complete_seal};
use heronfield_state_files::ids::IdManifest;
use heronfield_storage::IoError;
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use super::ids::list_damaged_partitions;
use super::inventory::list_stored_segments;
use super::{OfflineError, StoredState, withdraw_checkpoint};

/// The files that a directory lacks in order to load a state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MissingFiles {
    /// Whether neither image is intact.
    pub lacks_image: bool,
    /// The numbers of the missing or damaged segments.
    pub segments: BTreeSet<u64>,
    /// The names of the missing or damaged partitions of the id index.
    pub id_partitions: BTreeSet<String>,
}

impl StoredState {
    /// Verifies the files of this state, syncs the intact sealed segments, and returns what is missing.
    pub fn sync_intact_files(&self) -> Result<MissingFiles, OfflineError> {
        let sync_segment = |number| {
            let target = self.get_segment_target(number);
            let segment = Segment::read_file(&self.directory, self.geometry, target)?;
            let is_intact = segment.matches_target(target);
            if is_intact && segment.index.is_sealed() {
                let file = complete_seal(&self.directory, number, &segment);
                self.directory.commit_files([file])?;
            }
            Ok::<_, IoError>((!is_intact).then_some(number))
        };
        self.directory.prepare_directory()?;
        let numbers = list_stored_segments(self.geometry, self.get_summary()).into_par_iter();
        let segments = numbers
            .filter_map(|number| sync_segment(number).transpose())
            .collect::<Result<_, _>>()?;
        self.directory.sync_entries()?;
        let manifest = self.read_id_manifest()?;
        let partitions = manifest.iter().flat_map(IdManifest::iterate_partitions);
        let id_partitions = list_damaged_partitions(&self.directory, partitions)?.into_iter();
        Ok(MissingFiles {
            id_partitions: id_partitions
                .map(|partition| partition.get_file().get_name())
                .collect(),
            lacks_image: !self.has_loadable_image()?,
            segments,
        })
    }

    /// Makes this state the target of the replica's next load, unless its checkpoint file is newer.
    /// Call [`Self::sync_intact_files`] first.
    pub fn install_checkpoint(&self) -> Result<(), OfflineError> {
        let directory = &self.directory;
        let stored = read_certified_state(directory, &self.committee, &self.opening)?;
        let position = self.get_checkpoint().get_position();
        if stored.is_some_and(|stored| stored.checkpoint.get_position() > position) {
            return Ok(());
        }
        directory.prepare_directory()?;
        if let Some(manifest) = &self.reported_id_manifest {
            manifest.write_file(directory)?;
        }
        withdraw_checkpoint(&*directory.file_system, &directory.path)?;
        self.write_checkpoint(directory)
    }

    /// Writes `epochs`, `segment-roots` and the checkpoint file to `destination`.
    pub(super) fn write_checkpoint(&self, destination: &Directory) -> Result<(), OfflineError> {
        store_committee(
            &*destination.file_system,
            &destination.path,
            &self.committee,
        )?;
        let get_roots = |start| self.sealed_roots[start..].to_vec();
        Ok(CheckpointWriter::default().write_state(
            destination,
            &self.certified.to_claim(),
            get_roots,
        )?)
    }
}
