//! Copies one certified checkpoint.

use std::path::Path;
use std::sync::Arc;

use heronfield_protocol::StateSummary;
use heronfield_protocol::merkle::compute_root;

use super::{OfflineError, StoredState};
use crate::certified::{CheckpointWriter, ClaimedState};
use crate::directory::{Directory, StateFile};
use crate::history::Segment;
use crate::image::{PartialImage, open_image};

impl StoredState {
    /// Writes a verified copy of the state to the directory `path`, which a replica can then load.
    ///
    /// Over an earlier backup, only what has changed is written. The checkpoint file is replaced
    /// last, so an interrupted run leaves the earlier backup usable. `report_progress` gets the
    /// segments done and their total.
    pub fn write_backup(
        &self,
        path: &Path,
        mut report_progress: impl FnMut(u64, u64),
    ) -> Result<(), OfflineError> {
        let destination = Directory::new(Arc::clone(&self.directory.file_system), path);
        destination.prepare_directory()?;
        if let Some(earlier) = ClaimedState::read_file(&destination)?
            && !self.is_extension_of(&earlier.summary)
        {
            return Err(OfflineError::UnrelatedBackup(destination.path));
        }
        let image_file = self.copy_image(&destination)?;
        let numbers = self.get_first_stored_segment()..self.get_segment_count();
        for number in numbers.clone() {
            self.copy_segment(number, &destination)?;
            report_progress(number + 1 - numbers.start, numbers.end - numbers.start);
        }
        destination.sync_entries()?;
        let get_roots = |start| self.sealed_roots[start..].to_vec();
        CheckpointWriter::default().write_state(
            &destination,
            &self.certified.to_claim(),
            get_roots,
        )?;
        for file in destination.list_files()? {
            let is_obsolete = match file {
                StateFile::Segment(number) => !numbers.contains(&number),
                StateFile::Image(_) | StateFile::PartialImage(_) => file != image_file,
                _ => false,
            };
            if is_obsolete {
                destination.remove_file(file)?;
            }
        }
        Ok(destination.sync_entries()?)
    }

    fn is_extension_of(&self, earlier: &StateSummary) -> bool {
        let sealed_count = self.geometry.get_segment_number(earlier.record_count) as usize;
        earlier.record_count <= self.get_summary().record_count
            && compute_root(&self.sealed_roots[..sealed_count]) == earlier.sealed_root
    }

    /// Copies the newest image that is on disk, and returns its name.
    fn copy_image(&self, destination: &Directory) -> Result<StateFile, OfflineError> {
        let images = self.get_summary().images;
        for image in images {
            let Some((layout, file)) = open_image(&self.directory, self.geometry, image)? else {
                continue;
            };
            let name = StateFile::Image(image.record_count);
            let mut partial = PartialImage::create_file(destination, layout)?;
            for index in 0..partial.layout.get_chunk_count() {
                let bytes = self
                    .directory
                    .read_open_range(&*file, partial.layout.get_chunk_range(index))?;
                if !partial.layout.verify_chunk(index, &bytes) {
                    return Err(self.report_bad_file(name));
                }
                partial.write_chunk(index, &bytes)?;
            }
            partial.finish_file(destination)?;
            return Ok(name);
        }
        Err(self.report_bad_file(StateFile::Image(images[0].record_count)))
    }

    fn copy_segment(&self, number: u64, destination: &Directory) -> Result<(), OfflineError> {
        let (target, file) = (self.get_segment_target(number), StateFile::Segment(number));
        if !Segment::read_file(destination, self.geometry, target)?.matches_target(target) {
            let segment = self
                .read_segment(number)?
                .ok_or_else(|| self.report_bad_file(file))?;
            destination.replace_file(file, &segment.bytes)?;
        }
        Ok(())
    }
}
