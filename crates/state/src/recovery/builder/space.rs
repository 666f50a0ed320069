//! Makes room for the target on a volume that cannot hold the previously stored state too.

use std::time::Duration;

use heronfield_storage::IoError;

use super::segments::get_window_size;
use super::{StateBuilder, get_mean_record_size};
use crate::StateAction;
use crate::recovery::Resources;
use crate::recovery::expiry::{FileReuse, list_expired_files, remove_expired_files};

impl StateBuilder {
    /// Expires a few of the files that the target does not need if free space is short, and returns
    /// whether it did.
    pub(super) fn release_space(
        &mut self,
        resources: &mut Resources,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<bool, IoError> {
        let directory = &resources.context.directory;
        if now < self.next_release
            || directory.file_system.get_free_space(&directory.path)?
                >= self.get_required_space(resources)
        {
            return Ok(false);
        }
        let summary = &self.target.summary;
        let files = list_expired_files(&resources.context, summary)?;
        resources.invalidate_stored_state(&files)?;
        let context = &resources.context;
        let removed_count =
            remove_expired_files(context, summary, &files, FileReuse::Never, actions)?;
        if removed_count == 0 {
            if !files.is_empty() {
                context.prepare_archive()?;
            }
            self.next_release = now + context.config.removal_delay;
        }
        Ok(removed_count > 0)
    }

    /// Returns `low_disk_bytes` plus twice what one step may write: a window of segments and an image.
    fn get_required_space(&self, resources: &Resources) -> u64 {
        let context = &resources.context;
        let record_count = get_window_size(resources) as u64 * context.geometry.get_segment_size();
        let images = context.images.read();
        let image_bytes =
            (images.values().next_back()).map_or(0, |layout| layout.get_file_length());
        let step_bytes =
            record_count * get_mean_record_size(&self.target.summary) + image_bytes as u64;
        context.config.low_disk_bytes.saturating_add(2 * step_bytes)
    }
}
