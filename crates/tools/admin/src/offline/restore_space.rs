//! Makes room for a restore on a volume that cannot hold the expired state too.

use heronfield_state_files::details::{DetailsFile, MAX_SPAN_BYTES};
use heronfield_state_files::directory::{Directory, StateFile};
use heronfield_state_files::history::Segment;
use heronfield_state_files::ids::IdManifest;
use heronfield_storage::IoError;

use super::{OfflineError, StoredState};

impl StoredState {
    /// Moves the files that this state has left behind out of `destination`, if the copy would take
    /// over half of its free space. Removes nothing if the copy would fail anyway.
    pub(super) fn release_space(
        &self,
        destination: &Directory,
        archive: Option<&Directory>,
    ) -> Result<(), OfflineError> {
        let get_free_space = || destination.file_system.get_free_space(&destination.path);
        let manifest = self.read_id_manifest()?;
        let required_bytes = self.compute_required_space(manifest.as_ref(), destination)?;
        if get_free_space()? / 2 >= required_bytes {
            return Ok(());
        }
        self.verify_loadable()?;
        let mut files = destination.list_files()?;
        files.retain(|&file| {
            self.is_expired(file)
                || manifest
                    .iter()
                    .any(|manifest| manifest.has_dropped_file(file))
        });
        if let Some(archive) = archive {
            archive.prepare_directory()?;
            for file in std::mem::take(&mut files) {
                files.extend(
                    self.archive_file(destination, archive, file)?
                        .then_some(file),
                );
            }
            archive.sync_entries()?;
        }
        let mut available_bytes = get_free_space()?;
        for &file in &files {
            // An archive on the same volume holds another link.
            if let Some(handle) = destination.open_file(file)?
                && !handle.has_several_links()?
            {
                available_bytes += handle.get_length()?;
            }
        }
        if available_bytes < required_bytes {
            return Err(OfflineError::InsufficientSpace {
                path: destination.path.clone(),
                required_bytes,
                available_bytes,
            });
        }
        files
            .into_iter()
            .try_for_each(|file| destination.remove_file(file))?;
        Ok(destination.sync_entries()?)
    }

    /// Returns the bytes that the copy adds, with the temporary file of a replacement.
    fn compute_required_space(
        &self,
        id_manifest: Option<&IdManifest>,
        destination: &Directory,
    ) -> Result<u64, IoError> {
        let (mut added_bytes, mut max_replaced_bytes) = (0, 0);
        for file in self.directory.list_files()? {
            let is_copied = match file {
                StateFile::Index(_) => false,
                StateFile::IdManifest(_) | StateFile::IdPartition(_) => {
                    id_manifest.is_some_and(|manifest| manifest.has_file(file))
                }
                _ => !self.is_expired(file),
            };
            if is_copied {
                let length = self.directory.get_file_length(file)?;
                let replaced_bytes = destination.get_file_length(file)?.min(length);
                added_bytes += length - replaced_bytes;
                max_replaced_bytes = replaced_bytes.max(max_replaced_bytes);
            }
        }
        Ok(added_bytes + max_replaced_bytes)
    }

    fn is_expired(&self, file: StateFile) -> bool {
        let first_image = self.get_summary().images[1].record_count;
        file.is_before(self.get_first_stored_segment(), first_image)
    }

    /// Gives `archive` a copy of `file` if that is a segment or its details, under another name if it is an
    /// incomplete segment. Returns whether `file` may be removed.
    fn archive_file(
        &self,
        source: &Directory,
        archive: &Directory,
        file: StateFile,
    ) -> Result<bool, IoError> {
        let number = match file {
            StateFile::Segment(number) => number,
            StateFile::Details(number) => {
                let details = DetailsFile {
                    directory: source,
                    number,
                };
                // If the archive has such a file too, the replica merges the two.
                return Ok(details.share_with(archive)?.is_some() || is_copy(details, archive)?);
            }
            _ => return Ok(true),
        };
        let target = self.get_segment_target(number);
        let name = match Segment::read_file(source, self.geometry, target)?.matches_target(target) {
            true => file,
            false => StateFile::PartialSegment(number),
        };
        match source.share_file(file, archive, name) {
            // The replica fetches it as a gap.
            Err(error) if error.is_damage() && error.path == source.get_path(file) => Ok(true),
            result => result.map(|()| true),
        }
    }
}

/// Returns whether `archive` has the contents of `file`, as after a restore that has failed.
fn is_copy(file: DetailsFile<'_>, archive: &Directory) -> Result<bool, IoError> {
    let copy = DetailsFile {
        directory: archive,
        ..file
    };
    for start in (0..file.get_length()?).step_by(MAX_SPAN_BYTES as usize) {
        let [bytes, copied_bytes] =
            [file, copy].map(|file| file.read_range(start..start + MAX_SPAN_BYTES));
        if !matches!((bytes, copied_bytes), (Ok(bytes), Ok(copied_bytes)) if copied_bytes.starts_with(&bytes))
        {
            return Ok(false);
        }
    }
    copy.sync_file().map(|()| true)
}
