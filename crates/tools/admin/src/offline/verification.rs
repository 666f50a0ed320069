//! Verifies single files against the certificate, and that a replica can load the state.

use heronfield_protocol::ImageRef;
use heronfield_state_files::directory::{Directory, StateFile};
use heronfield_state_files::history::{Geometry, Segment};
use heronfield_state_files::image::open_image;
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use super::{OfflineError, StoredState};

impl StoredState {
    /// Verifies what a replica needs to load this state without a peer: the id index, one image and every
    /// retained segment, all in the state directory.
    pub fn verify_loadable(&self) -> Result<(), OfflineError> {
        let id_manifest = self.read_id_manifest()?;
        if !self.has_loadable_image()? {
            let newer = self.get_summary().images[0];
            return Err(self.report_bad_file(StateFile::Image(newer.record_count)));
        }
        let numbers = self.get_first_stored_segment()..self.get_segment_count();
        numbers.into_par_iter().try_for_each(|number| {
            let target = self.get_segment_target(number);
            let segment = Segment::read_file(&self.directory, self.geometry, target)?;
            segment
                .matches_target(target)
                .then_some(())
                .ok_or_else(|| self.report_bad_file(StateFile::Segment(number)))
        })?;
        self.verify_id_index(id_manifest)
    }

    /// Verifies each image of the checkpoint that has a file. At least one must have.
    pub(super) fn verify_images(&self) -> Result<(), OfflineError> {
        let (images, files) = (self.get_summary().images, self.directory.list_files()?);
        let mut result = Err(self.report_bad_file(StateFile::Image(images[0].record_count)));
        for image in images {
            let file = StateFile::Image(image.record_count);
            if files.contains(&file) {
                if !has_intact_image(&self.directory, self.geometry, image)? {
                    return Err(self.report_bad_file(file));
                }
                result = Ok(());
            }
        }
        result
    }

    /// Returns whether one of the two images is intact.
    pub(super) fn has_loadable_image(&self) -> Result<bool, OfflineError> {
        let is_intact = |image| has_intact_image(&self.directory, self.geometry, image);
        let [newer, older] = self.get_summary().images;
        Ok(is_intact(newer)? || is_intact(older)?)
    }

    /// Returns segment `number` if its file in `directory` matches the certificate. Other bytes may
    /// follow only the open segment.
    pub(super) fn read_exact_segment(
        &self,
        directory: &Directory,
        number: u64,
    ) -> Result<Option<Segment>, OfflineError> {
        let Some(file) = directory.open_file(StateFile::Segment(number))? else {
            return Ok(None);
        };
        let target = self.get_segment_target(number);
        let segment = Segment::read_file(directory, self.geometry, target)?;
        let is_exact = segment.matches_target(target)
            && (!segment.index.is_sealed() || file.get_length()? == segment.bytes.len() as u64);
        Ok(is_exact.then_some(segment))
    }
}

/// Returns whether `directory` has `image` with every chunk intact.
pub(super) fn has_intact_image(
    directory: &Directory,
    geometry: Geometry,
    image: ImageRef,
) -> Result<bool, OfflineError> {
    let Some((layout, file)) = open_image(directory, geometry, image)? else {
        return Ok(false);
    };
    Ok((0..layout.get_chunk_count()).into_par_iter().all(|index| {
        directory
            .read_open_range(&*file, layout.get_chunk_range(index))
            .is_ok_and(|bytes| layout.verify_chunk(index, &bytes))
    }))
}
