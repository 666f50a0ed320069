//! Computes the root of the tables at each checkpoint, and cuts base images.
//!
//! The stage has a mirror of the tables and applies exactly the changes up to a checkpoint, so the
//! root always describes one consistent state while execution runs ahead.
//!
//! A ready replica skips the root of a checkpoint that has a backlog behind it, or whose successor follows within
//! [`MIN_ROOT_INTERVAL`]. Every replica still computes each [`MANDATORY_STRIDE`]th one and the last one before
//! ordering stalls, so certificates keep forming.

use std::collections::VecDeque;
use std::time::Duration;

use heronfield_ledger::Mirror;
use heronfield_protocol::{ImageRef, Now, Parameters, Timestamp};
use heronfield_state_files::image::NewImage;

use crate::context::CheckpointContext;
use crate::internal::{Batch, Message, PendingCheckpoint};
use crate::{StageId, StateAction, StateCounter, StateError, StateInput, StateStage};

/// At most this many records separate two images of small tables. They bound the replay at start.
const MAX_BASE_IMAGE_INTERVAL: u64 = 16 << 20;
/// With a small retention, two intervals of records of this size fit into it.
const ASSUMED_RECORD_BYTES: u64 = 128;
/// At least this many records per account separate two images, which bounds their share of writes.
const MIN_RECORDS_PER_ACCOUNT: u64 = 4;

/// With this many checkpoints queued, a root takes several threads, which costs more CPU time in all.
const MIN_PARALLEL_BACKLOG_COUNT: usize = 2;
/// With this many checkpoints queued, roots may be skipped.
const MAX_BACKLOG_COUNT: usize = 8;
/// A checkpoint whose number is a multiple of this is never skipped.
const MANDATORY_STRIDE: u64 = 8;
/// Checkpoints that are closer share most of their tree nodes, and each root also costs a sync and a round of votes.
/// With the default parameters, that begins at 200,000 operations per second.
const MIN_ROOT_INTERVAL: Duration = Duration::from_millis(20);

/// See the module documentation.
pub struct CheckpointStage {
    context: CheckpointContext,
    /// `None` while recovery owns the state.
    mirror: Option<Mirror>,
    images: [ImageRef; 2],
    queue: VecDeque<Message>,
    /// That of the last checkpoint that has left the queue.
    previous_timestamp: Timestamp,
    /// When the last message was queued.
    queued_at: Duration,
}

impl CheckpointStage {
    pub fn new(context: CheckpointContext) -> Self {
        Self {
            context,
            mirror: None,
            images: Default::default(),
            queue: VecDeque::new(),
            previous_timestamp: Timestamp(0),
            queued_at: Duration::ZERO,
        }
    }

    /// Returns whether `message`, which is the next to be processed, needs no root if another checkpoint follows.
    fn can_be_superseded(&self, message: &Message) -> bool {
        get_checkpoint(message).is_some_and(|checkpoint| {
            is_optional(checkpoint)
                && checkpoint.timestamp < self.previous_timestamp.saturating_add(MIN_ROOT_INTERVAL)
        })
    }

    fn process_next_message(&mut self, actions: &mut Vec<StateAction>) {
        let Some(mut message) = self.queue.pop_front() else {
            return;
        };
        let is_superseded = self.can_be_superseded(&message)
            && self.queue.front().and_then(get_checkpoint).is_some();
        match &mut message {
            Message::Resume(state) => {
                self.mirror = state.mirror.take();
                self.images = state.certified.summary.images;
            }
            Message::Batch(batch) => self.apply_batch(batch, is_superseded, actions),
            Message::Suspend(suspension) => {
                let parts = suspension.tables.take().zip(self.mirror.take());
                suspension.tables = parts.map(|(tables, mirror)| tables.join_mirror(mirror));
            }
            _ => unreachable!("the message is not for the checkpoint stage"),
        }
        actions.push(message.address_to(StageId::History));
    }

    fn apply_batch(
        &mut self,
        batch: &mut Batch,
        is_superseded: bool,
        actions: &mut Vec<StateAction>,
    ) {
        let mirror = self.mirror.as_mut().expect("batches follow a resume");
        mirror.apply_changes(&batch.changes.take().expect("execution sends the changes"));
        let Some(checkpoint) = &mut batch.checkpoint else {
            return;
        };
        self.previous_timestamp = checkpoint.timestamp;
        // The root says nothing about execution's unchanged rows, which answer reads.
        checkpoint.is_corrupt =
            mirror.compute_checksum(checkpoint.number) != checkpoint.tables_checksum;
        if checkpoint.is_corrupt {
            return;
        }
        let mut interval =
            compute_image_interval(&self.context.parameters, mirror.get_account_count());
        if checkpoint.has_large_details {
            // The state also stores all records since its older image, which must not far exceed the retention.
            let retained_count = mirror.get_record_count() - mirror.get_first_retained_index();
            interval =
                interval.min((retained_count / 2).max(self.context.geometry.get_segment_size()));
        }
        let is_image_due = mirror.get_record_count() - self.images[0].record_count >= interval;
        let has_backlog = self.queue.len() >= MAX_BACKLOG_COUNT;
        if (has_backlog || is_superseded) && is_optional(checkpoint) && !is_image_due {
            batch.checkpoint = None;
            return actions.push(StateAction::Count(StateCounter::CheckpointSkipped));
        }
        let thread_count = match self.queue.len() {
            ..MIN_PARALLEL_BACKLOG_COUNT => 1,
            _ => self.context.hashing_thread_count,
        };
        checkpoint.summary.tables_root = mirror.compute_root(thread_count);
        checkpoint.summary.first_retained_index = mirror.get_first_retained_index();
        if is_image_due {
            let image = NewImage::capture_snapshot(
                |height| mirror.take_snapshot(height),
                self.context.geometry,
            );
            self.images = [image.image, self.images[0]];
            checkpoint.image = Some(image);
        }
        checkpoint.summary.images = self.images;
    }
}

fn get_checkpoint(message: &Message) -> Option<&PendingCheckpoint> {
    match message {
        Message::Batch(batch) => batch.checkpoint.as_ref(),
        _ => None,
    }
}

/// Returns whether the root of `checkpoint` may be skipped, unless an image is due.
fn is_optional(checkpoint: &PendingCheckpoint) -> bool {
    checkpoint.is_skippable && !checkpoint.number.is_multiple_of(MANDATORY_STRIDE)
}

/// Returns the least number of records between two base images. It is part of the protocol.
pub fn compute_image_interval(parameters: &Parameters, account_count: u64) -> u64 {
    if parameters.image_record_count > 0 {
        return parameters.image_record_count;
    }
    let base_interval = parameters.retention_bytes / (2 * ASSUMED_RECORD_BYTES);
    let base_interval = base_interval.clamp(1, MAX_BASE_IMAGE_INTERVAL);
    base_interval.max(account_count * MIN_RECORDS_PER_ACCOUNT)
}

impl StateStage for CheckpointStage {
    fn handle_input(
        &mut self,
        input: StateInput,
        now: Now,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), StateError> {
        match input {
            StateInput::Internal(message) => {
                self.queue.push_back(*message.0);
                self.queued_at = now.monotonic;
            }
            StateInput::Timer => self.process_next_message(actions),
            _ => {}
        }
        Ok(())
    }

    fn get_deadline(&self) -> Option<Duration> {
        let awaits_successor = self.queue.len() == 1 && self.can_be_superseded(&self.queue[0]);
        match awaits_successor {
            true => Some(self.queued_at + MIN_ROOT_INTERVAL),
            false => (!self.queue.is_empty()).then_some(Duration::ZERO),
        }
    }
}
