//! Copies one certified checkpoint.

use std::path::Path;
use std::sync::Arc;

use heronfield_protocol::merkle::compute_root;
use heronfield_protocol::{ImageRef, StateSummary, Statement};
use heronfield_state_files::certified::{CertifiedState, read_certified_state};
use heronfield_state_files::directory::{Directory, StateFile};
use heronfield_state_files::history::Segment;
use heronfield_state_files::ids::IdManifest;
use heronfield_state_files::image::{PartialImage, open_image};

use super::ids::read_manifest;
use super::inventory::{build_open_target, list_stored_segments};
use super::verification::has_intact_image;
use super::{OfflineError, StoredState};

impl StoredState {
    /// Writes a verified copy of the state to the directory `path`, which a replica can then load.
    ///
    /// Over an earlier backup, only what has changed is written. The checkpoint file is replaced
    /// last, so an interrupted run leaves the earlier backup usable. `report_progress` gets the
    /// segments done and their total. After [`OfflineError::MissingDetails`] the backup is usable.
    pub fn write_backup(
        &self,
        path: &Path,
        report_progress: impl FnMut(u64, u64),
    ) -> Result<(), OfflineError> {
        let destination = Directory::new(Arc::clone(&self.directory.file_system), path)
            .with_reserved_bytes(self.reserved_bytes);
        let earlier = self.prepare_destination(&destination)?;
        // Its open segment is removed even if it has expired, and a view reset may have dropped it.
        if let Some(earlier) = &earlier
            && earlier.get_reset_number() != self.certified.get_reset_number()
            && !self.contains_open_segment(&earlier.summary)?
        {
            return Err(OfflineError::UnrelatedBackup(destination.path));
        }
        let id_manifest = self.read_id_manifest()?;
        let read_earlier =
            |earlier: &CertifiedState| read_manifest(&destination, self.geometry, &earlier.summary);
        let earlier_manifest = earlier.as_ref().map(read_earlier).transpose()?.flatten();
        let has_file = |manifest: &Option<IdManifest>, file| {
            manifest
                .as_ref()
                .is_some_and(|manifest| manifest.has_file(file))
        };
        // A read error may be transient, and the earlier backup may then need any of the files.
        let is_earlier_unreadable = match &earlier {
            Some(earlier) => earlier.summary.ids_root.is_some() && earlier_manifest.is_none(),
            None => destination.list_files()?.contains(&StateFile::Checkpoint),
        };
        // An interrupted run has left files that neither checkpoint needs.
        remove_unneeded_files(&destination, |file| {
            let mut states = earlier.iter().chain([&self.certified]);
            is_earlier_unreadable
                || states.any(|state| self.is_part_of(&state.summary, file))
                || has_file(&earlier_manifest, file)
                || has_file(&id_manifest, file)
        })?;
        let (image_file, missing_count) =
            self.copy_checkpoint(id_manifest.as_ref(), &destination, report_progress)?;
        remove_unneeded_files(&destination, |file| match file {
            StateFile::Image(_) => file == image_file,
            _ => self.is_part_of(self.get_summary(), file) || has_file(&id_manifest, file),
        })?;
        match missing_count {
            0 => Ok(()),
            _ => Err(OfflineError::MissingDetails(missing_count)),
        }
    }

    /// Returns whether `file` is a segment, its details or an image of the state with `summary`.
    fn is_part_of(&self, summary: &StateSummary, file: StateFile) -> bool {
        match file {
            StateFile::Segment(number) | StateFile::Details(number) => {
                list_stored_segments(self.geometry, summary).contains(&number)
            }
            StateFile::Image(count) => summary
                .images
                .iter()
                .any(|image| image.record_count == count),
            _ => false,
        }
    }

    /// Like [`Self::write_backup`], into a replica's state directory. The replica moves the expired
    /// segments to its archive. If space is short, this does so first; without `archive_path` it
    /// discards them.
    pub fn restore_state(
        &self,
        path: &Path,
        archive_path: Option<&Path>,
        report_progress: impl FnMut(u64, u64),
    ) -> Result<(), OfflineError> {
        let open_directory = |path| Directory::new(Arc::clone(&self.directory.file_system), path);
        let destination = open_directory(path);
        self.prepare_destination(&destination)?;
        self.release_space(&destination, archive_path.map(open_directory).as_ref())?;
        let (_, missing_count) = self.copy_checkpoint(
            self.read_id_manifest()?.as_ref(),
            &destination,
            report_progress,
        )?;
        if missing_count > 0 {
            tracing::warn!(
                missing_count,
                "the backup lacks payment details; the replica will ask its peers"
            );
        }
        Ok(())
    }

    /// Returns the state that `destination` holds, which this one must continue.
    fn prepare_destination(
        &self,
        destination: &Directory,
    ) -> Result<Option<CertifiedState>, OfflineError> {
        destination.prepare_directory()?;
        match read_certified_state(destination, &self.committee, &self.opening)? {
            Some(earlier) if !self.is_extension_of(&earlier)? => {
                Err(OfflineError::UnrelatedBackup(destination.path.clone()))
            }
            earlier => Ok(earlier),
        }
    }

    /// Returns the name of the image that it has copied, and the number of payment details that are missing.
    fn copy_checkpoint(
        &self,
        id_manifest: Option<&IdManifest>,
        destination: &Directory,
        mut report_progress: impl FnMut(u64, u64),
    ) -> Result<(StateFile, usize), OfflineError> {
        let mut missing_count = 0;
        // What a running replica drops first is copied first, and what needs no source comes last.
        let image_file = self.copy_image(&self.get_summary().images, destination)?;
        let copy_new = |manifest| self.copy_new_partitions(manifest, destination);
        let unverified_partitions = id_manifest.map(copy_new).transpose()?.unwrap_or_default();
        let numbers = self.get_first_stored_segment()..self.get_segment_count();
        for number in numbers.clone() {
            let segment = self.copy_segment(number, destination)?;
            missing_count += self.copy_details(number, &segment.bytes, destination)?;
            report_progress(number + 1 - numbers.start, numbers.end - numbers.start);
        }
        self.repair_partitions(&unverified_partitions, destination)?;
        id_manifest.map_or(Ok(()), |manifest| manifest.write_file(destination))?;
        destination.sync_entries()?;
        self.write_checkpoint(destination)?;
        Ok((image_file, missing_count))
    }

    /// Empty blocks advance the checkpoint without a record, and a view reset may drop records, so
    /// both the position and the history are compared.
    fn is_extension_of(&self, earlier: &CertifiedState) -> Result<bool, OfflineError> {
        let (summary, geometry) = (&earlier.summary, self.geometry);
        let number = geometry.get_segment_number(summary.record_count);
        if earlier.checkpoint.get_position() > self.get_checkpoint().get_position()
            || summary.record_count > self.get_summary().record_count
            || compute_root(&self.sealed_roots[..number as usize]) != summary.sealed_root
        {
            return Ok(false);
        }
        // The copy does not replace an open segment that has expired since.
        Ok(number < self.get_first_stored_segment() || self.contains_open_segment(summary)?)
    }

    /// Returns whether the open segment of the earlier `summary` is a prefix of this history's.
    /// That is unknown, and `false`, if it has expired and is in no archive.
    fn contains_open_segment(&self, summary: &StateSummary) -> Result<bool, OfflineError> {
        let target = build_open_target(self.geometry, summary);
        if target.record_count == 0 {
            return Ok(true);
        }
        let segment = match target.number < self.get_first_stored_segment() {
            true => self.read_segment(target.number)?,
            false => Some(self.read_required_segment(target.number)?),
        };
        Ok(segment.is_some_and(|segment| {
            Segment::scan_bytes(self.geometry, target, segment.bytes).matches_target(target)
        }))
    }

    /// Copies the first of `images` that is on disk, unless `destination` has it intact, and returns its name.
    pub(super) fn copy_image(
        &self,
        images: &[ImageRef],
        destination: &Directory,
    ) -> Result<StateFile, OfflineError> {
        for &image in images {
            let Some((layout, file)) = open_image(&self.directory, self.geometry, image)? else {
                continue;
            };
            let name = StateFile::Image(image.record_count);
            if has_intact_image(destination, self.geometry, image)?
                && let Some(intact_file) = destination.open_file(name)?
            {
                // Another program may have left it unsynced.
                intact_file.sync_data()?;
                return Ok(name);
            }
            destination.check_free_space(layout.get_file_length() as u64)?;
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

    fn copy_segment(&self, number: u64, destination: &Directory) -> Result<Segment, OfflineError> {
        let file = StateFile::Segment(number);
        match self
            .read_exact_segment(destination, number)?
            .zip(destination.open_file(file)?)
        {
            // A killed replica or another program may have left it unsynced.
            Some((segment, intact_file)) => Ok(intact_file.sync_data().map(|()| segment)?),
            None => {
                let segment = self.read_required_segment(number)?;
                destination.replace_file(file, &segment.bytes)?;
                Ok(segment)
            }
        }
    }

    fn read_required_segment(&self, number: u64) -> Result<Segment, OfflineError> {
        self.read_segment(number)?
            .ok_or_else(|| self.report_bad_file(StateFile::Segment(number)))
    }
}

/// Removes the segments, details, images and files of the id index in `directory` for which `is_needed` returns false.
fn remove_unneeded_files(
    directory: &Directory,
    is_needed: impl Fn(StateFile) -> bool,
) -> Result<(), OfflineError> {
    let is_unneeded = |&file: &StateFile| {
        matches!(
            file,
            StateFile::Segment(_)
                | StateFile::Details(_)
                | StateFile::Image(_)
                | StateFile::PartialImage(_)
                | StateFile::IdManifest(_)
                | StateFile::IdPartition(_)
        ) && !is_needed(file)
    };
    // An interruption must leave no segment without its details, which an audit reports as damage.
    let (segments, other_files): (Vec<_>, Vec<_>) = (directory.list_files()?.into_iter())
        .filter(is_unneeded)
        .partition(|file| matches!(file, StateFile::Segment(_)));
    for files in [segments, other_files] {
        files
            .into_iter()
            .try_for_each(|file| directory.remove_file(file))?;
        directory.sync_entries()?;
    }
    Ok(())
}
