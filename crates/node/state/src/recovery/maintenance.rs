//! The background work on a loaded state: images, the stored certificate, expiry, repair and the archive.

use std::sync::Arc;
use std::time::Duration;

use heronfield_archive::ArchiveMaintenance;
use heronfield_pipeline::StateEvent;
use heronfield_protocol::{ImageRef, ReplicaIndex};
use heronfield_state_files::certified::{CertifiedState, CheckpointWriter};
use heronfield_state_files::directory::StateFile;
use heronfield_state_files::image::{ImageWriter, NewImage};
use heronfield_state_files::pacer::Pacer;
use heronfield_storage::IoError;

use super::Resources;
use super::archive_host::{StageHost, start_archive_maintenance};
use super::archive_schedule::ArchiveSchedule;
use super::disk_monitor::DiskMonitor;
use super::expiry::{Expiry, check_backlog, list_expired_files};
use super::id_maintenance::IdMaintenance;
use super::import_load::ImportLoad;
use super::repair::Repair;
use super::scrubber::Scrubber;
use crate::context::RecoveryContext;
use crate::internal::{ImportRequest, Message};
use crate::{StageId, StateAction, StateCounter, StateError};

/// A step writes the due chunks of an image up to the size of one default chunk, because chunks shrink with segments.
const IMAGE_STEP_BYTES: usize = 1 << 20;

/// See the module documentation.
pub struct Maintenance {
    context: Arc<RecoveryContext>,
    /// The newest state that has matched its certificate.
    matched: Arc<CertifiedState>,
    is_stored: bool,
    /// The newest earlier state that is not stored, and has an image on disk or with the writer. If an image takes
    /// longer than two intervals, `matched` no longer lists it when it is finished.
    fallback_state: Option<Arc<CertifiedState>>,
    next_store: Duration,
    image_writer: Option<ImageWriter>,
    /// The newest image is written first: once certified, it makes any between it and the current one unnecessary.
    next_image: Option<NewImage>,
    /// Those between them, until a matched state no longer needs them. Without one of its images, the last certified
    /// state could be neither stored nor served to the replicas that the next certificate needs.
    skipped_images: Vec<NewImage>,
    image_pacer: Pacer,
    expiry: Expiry,
    scrubber: Scrubber,
    ids: IdMaintenance,
    repair: Repair,
    /// It precedes every repair.
    import_load: Option<ImportLoad>,
    disk_monitor: DiskMonitor,
    /// `None` if expired segments are deleted.
    archive: Option<ArchiveMaintenance>,
    archive_schedule: ArchiveSchedule,
}

impl Maintenance {
    /// Starts on the `stored` state. `next_image` is one that the load has left to write.
    pub fn new(
        resources: &mut Resources,
        stored: Arc<CertifiedState>,
        next_image: Option<NewImage>,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<Self, IoError> {
        let context = Arc::clone(&resources.context);
        *context.stored_state.write() = Some(Arc::clone(&stored));
        let mut expiry = Expiry::default();
        expiry.schedule_removal(&context, stored.summary, now);
        let mut ids = IdMaintenance::default();
        ids.set_stored_state(&context, &stored.summary, now);
        let mut repair = Repair::default();
        actions.push(repair.build_alarm());
        let mut damaged_files = std::mem::take(&mut resources.damaged_files);
        let mut intact_images = Vec::from_iter(context.images.read().keys().copied());
        intact_images.extend(next_image.as_ref().map(|next| next.image));
        for image in intact_images {
            damaged_files.retain(|&file| file != StateFile::Image(image.record_count));
        }
        let mut scrubber = Scrubber::new(&context, stored.summary, now);
        let older_image = stored.summary.images[1];
        if next_image
            .as_ref()
            .is_none_or(|next| next.image != older_image)
        {
            scrubber.adopt_image(&context, older_image)?;
        }
        for file in damaged_files {
            repair.add_file(&context, file, actions);
        }
        Ok(Self {
            is_stored: true,
            fallback_state: None,
            next_store: now,
            image_writer: None,
            next_image,
            skipped_images: Vec::new(),
            image_pacer: Pacer::default(),
            expiry,
            scrubber,
            ids,
            repair,
            import_load: None,
            disk_monitor: DiskMonitor::new(&context, &stored.summary, now),
            archive: start_archive_maintenance(&context, &stored.summary),
            archive_schedule: ArchiveSchedule::default(),
            matched: stored,
            context,
        })
    }

    /// Returns the files that await repair.
    pub fn list_damaged_files(&self) -> Vec<StateFile> {
        self.repair.list_files()
    }

    /// Returns the newest image that is not yet written.
    pub fn take_unwritten_image(&mut self) -> Option<NewImage> {
        let started_image = self.image_writer.take().map(ImageWriter::suspend_writing);
        self.next_image.take().or(started_image)
    }

    /// Queues `image` for writing.
    pub fn add_image(&mut self, image: NewImage) {
        self.skipped_images.extend(self.next_image.replace(image));
    }

    /// Drops the skipped images that no state from the matched one on needs, and queues one that it lacks.
    fn review_skipped_images(&mut self) {
        let images = self.matched.summary.images;
        let has_image = self.context.has_any_image(&images);
        let min_record_count = images[0].record_count + u64::from(has_image);
        self.skipped_images
            .retain(|skipped| skipped.image.record_count >= min_record_count);
        if self.image_writer.is_none() && self.next_image.is_none() {
            let is_needed = |skipped: &mut NewImage| skipped.image == images[0];
            self.next_image = self.skipped_images.extract_if(.., is_needed).next();
        }
    }

    /// Queues `state` for storing.
    pub fn set_matched(&mut self, state: Arc<CertifiedState>) {
        if state.summary.seal.is_some() {
            // The next epoch waits for this state to be stored.
            self.next_store = Duration::ZERO;
        }
        let previous = std::mem::replace(&mut self.matched, state);
        let images = previous.summary.images;
        let is_being_written = |writer: &ImageWriter| images.contains(&writer.get_image());
        if !self.is_stored
            && (self.context.has_any_image(&images)
                || self.image_writer.as_ref().is_some_and(is_being_written))
        {
            self.fallback_state = Some(previous);
        }
        self.is_stored = false;
        self.review_skipped_images();
    }

    /// Queues `file` for repair.
    pub fn add_damaged_file(&mut self, file: StateFile, actions: &mut Vec<StateAction>) {
        self.repair.add_file(&self.context, file, actions);
    }

    /// Starts loading the index of `request`.
    pub fn start_import(&mut self, resources: &mut Resources, request: ImportRequest) {
        self.repair.cancel_download(resources);
        self.import_load = Some(ImportLoad::new(resources, request));
    }

    /// Notes that the history stage has repaired the open segment `number`.
    pub fn finish_rewrite(&mut self, number: u64, actions: &mut Vec<StateAction>) {
        self.repair.finish_rewrite(number, actions);
    }

    /// Continues with the peers of a new epoch.
    pub fn update_peers(&mut self) {
        if let Some(archive) = &mut self.archive {
            archive.replace_peers(&self.context.list_peers());
        }
    }

    /// Considers a peer's response that may belong to no download.
    pub fn handle_response(&mut self, sender: ReplicaIndex, request_id: u64, payload: &[u8]) {
        if let Some(archive) = &mut self.archive {
            archive.handle_response(sender, request_id, payload);
        }
    }

    /// Returns when [`Self::advance_jobs`] must next run, apart from the downloads' deadline.
    pub fn get_deadline(&self, resources: &Resources) -> Duration {
        if self.archive_schedule.is_archive_step_next {
            return Duration::ZERO;
        }
        let archive_deadlines = [
            self.archive
                .as_ref()
                .map(|archive| archive.get_deadline(resources.archive_downloads.get_deadline())),
            self.expiry.get_deadline(),
        ];
        let archive_deadline = archive_deadlines
            .into_iter()
            .flatten()
            .fold(self.disk_monitor.get_deadline(), Duration::min)
            .max(self.get_earliest_archive_step());
        let deadlines = [
            self.get_image_deadline(),
            self.find_storable_state().map(|_| self.next_store),
            self.scrubber.get_deadline(&self.context),
            self.ids.get_deadline(&self.context),
            self.import_load.as_ref().map(ImportLoad::get_deadline),
        ];
        deadlines
            .into_iter()
            .flatten()
            .fold(archive_deadline, Duration::min)
    }

    /// Does one step of each job that is due, either on the state's files or on the archive.
    pub fn advance_jobs(
        &mut self,
        resources: &mut Resources,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), StateError> {
        if self.archive_schedule.is_archive_step_next {
            self.advance_archive_jobs(resources, now, actions)?;
            if self.expiry.has_backlog(&self.context, now) {
                let (context, summary) = (&self.context, &self.scrubber.stored_summary);
                check_backlog(context, || list_expired_files(context, summary))?;
            }
            self.archive_schedule.is_archive_step_next = false;
            let deadline = self.get_deadline(resources);
            let deadline = resources
                .downloads
                .get_deadline()
                .map_or(deadline, |time| time.min(deadline));
            self.archive_schedule.finish_archive_step(deadline.max(now));
            return Ok(());
        }
        self.archive_schedule.start_state_step(now);
        self.advance_state_jobs(resources, now, actions)?;
        if self.archive.is_none() {
            return Ok(self.advance_archive_jobs(resources, now, actions)?);
        }
        self.archive_schedule.is_archive_step_next = self.get_earliest_archive_step() <= now;
        Ok(())
    }

    /// No checkpoint is stored without a recent image, so a slow archive must not starve its writer.
    fn get_earliest_archive_step(&self) -> Duration {
        self.get_image_deadline()
            .map_or(Duration::ZERO, |_| self.archive_schedule.deferred_until)
    }

    fn advance_state_jobs(
        &mut self,
        resources: &mut Resources,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), IoError> {
        let is_due = |deadline: Option<Duration>| deadline.is_some_and(|time| time <= now);
        if is_due(self.get_image_deadline()) {
            self.write_image_chunks(now, actions)?;
        }
        if self.next_store <= now
            && let Some(state) = self.find_storable_state().cloned()
        {
            let summary = state.summary;
            resources.store_state(&state)?;
            *self.context.stored_state.write() = Some(Arc::clone(&state));
            self.is_stored = Arc::ptr_eq(&state, &self.matched);
            self.fallback_state = None;
            self.scrubber.stored_summary = summary;
            self.next_store = now + self.context.config.certificate_interval;
            self.expiry.schedule_removal(&self.context, summary, now);
            self.ids.set_stored_state(&self.context, &summary, now);
            actions.push(StateAction::Event(StateEvent::Durable(state.checkpoint)));
            if summary.seal.is_some() {
                actions.push(Message::SealStored(state).address_to(StageId::Execution));
            }
        }
        match self.scrubber.scrub_next(&self.context, now) {
            // A new writer replaces the file with the roots in memory.
            Some(StateFile::SegmentRoots) => {
                tracing::error!("segment-roots is damaged and will be rewritten");
                resources.checkpoint_writer = CheckpointWriter::default();
                self.is_stored = false;
            }
            Some(file) => self.add_damaged_file(file, actions),
            None => {}
        }
        if let Some(file) = self.ids.advance_jobs(&self.context, now)? {
            self.add_damaged_file(file, actions);
        }
        resources.downloads.verify_answers(now, actions)?;
        if let Some(load) = &mut self.import_load
            && load.advance_load(resources, now, actions)?
        {
            self.import_load = None;
        }
        if self.import_load.is_none() {
            self.repair
                .advance_repair(resources, &self.matched.summary, now, actions)?;
        }
        resources.downloads.send_requests(now, actions);
        Ok(())
    }

    /// Advances the jobs that touch the archive, if there is one.
    fn advance_archive_jobs(
        &mut self,
        resources: &mut Resources,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), IoError> {
        let summary = self.matched.summary;
        if let Some(archive) = &mut self.archive {
            let downloads = &mut resources.archive_downloads;
            archive.restore_directory(now, &mut StageHost { downloads, actions })?;
        }
        self.expiry.remove_files(&self.context, now, actions)?;
        let has_backlog = self.archive.is_some() && self.expiry.has_backlog(&self.context, now);
        let result =
            self.disk_monitor
                .check_space(&self.context, &summary, has_backlog, now, actions);
        self.context.archive.tolerate_removal(result)?;
        if let Some(archive) = &mut self.archive {
            archive.set_speed(
                self.archive_schedule.is_slow,
                self.expiry.is_lagging(&self.context, now),
            );
            let has_free_space = self.disk_monitor.has_archive_space();
            let host = &mut StageHost {
                downloads: &mut resources.archive_downloads,
                actions,
            };
            let result = archive.advance_jobs(&summary, has_free_space, now, host);
            self.context.archive.tolerate_removal(result)?;
        }
        Ok(())
    }

    /// A certificate is stored only when a restart could load it.
    fn find_storable_state(&self) -> Option<&Arc<CertifiedState>> {
        let unstored = (!self.is_stored).then_some(&self.matched);
        let mut states = unstored.into_iter().chain(&self.fallback_state);
        states.find(|state| self.context.has_any_image(&state.summary.images))
    }

    /// Returns whether writing is a whole image behind, so that another image or the storing of `matched` waits for it.
    fn is_image_overdue(&self) -> bool {
        self.next_image.is_some() || !self.context.has_any_image(&self.matched.summary.images)
    }

    /// Writing is unpaced while it is overdue.
    fn get_image_deadline(&self) -> Option<Duration> {
        if self.image_writer.is_none() && self.next_image.is_none() {
            return None;
        }
        Some(match self.is_image_overdue() {
            true => Duration::ZERO,
            false => self.image_pacer.get_next_start(),
        })
    }

    /// Returns whether `image` precedes those of `matched`, and only delays them. No unstored state lists it, as after
    /// a restart with a long WAL, or the next epoch waits for `matched`.
    fn is_image_obsolete(&self, image: ImageRef) -> bool {
        let summary = &self.matched.summary;
        let lists_image = |state: &Arc<CertifiedState>| state.summary.images.contains(&image);
        image.record_count < summary.images[1].record_count
            && (summary.seal.is_some() || !self.fallback_state.as_ref().is_some_and(lists_image))
    }

    fn write_image_chunks(
        &mut self,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), IoError> {
        let context = &self.context;
        let Some(mut writer) = self.image_writer.take() else {
            let image = self.next_image.take().expect("an image is due");
            self.image_writer = Some(ImageWriter::start_image(
                &context.store.directory,
                &context.spare_images,
                image,
            )?);
            self.image_pacer = Pacer::default();
            return Ok(());
        };
        if self.is_image_obsolete(writer.get_image()) {
            let file = StateFile::PartialImage(writer.get_image().record_count);
            drop(writer);
            (context.spare_images).remove_file(&context.store.directory, file)?;
            self.review_skipped_images();
            return Ok(());
        }
        let (mut step_bytes, is_overdue) = (0, self.is_image_overdue());
        while let Some(byte_count) = writer.write_next_chunk()? {
            self.image_pacer
                .charge_work(byte_count, context.config.image_bytes_per_second, now);
            step_bytes += byte_count;
            let is_due = is_overdue || self.image_pacer.is_due(now);
            if !is_due || step_bytes >= IMAGE_STEP_BYTES {
                self.image_writer = Some(writer);
                return Ok(());
            }
        }
        context.publish_image(writer.finish_image(&context.store.directory)?);
        actions.push(StateAction::Count(StateCounter::ImageWritten));
        self.review_skipped_images();
        Ok(())
    }
}
