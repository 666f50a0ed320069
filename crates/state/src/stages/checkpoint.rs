//! Computes the root of the tables at each checkpoint, and cuts base images.
//!
//! The stage has its own tables and applies exactly the records up to a checkpoint, so the root
//! always describes one consistent state while execution runs ahead.
//!
//! With a backlog, after a restart or in overload, it skips the roots of some checkpoints. Every
//! replica still computes each [`MANDATORY_STRIDE`]th one and the last ones before ordering stalls,
//! so certificates keep forming.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use heronfield_ledger::Tables;
use heronfield_protocol::{ImageRef, Now, Parameters};

use crate::context::Context;
use crate::image::NewImage;
use crate::internal::{Batch, Message};
use crate::{StageId, StateAction, StateCounter, StateError, StateInput, StateStage};

/// At most this many records separate two images of small tables. They bound the replay at start.
const MAX_BASE_IMAGE_INTERVAL: u64 = 16 << 20;
/// With a small retention, two intervals of records of this size fit into it.
const ASSUMED_RECORD_BYTES: u64 = 128;
/// At least this many records per account separate two images, which bounds their share of writes.
const MIN_RECORDS_PER_ACCOUNT: u64 = 4;

/// With this many checkpoints queued, roots may be skipped.
const MAX_BACKLOG_COUNT: usize = 8;
/// A checkpoint whose number is a multiple of this is never skipped.
const MANDATORY_STRIDE: u64 = 8;

/// See the module documentation.
pub struct CheckpointStage {
    context: Arc<Context>,
    /// `None` while recovery owns the state.
    tables: Option<Tables>,
    images: [ImageRef; 2],
    queue: VecDeque<Message>,
}

impl CheckpointStage {
    pub fn new(context: Arc<Context>) -> Self {
        Self {
            context,
            tables: None,
            images: Default::default(),
            queue: VecDeque::new(),
        }
    }

    fn process_next_message(&mut self, actions: &mut Vec<StateAction>) -> Result<(), StateError> {
        let Some(mut message) = self.queue.pop_front() else {
            return Ok(());
        };
        match &mut message {
            Message::Resume(state) => {
                self.tables = state.checkpoint_tables.take();
                self.images = state.certified.summary.images;
            }
            Message::Batch(batch) => self.apply_batch(batch, actions)?,
            Message::Suspend(suspension) => suspension.tables = self.tables.take(),
            _ => unreachable!("the message is not for the checkpoint stage"),
        }
        actions.push(message.address_to(StageId::History));
        Ok(())
    }

    fn apply_batch(
        &mut self,
        batch: &mut Batch,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), StateError> {
        let tables = self.tables.as_mut().expect("batches follow a resume");
        for records in &batch.records {
            tables.apply_records(records)?;
        }
        let Some(checkpoint) = &mut batch.checkpoint else {
            return Ok(());
        };
        // The root says nothing about execution's tables, which answer reads.
        checkpoint.is_corrupt =
            tables.compute_checksum(checkpoint.number) != checkpoint.tables_checksum;
        if checkpoint.is_corrupt {
            return Ok(());
        }
        let interval = compute_image_interval(&self.context.parameters, tables.get_account_count());
        let is_image_due = tables.get_record_count() - self.images[0].record_count >= interval;
        let has_backlog = self.queue.len() >= MAX_BACKLOG_COUNT;
        if has_backlog && !is_image_due && !checkpoint.number.is_multiple_of(MANDATORY_STRIDE) {
            batch.checkpoint = None;
            actions.push(StateAction::Count(StateCounter::CheckpointSkipped));
            return Ok(());
        }
        let thread_count = self.context.get_hashing_thread_count();
        checkpoint.summary.tables_root = tables.compute_root_in_parallel(thread_count);
        checkpoint.summary.first_retained_index = tables.get_first_retained_index();
        if is_image_due {
            let image = NewImage::take(tables, self.context.geometry);
            self.images = [image.image, self.images[0]];
            checkpoint.image = Some(image);
        }
        checkpoint.summary.images = self.images;
        Ok(())
    }
}

/// Returns the least number of records between two base images. It is part of the protocol.
fn compute_image_interval(parameters: &Parameters, account_count: u64) -> u64 {
    let base_interval = parameters.retention_bytes / (2 * ASSUMED_RECORD_BYTES);
    let base_interval = base_interval.clamp(1, MAX_BASE_IMAGE_INTERVAL);
    base_interval.max(account_count * MIN_RECORDS_PER_ACCOUNT)
}

impl StateStage for CheckpointStage {
    fn handle(
        &mut self,
        input: StateInput,
        _now: Now,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), StateError> {
        match input {
            StateInput::Internal(message) => self.queue.push_back(*message.0),
            StateInput::Timer => self.process_next_message(actions)?,
            _ => {}
        }
        Ok(())
    }

    fn get_deadline(&self) -> Option<Duration> {
        (!self.queue.is_empty()).then_some(Duration::ZERO)
    }
}
