//! Builds the state of one certified target from memory, from local files and from peers.
//!
//! The steps are the same for an intact, an old, a damaged and an empty disk:
//!
//! 1. Get the roots of the sealed segments, and check that they extend those already certified.
//! 2. Get one of the target's two base images, unless the tables in memory are close enough.
//! 3. Verify or fetch each segment in a sliding window, and replay it. The segments after the image
//!    are interleaved with those before it.
//! 4. Beside those two steps, verify or fetch the id index.
//! 5. Compare the root of the tables, and store the certificate.
//!
//! Until step 5 the files of the previously stored state stay valid, because history only grows,
//! unless the volume has no room for both states.

mod ids;
mod segments;
mod space;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use heronfield_ledger::Tables;
use heronfield_protocol::merkle::compute_root;
use heronfield_protocol::{ImageRef, StateSummary};
use heronfield_state_files::bulk_io::IoSize;
use heronfield_state_files::certified::{
    CertifiedState, read_segment_roots, remove_expired_checkpoint,
};
use heronfield_state_files::directory::read_buffered_range;
use heronfield_state_files::history::{HistoryWriter, Segment, SegmentTarget};
use heronfield_state_files::image::{ImageLayout, import_tables, open_image};
use heronfield_storage::{AlignedBuffer, File, IoError};

pub(super) use self::ids::IdLoad;
use super::Resources;
use super::replay::{Replay, get_first_stored_index};
use super::roots_download::RootsDownload;
use crate::context::RecoveryContext;
use crate::counter::report_divergence;
use crate::{IdRequest, StateAction, StateCounter, StateError, TransferRequest};

/// Small reads lengthen the load of an image of this many chunks by about half a second.
const MAX_SMALL_IMAGE_CHUNK_COUNT: usize = 256;

/// The result of [`StateBuilder::advance_build`].
pub enum Step {
    /// Nothing can be done until a peer answers.
    Blocked,
    /// Some work was done.
    Advanced,
    /// The target is verified and durable.
    Finished(Box<HistoryWriter>),
    /// The target lacks a sealed segment of an earlier certified state, which a view reset has dropped.
    Forked,
}

/// See the module documentation.
pub struct StateBuilder {
    pub target: Arc<CertifiedState>,
    pub replay: Option<Replay>,
    has_roots: bool,
    id_load: IdLoad,
    /// When to try next to remove files that `target` does not need.
    next_release: Duration,
    /// Whether the last attempt has removed none of them.
    is_release_blocked: bool,
    /// Whether a replay from a verified image has already given a wrong root.
    has_failed_replay: bool,
    /// Each time that peers lack an image, the other one is tried.
    unavailable_image_count: usize,
    /// The last image that was requested from peers. Its writes leave it in the page cache.
    fetched_image: Option<ImageRef>,
    /// The contents of the files that the last step read.
    unverified: Vec<(SegmentTarget, AlignedBuffer)>,
    /// The number of segments that the last step verified or wrote.
    last_task_count: usize,
    /// Verified segments that wait for the replay, by number.
    verified: BTreeMap<u64, Segment>,
    /// The target's open segment, once it is replayed.
    open_segment: Option<Segment>,
    /// The memory of replayed segments. Freeing it at once would leave it with the allocator.
    spare_buffers: Vec<AlignedBuffer>,
}

impl StateBuilder {
    /// Starts on `target`, continuing from `replay` if that can reach it.
    pub fn new(
        resources: &mut Resources,
        target: Arc<CertifiedState>,
        replay: Option<Replay>,
    ) -> Result<Self, IoError> {
        let mut builder = Self {
            target: Arc::clone(&target),
            replay,
            has_roots: false,
            id_load: IdLoad::default(),
            next_release: Duration::ZERO,
            is_release_blocked: false,
            has_failed_replay: false,
            unavailable_image_count: 0,
            fetched_image: None,
            unverified: Vec::new(),
            last_task_count: 0,
            verified: BTreeMap::new(),
            open_segment: None,
            spare_buffers: Vec::new(),
        };
        builder.set_target(resources, target)?;
        Ok(builder)
    }

    /// Moves to `target`, which is not older, and keeps all the work that it also needs.
    pub fn set_target(
        &mut self,
        resources: &mut Resources,
        target: Arc<CertifiedState>,
    ) -> Result<(), IoError> {
        let (context, downloads) = (&*resources.context, &mut resources.downloads);
        let summary = &target.summary;
        tracing::debug!(record_count = summary.record_count, "setting the target");
        // A view reset may have dropped records that were replayed for the previous target.
        if target.get_reset_number() != self.target.get_reset_number()
            || !self
                .replay
                .as_mut()
                .is_some_and(|replay| replay.set_target(context, summary))
        {
            self.discard_replay(context);
        }
        let first_number = context
            .geometry
            .get_segment_number(summary.get_first_stored_index());
        self.verified
            .retain(|&number, segment| number >= first_number && segment.index.is_sealed());
        self.unverified.clear();
        self.open_segment = None;
        let record_size = get_mean_record_size(summary);
        downloads.records_per_second = self
            .replay
            .as_ref()
            .filter(|replay| replay.is_from_execution)
            .map(|_| context.config.catch_up_bytes_per_second / record_size);
        downloads.cancel_history(first_number);
        if downloads
            .get_image()
            .is_some_and(|image| !summary.images.contains(&image))
        {
            downloads.cancel_image();
        }
        self.id_load = IdLoad::new(resources, summary);
        self.target = target;
        self.next_release = Duration::ZERO;
        self.start_roots(resources)
    }

    /// Makes the next image download try the other image.
    pub fn switch_image(&mut self, resources: &mut Resources) {
        self.unavailable_image_count += 1;
        resources.downloads.cancel_image();
    }

    /// Returns whether `request` is for an earlier target's id partition, and the manifest that tells whether this
    /// target shares it is still missing. Another retarget would cancel the request for that manifest.
    pub fn is_inherited_request(&self, request: TransferRequest) -> bool {
        self.id_load.manifest.is_none()
            && matches!(
                request,
                TransferRequest::Ids(IdRequest::PageDigests(..) | IdRequest::Pages(..))
            )
    }

    /// Returns whether peers have lacked at least two images.
    pub fn has_tried_both_images(&self) -> bool {
        self.unavailable_image_count >= 2
    }

    /// Returns whether there are no tables yet, and peers have lacked at least two images.
    pub fn lacks_both_images(&self) -> bool {
        self.replay.is_none() && self.has_tried_both_images()
    }

    /// Does a bounded amount of work.
    pub fn advance_build(
        &mut self,
        resources: &mut Resources,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<Step, StateError> {
        if !self.has_roots {
            return Ok(self.finish_roots(resources, actions));
        }
        if self.release_space(resources, now, actions)? {
            return Ok(Step::Advanced);
        }
        let had_manifest = self.id_load.manifest.is_some();
        self.id_load.skips_steps =
            !had_manifest && !self.id_load.is_complete && self.is_space_short(resources)?;
        let has_loaded_ids = self.id_load.advance_load(resources, actions)?;
        if !had_manifest && self.id_load.manifest.is_some() {
            self.next_release = Duration::ZERO;
        }
        Ok(match self.advance_replay(resources, actions)? {
            Step::Blocked if has_loaded_ids => Step::Advanced,
            step => step,
        })
    }

    fn advance_replay(
        &mut self,
        resources: &mut Resources,
        actions: &mut Vec<StateAction>,
    ) -> Result<Step, StateError> {
        let images = self.list_useful_images(&resources.context);
        if !images.is_empty() {
            return Ok(self.obtain_image(resources, &images, actions)?);
        }
        resources.downloads.cancel_image();
        let record_count = self.target.summary.record_count;
        let has_open_records = resources.context.geometry.get_record_offset(record_count) > 0;
        let is_replayed = self.replay.as_ref().is_some_and(|replay| {
            replay.next_index == record_count && replay.deferred_numbers.is_empty()
        });
        if !is_replayed || (has_open_records && self.open_segment.is_none()) {
            return self.process_segments(resources, actions);
        }
        if !self.id_load.is_complete {
            return Ok(Step::Blocked);
        }
        self.finish_state(resources, actions)
    }

    fn start_roots(&mut self, resources: &mut Resources) -> Result<(), IoError> {
        let (context, summary) = (&resources.context, &self.target.summary);
        let sealed_count = context.geometry.get_segment_number(summary.record_count);
        if context.store.get_certified().is_none()
            && let Some(roots) =
                read_segment_roots(&context.store.directory, sealed_count, summary.sealed_root)?
        {
            context.store.history.set_sealed_roots(0, &roots);
            context.store.set_certified(Arc::clone(&self.target));
        }
        let numbers = context.store.get_certified_segment_count()..sealed_count;
        resources
            .downloads
            .start_roots(RootsDownload::new(numbers, summary.sealed_root));
        self.has_roots = false;
        Ok(())
    }

    fn finish_roots(&mut self, resources: &mut Resources, actions: &mut Vec<StateAction>) -> Step {
        let Some(roots) = resources.downloads.take_roots() else {
            return Step::Blocked;
        };
        let context = &resources.context;
        let first_number = context.store.get_certified_segment_count() as usize;
        let mut all_roots = context.store.history.get_sealed_roots_from(0);
        let executed_roots = all_roots.split_off(first_number);
        all_roots.extend(&roots);
        if compute_root(&all_roots) != self.target.summary.sealed_root {
            return Step::Forked;
        }
        if self.replay.is_some() && !roots.starts_with(&executed_roots) {
            self.discard_executed_state(context, actions);
        }
        context.store.history.set_sealed_roots(first_number, &roots);
        context.store.set_certified(Arc::clone(&self.target));
        self.has_roots = true;
        Step::Advanced
    }

    /// Drops the tables, the index and whatever describes records that no certificate covers.
    fn discard_replay(&mut self, context: &RecoveryContext) {
        self.replay = None;
        self.open_segment = None;
        let certified_count = context.store.get_certified_segment_count();
        context
            .store
            .history
            .remove_segments(|number| number >= certified_count);
    }

    /// Returns the images of which one is to be loaded before the segments, the best first.
    fn list_useful_images(&self, context: &RecoveryContext) -> Vec<ImageRef> {
        let images = self.target.summary.images;
        let Some(replay) = &self.replay else {
            return images.to_vec();
        };
        let can_cut_image =
            replay.new_image.is_some() || replay.tables.get_record_count() < images[0].record_count;
        if !can_cut_image && !context.has_any_image(&images) {
            return images.to_vec();
        }
        // A load from disk never skips ahead, because it must not depend on peers.
        let should_skip = replay.is_from_execution
            && self.unavailable_image_count == 0
            && replay.is_far_behind(images[0]);
        Vec::from_iter(should_skip.then_some(images[0]))
    }

    fn obtain_image(
        &mut self,
        resources: &mut Resources,
        images: &[ImageRef],
        actions: &mut Vec<StateAction>,
    ) -> Result<Step, IoError> {
        let (context, downloads) = (&*resources.context, &mut resources.downloads);
        if downloads.finish_image()? {
            tracing::debug!("fetched an image");
            actions.push(StateAction::Count(StateCounter::ImageFetched));
            return Ok(Step::Advanced);
        }
        if downloads.get_image().is_some() {
            return Ok(Step::Blocked);
        }
        if let Some(replay) = &mut self.replay {
            replay.tables.release_mirror_memory();
        }
        let summary = &self.target.summary;
        for &image in images {
            if let Some((layout, file)) =
                open_image(&context.store.directory, context.geometry, image)?
                && let Some(tables) = self.import_image(context, &layout, &*file)
            {
                context.publish_image(layout);
                match &mut self.replay {
                    None => self.replay = Some(Replay::from_image(context, tables, summary)),
                    Some(replay) if replay.is_far_behind(image) => replay.tables = tables,
                    Some(_) => {}
                }
                tracing::debug!(record_count = image.record_count, "loaded an image");
                return Ok(Step::Advanced);
            }
            context.images.write().remove(&image);
        }
        tracing::debug!("fetching an image");
        // The fetched image is newer, and its download removes the partial file of this one.
        if let Some(replay) = &mut self.replay {
            replay.new_image = None;
        }
        let image = images[self.unavailable_image_count % images.len()];
        self.fetched_image = Some(image);
        downloads.start_image(image);
        Ok(Step::Blocked)
    }

    fn import_image(
        &self,
        context: &RecoveryContext,
        layout: &ImageLayout,
        file: &dyn File,
    ) -> Option<Tables> {
        let directory = context
            .store
            .directory
            .with_io_size(match layout.get_chunk_count() {
                ..=MAX_SMALL_IMAGE_CHUNK_COUNT => IoSize::Small,
                _ => IoSize::Large,
            });
        let is_cached = self.fetched_image == Some(layout.image);
        let read_range = |range| match is_cached {
            true => read_buffered_range(file, range),
            false => directory.read_open_range(file, range),
        };
        import_tables(
            layout,
            read_range,
            context.get_hash_seed(),
            context.config.is_parallel,
            // Beside the tables in memory, a third copy might not fit.
            self.replay.is_none(),
        )
    }

    fn discard_executed_state(
        &mut self,
        context: &RecoveryContext,
        actions: &mut Vec<StateAction>,
    ) {
        let number = self.target.checkpoint.number;
        report_divergence(
            format!("the executed state did not lead to checkpoint {number}"),
            actions,
        );
        self.discard_replay(context);
    }

    fn finish_state(
        &mut self,
        resources: &mut Resources,
        actions: &mut Vec<StateAction>,
    ) -> Result<Step, StateError> {
        let context = Arc::clone(&resources.context);
        let summary = self.target.summary;
        let replay = self.replay.as_mut().expect("the image is loaded");
        let tables_root = replay
            .tables
            .compute_root_in_parallel(context.get_hashing_thread_count());
        if tables_root != summary.tables_root {
            // Faulty memory can also strike a replay. Only a repeated mismatch shows a wrong program.
            if !replay.is_from_execution && std::mem::replace(&mut self.has_failed_replay, true) {
                return Err(StateError::TablesRoot {
                    record_count: summary.record_count,
                    actual: tables_root,
                    expected: summary.tables_root,
                });
            }
            self.discard_executed_state(&context, actions);
            return Ok(Step::Advanced);
        }
        if let Some(image) = replay
            .new_image
            .take_if(|_| !context.has_any_image(&summary.images))
        {
            let directory = &context.store.directory;
            context.publish_image(image.write_file(directory)?);
            actions.push(StateAction::Count(StateCounter::ImageWritten));
        }
        let writer = open_writer(&context, &summary, self.open_segment.take())?;
        context.store.directory.sync_entries()?;
        resources.store_loaded_state(&self.target)?;
        remove_expired_checkpoint(
            &*context.store.directory.file_system,
            &context.store.directory.path,
        )?;
        Ok(Step::Finished(Box::new(writer)))
    }

    /// Returns the bytes of history and of the id index that are loaded, and those in all. The second
    /// value tells whether the total is final for this target.
    pub fn count_bytes(&self, resources: &Resources) -> ((u64, u64), bool) {
        let record_size = get_mean_record_size(&self.target.summary);
        let (completed_count, total_count) = self.count_records(&resources.context);
        let id_bytes = self.id_load.count_bytes(resources);
        let (completed_bytes, total_bytes) = id_bytes.unwrap_or_default();
        let bytes = (
            completed_count * record_size + completed_bytes,
            total_count * record_size + total_bytes,
        );
        (bytes, self.replay.is_some() && id_bytes.is_some())
    }

    /// Returns the records replayed and the records in all, counted from the oldest stored one.
    fn count_records(&self, context: &RecoveryContext) -> (u64, u64) {
        let summary = &self.target.summary;
        let first_index = get_first_stored_index(context, summary);
        let next_index = self.replay.as_ref().map_or(first_index, |replay| {
            let Range { start, end } = replay.deferred_numbers;
            replay.next_index - (end - start) * context.geometry.get_segment_size()
        });
        (next_index - first_index, summary.record_count - first_index)
    }
}

fn get_mean_record_size(summary: &StateSummary) -> u64 {
    (summary.history_bytes / summary.record_count.max(1)).max(1)
}

fn open_writer(
    context: &RecoveryContext,
    summary: &StateSummary,
    open_segment: Option<Segment>,
) -> Result<HistoryWriter, IoError> {
    HistoryWriter::open_history(
        context.geometry,
        context.store.directory.clone(),
        Arc::clone(&context.store.history),
        context.store.history.get_sealed_roots_from(0),
        open_segment.as_ref().map_or(&[], |segment| &segment.bytes),
        summary.history_bytes,
    )
}
