//! Makes room for the target on a volume that cannot hold the previously stored state too.

use std::sync::Arc;
use std::time::Duration;

use heronfield_state_files::certified::{get_withdrawn_checkpoint_path, read_certificate_file};
use heronfield_state_files::directory::StateFile;
use heronfield_storage::IoError;

use super::segments::get_window_size;
use super::{StateBuilder, get_mean_record_size};
use crate::recovery::Resources;
use crate::recovery::expiry::{
    FileReuse, check_backlog, list_expired_files, probe_segment_expiry, remove_expired_files,
};
use crate::{StateAction, StateError};

impl StateBuilder {
    /// Expires a few of the files that the target does not need if free space is short, and returns
    /// whether it did.
    pub(super) fn release_space(
        &mut self,
        resources: &mut Resources,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<bool, StateError> {
        if now < self.next_release || !self.is_space_short(resources)? {
            return Ok(false);
        }
        if self.remove_dropped_files(resources)? || self.remove_dropped_id_files(resources)? {
            return Ok(true);
        }
        let summary = &self.target.summary;
        let mut files = list_expired_files(&resources.context, summary)?;
        let expired_count = files.len();
        if files.iter().any(|&file| resources.is_stored_file(file)) {
            if self.should_remove_stored_state(resources, &files)? {
                resources.invalidate_stored_state()?;
            }
            files.retain(|&file| !resources.is_stored_file(file));
        }
        let context = &resources.context;
        let removed_count =
            remove_expired_files(context, summary, &files, FileReuse::Never, actions)?;
        if removed_count == 0 {
            if expired_count > 0 {
                context.archive.prepare_directory()?;
                // A deleted directory exists again now.
                if std::mem::replace(&mut self.is_release_blocked, true) {
                    check_backlog(context, || Ok(files))?;
                }
            }
            self.next_release = now + context.config.removal_delay;
        }
        self.is_release_blocked &= removed_count == 0;
        Ok(removed_count > 0)
    }

    pub(super) fn is_space_short(&self, resources: &Resources) -> Result<bool, IoError> {
        let directory = &resources.context.store.directory;
        let free_bytes = directory.file_system.get_free_space(&directory.path)?;
        Ok(free_bytes < self.get_required_space(resources))
    }

    /// Removes the files beyond the target of a state that a view reset has withdrawn, and returns
    /// whether there were any. Their records may not be part of the history, so they are not archived.
    fn remove_dropped_files(&self, resources: &Resources) -> Result<bool, StateError> {
        let context = &resources.context;
        let (directory, record_count) =
            (&context.store.directory, self.target.summary.record_count);
        let last_number = context.geometry.get_segment_number(record_count);
        let mut files = directory.list_files()?;
        files.retain(|&file| match file {
            StateFile::Segment(number) | StateFile::Details(number) => number > last_number,
            StateFile::Index(span) => span.get_segment_numbers().start > last_number,
            StateFile::Image(count) => count > record_count,
            _ => false,
        });
        let path = get_withdrawn_checkpoint_path(&directory.path);
        if files.is_empty()
            || read_certificate_file(directory, &path, &context.get_committee(), &context.opening)?
                .is_none_or(|withdrawn| withdrawn.summary.record_count <= record_count)
        {
            return Ok(false);
        }
        tracing::warn!("free space is short; the withdrawn state beyond the target is removed");
        context
            .images
            .write()
            .retain(|image, _| image.record_count <= record_count);
        files
            .into_iter()
            .try_for_each(|file| directory.remove_file(file))?;
        Ok(true)
    }

    /// Removes the files of earlier id indexes, and returns whether there were any. Those of the stored
    /// state stay unless the target's index needs their space.
    fn remove_dropped_id_files(&self, resources: &mut Resources) -> Result<bool, IoError> {
        let Some(manifest) = &self.id_load.manifest else {
            return Ok(false);
        };
        let store = Arc::clone(&resources.context.store);
        let mut files = store.directory.list_files()?;
        files.retain(|&file| manifest.has_dropped_file(file));
        if let Some(stored) = resources.stored_summary {
            let end_segment = store.ids.get_end_segment(stored.first_retained_index);
            let is_later = |file: &StateFile| match *file {
                StateFile::IdPartition(name) => name.step >= end_segment,
                _ => *file > StateFile::IdManifest(end_segment),
            };
            let free_bytes = store
                .directory
                .file_system
                .get_free_space(&store.directory.path)?;
            match files.iter().all(is_later)
                || free_bytes >= self.id_load.count_missing_bytes(resources)
            {
                true => files.retain(is_later),
                false => resources.invalidate_stored_state()?,
            }
        }
        if resources.stored_summary.is_none() {
            store.ids.remove_earlier_indexes(manifest);
        }
        files
            .iter()
            .try_for_each(|&file| store.directory.remove_file(file))?;
        Ok(!files.is_empty())
    }

    /// Returns whether the space that the expiry of `files` frees is worth the stored state.
    fn should_remove_stored_state(
        &self,
        resources: &Resources,
        files: &[StateFile],
    ) -> Result<bool, IoError> {
        let (context, summary) = (&resources.context, &self.target.summary);
        let result = probe_segment_expiry(context, files);
        match context.archive.tolerate_removal(result)? {
            None => return Ok(false),
            Some(true) => return Ok(true),
            Some(false) => {}
        }
        // Only the images and the earlier id index free space, so they must be both necessary and sufficient.
        let directory = &context.store.directory;
        let (mut freed_bytes, mut max_image_bytes) = (0, 0);
        for &file in files {
            if matches!(file, StateFile::Image(_) | StateFile::PartialImage(_))
                && let Some(handle) = directory.open_file(file)?
            {
                let length = handle.get_length()?;
                max_image_bytes = length.max(max_image_bytes);
                freed_bytes += if handle.has_several_links()? {
                    0
                } else {
                    length
                };
            }
        }
        if let Some(manifest) = &self.id_load.manifest {
            for file in directory.list_files()? {
                if manifest.has_dropped_file(file) {
                    freed_bytes += directory.get_file_length(file)?;
                }
            }
        }
        let (completed_count, record_count) = self.count_records(context);
        let history_bytes = (record_count - completed_count) * get_mean_record_size(summary);
        let missing_bytes = history_bytes
            + self.id_load.count_missing_bytes(resources)
            + if context.has_any_image(&summary.images) {
                0
            } else {
                max_image_bytes
            };
        let free_bytes = directory.file_system.get_free_space(&directory.path)?;
        Ok(free_bytes < missing_bytes + self.get_step_size(resources)
            && missing_bytes <= free_bytes + freed_bytes)
    }

    /// Returns `low_disk_bytes` plus twice what one step may write.
    fn get_required_space(&self, resources: &Resources) -> u64 {
        resources
            .context
            .config
            .low_disk_bytes
            .saturating_add(2 * self.get_step_size(resources))
    }

    /// Returns the bytes that one step may write: a window of segments and an image.
    fn get_step_size(&self, resources: &Resources) -> u64 {
        let context = &resources.context;
        let record_count = get_window_size(resources) as u64 * context.geometry.get_segment_size();
        let images = context.images.read();
        let image_bytes = images
            .values()
            .next_back()
            .map_or(0, |layout| layout.get_file_length());
        record_count * get_mean_record_size(&self.target.summary) + image_bytes as u64
    }
}
