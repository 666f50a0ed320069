//! Copies the part of a state that one replica has, for a view reset that combines several.

use std::path::Path;
use std::sync::Arc;

use heronfield_state_files::directory::{Directory, StateFile};
use heronfield_state_files::history::Segment;
use heronfield_state_files::ids::IdManifest;
use heronfield_storage::{AlignedBuffer, FileSystem, IoError};

use super::ids::list_damaged_partitions;
use super::inventory::list_stored_segments;
use super::verification::has_intact_image;
use super::{OfflineError, StoredState};

/// Copies the segments, details, images and id partitions in `state_path`, which may be damaged, to `output_path`.
pub fn copy_unverified_files(
    file_system: &Arc<dyn FileSystem>,
    state_path: &Path,
    output_path: &Path,
) -> Result<(), IoError> {
    let [source, destination] =
        [state_path, output_path].map(|path| Directory::new(Arc::clone(file_system), path));
    destination.prepare_directory()?;
    let mut contents = AlignedBuffer::default();
    for file in source.list_files()? {
        if matches!(
            file,
            StateFile::Segment(_)
                | StateFile::Details(_)
                | StateFile::Image(_)
                | StateFile::IdPartition(_)
        ) {
            source.read_file(file, u64::MAX, &mut contents)?;
            destination.replace_file(file, &contents)?;
        }
    }
    destination.sync_entries()
}

impl StoredState {
    /// Copies those intact files of this state that the state directory `path` lacks. It writes no checkpoint file.
    pub fn supply_missing_files(&self, path: &Path) -> Result<(), OfflineError> {
        let destination = Directory::new(Arc::clone(&self.directory.file_system), path);
        destination.prepare_directory()?;
        for image in self.get_summary().images {
            if has_intact_image(&self.directory, self.geometry, image)? {
                self.copy_image(&[image], &destination)?;
                break;
            }
        }
        let manifest = self.read_id_manifest()?;
        let partitions = manifest.iter().flat_map(IdManifest::iterate_partitions);
        for partition in list_damaged_partitions(&destination, partitions)? {
            if let Some(contents) = partition.read_intact_file(&self.directory)? {
                destination.replace_file(partition.get_file(), &contents)?;
            }
        }
        for number in list_stored_segments(self.geometry, self.get_summary()) {
            let target = self.get_segment_target(number);
            let mut segment = Segment::read_file(&destination, self.geometry, target)?;
            if !segment.matches_target(target) {
                segment = Segment::read_file(&self.directory, self.geometry, target)?;
                if !segment.matches_target(target) {
                    continue;
                }
                destination.replace_file(StateFile::Segment(number), &segment.bytes)?;
            }
            self.copy_details(number, &segment.bytes, &destination)?;
        }
        Ok(destination.sync_entries()?)
    }
}
