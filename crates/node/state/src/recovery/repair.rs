//! Replaces damaged segments, base images and partitions of the id index while execution continues.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use heronfield_pipeline::StateEvent;
use heronfield_protocol::StateSummary;
use heronfield_state_files::directory::StateFile;
use heronfield_state_files::history::Segment;
use heronfield_storage::{AlignedBuffer, IoError};

use super::Resources;
use super::id_download::PartitionDownload;
use crate::context::RecoveryContext;
use crate::internal::Message;
use crate::{StageId, StateAction, StateCounter};

/// Fetches one file at a time, in rotation. The history stage rewrites the open segment from memory.
#[derive(Debug, Default)]
pub struct Repair {
    damaged: BTreeSet<StateFile>,
    /// The file that is being fetched.
    current: Option<StateFile>,
    /// The last file whose download has stalled. The files after it come first.
    stalled: Option<StateFile>,
    /// The count of valid answers when the download last made progress, and that time.
    progress: (u64, Duration),
}

impl Repair {
    /// Notes that `file` failed verification.
    pub fn add_file(
        &mut self,
        context: &RecoveryContext,
        file: StateFile,
        actions: &mut Vec<StateAction>,
    ) {
        if self.damaged.insert(file) {
            tracing::error!(
                file = file.get_name(),
                "a file is damaged and will be fetched"
            );
            context
                .images
                .write()
                .retain(|image, _| StateFile::Image(image.record_count) != file);
            actions.push(self.build_alarm());
            if let StateFile::Segment(number) = file
                && number >= context.store.get_certified_segment_count()
            {
                actions.push(Message::RewriteSegment(number).address_to(StageId::History));
            }
        }
    }

    /// Notes that the history stage has repaired the open segment `number`.
    pub fn finish_rewrite(&mut self, number: u64, actions: &mut Vec<StateAction>) {
        if self.damaged.remove(&StateFile::Segment(number)) {
            actions.push(StateAction::Count(StateCounter::Repaired));
            actions.push(self.build_alarm());
        }
    }

    /// Completes the current repair if it can, and starts the next. `summary` is the newest certified.
    pub fn advance_repair(
        &mut self,
        resources: &mut Resources,
        summary: &StateSummary,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), IoError> {
        let damaged_count = self.damaged.len();
        let context = Arc::clone(&resources.context);
        for file in self
            .damaged
            .extract_if(.., |&file| !is_needed(&context, summary, file))
        {
            // Expiry archives a segment that has an index without reading it.
            context
                .store
                .history
                .remove_segments(|number| StateFile::Segment(number) == file);
        }
        if finish_download(resources, actions)? {
            actions.push(StateAction::Count(StateCounter::Repaired));
            self.damaged.retain(|&file| Some(file) != self.current);
        }
        if self
            .current
            .take_if(|file| !self.damaged.contains(file))
            .is_some()
        {
            resources.downloads.cancel_all();
        }
        self.abandon_if_stalled(resources, summary, now)?;
        let mut files = Vec::from_iter(self.damaged.iter().copied());
        files.sort_by_key(|&file| Some(file) <= self.stalled);
        for file in files {
            if self.current.is_none() {
                self.start_download(resources, summary, file)?;
            }
        }
        if self.damaged.len() != damaged_count {
            actions.push(self.build_alarm());
        }
        Ok(())
    }

    /// Leaves the downloads to another user, until the next [`Self::advance_repair`].
    pub fn cancel_download(&mut self, resources: &mut Resources) {
        resources.downloads.cancel_all();
        self.current = None;
    }

    /// Returns the files that await repair.
    pub fn list_files(&self) -> Vec<StateFile> {
        self.damaged.iter().copied().collect()
    }

    fn abandon_if_stalled(
        &mut self,
        resources: &mut Resources,
        summary: &StateSummary,
        now: Duration,
    ) -> Result<(), IoError> {
        let (context, downloads) = (&resources.context, &mut resources.downloads);
        if self.current.is_none() || self.progress.0 != downloads.valid_answer_count {
            self.progress = (downloads.valid_answer_count, now);
        }
        let deadline = self.progress.1 + downloads.get_stall_timeout();
        let Some(file) = self.current.filter(|_| now >= deadline) else {
            return Ok(());
        };
        let [newer, older] = summary.images;
        // A peer that has recovered through a state transfer has only the newer image.
        if file == StateFile::Image(older.record_count) && context.get_image(newer).is_some() {
            tracing::warn!(
                file = file.get_name(),
                "removing a damaged image that no peer supplies"
            );
            context.store.directory.remove_file(file)?;
            self.damaged.remove(&file);
        } else if self.damaged.len() == 1 {
            return Ok(());
        }
        downloads.cancel_all();
        (self.current, self.stalled, self.progress.1) = (None, Some(file), now);
        Ok(())
    }

    fn start_download(
        &mut self,
        resources: &mut Resources,
        summary: &StateSummary,
        file: StateFile,
    ) -> Result<(), IoError> {
        let (context, downloads) = (&resources.context, &mut resources.downloads);
        let mut images = summary.images.into_iter();
        if let Some(image) = images.find(|image| StateFile::Image(image.record_count) == file) {
            downloads.start_image(image);
            self.current = Some(file);
        } else if let StateFile::IdPartition(name) = file
            && let Some(partition) = context.store.ids.find_partition(name..=name)
        {
            downloads.start_id_partition(partition.reference)?;
            self.current = Some(file);
        } else if let StateFile::Segment(number) = file
            && number < context.geometry.get_segment_number(summary.record_count)
            && let Some(target) = context.store.find_segment_target(summary, number)
        {
            let local = Segment::read_file(&context.store.directory, context.geometry, target)?;
            if local.matches_target(target) {
                self.damaged.remove(&file);
            } else {
                downloads.start_segment(target, local);
                self.current = Some(file);
            }
        }
        Ok(())
    }

    /// Returns the alarm that lists the damaged files, or that clears it.
    pub fn build_alarm(&self) -> StateAction {
        let names: Vec<_> = self.damaged.iter().map(|file| file.get_name()).collect();
        StateAction::Event(StateEvent::Alarm {
            kind: "state_damaged",
            text: (!names.is_empty()).then(|| format!("awaiting repair: {}", names.join(", "))),
        })
    }
}

fn is_needed(context: &RecoveryContext, summary: &StateSummary, file: StateFile) -> bool {
    match file {
        StateFile::Segment(number) => {
            number
                >= context
                    .geometry
                    .get_segment_number(summary.get_first_stored_index())
        }
        StateFile::Image(record_count) => record_count >= summary.images[1].record_count,
        StateFile::IdPartition(name) => {
            let partition = context.store.ids.find_partition(name..=name);
            let index = context.store.ids.find_certified_index(summary);
            partition.is_some_and(|partition| partition.is_damaged())
                && index.is_none_or(|index| !index.manifest.has_dropped_file(file))
        }
        _ => false,
    }
}

/// Replaces the file whose download is complete, and returns whether there was one.
fn finish_download(
    resources: &mut Resources,
    actions: &mut Vec<StateAction>,
) -> Result<bool, IoError> {
    if let Some(download) = resources.downloads.take_id_partitions().pop() {
        PartitionDownload::finish_downloads(&resources.context, &[download])?;
        actions.push(StateAction::Count(StateCounter::IdPartitionFetched));
    } else if let Some(download) = resources.downloads.take_segments().pop() {
        let directory = &resources.context.store.directory;
        let (_, file) = download.finish_download(directory, AlignedBuffer::default())?;
        directory.commit_files(file.map(Ok))?;
    } else {
        return resources.downloads.finish_image();
    }
    resources.context.store.directory.sync_entries()?;
    Ok(true)
}
