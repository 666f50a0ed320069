//! Appends and syncs the history and its payment details, completes each checkpoint and compares it with its certificate.
//!
//! One sync covers all the batches that were queued before it. A checkpoint is offered for signing
//! only after that sync. A backlog may be synced after each batch of segments that it fills, so that a replica
//! that replays a long log signs its first checkpoints without waiting for the last ones.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use heronfield_pipeline::{StateCommand, StateEvent};
use heronfield_protocol::{Checkpoint, Height, Now, StableCertificate, StateSummary};
use heronfield_state_files::certified::CertifiedState;
use heronfield_state_files::history::HistoryWriter;

use crate::context::HistoryContext;
use crate::counter::report_divergence;
use crate::internal::{Batch, LoadedState, Message, Suspension};
use crate::{StageId, StateAction, StateError, StateInput, StateStage};

/// The most checkpoints that wait for their certificate, and the most certificates that wait for
/// their checkpoint. Dropping one only postpones the next match.
const MAX_UNMATCHED_COUNT: usize = 1024;
/// Fewer certificates may all be old ones that restarted peers have stored.
const MIN_QUEUED_CERTIFICATE_COUNT: usize = 4;

/// The shortest time between two syncs. Each costs the WAL's device a flush and a metadata write,
/// and only the truncation of the WAL waits for it.
const MIN_SYNC_INTERVAL: Duration = Duration::from_millis(12);

/// See the module documentation.
pub struct HistoryStage {
    context: HistoryContext,
    /// `None` while recovery owns the state.
    loaded: Option<Loaded>,
    /// By checkpoint number.
    certificates: BTreeMap<u64, StableCertificate>,
    next_sync_at: Duration,
    queue: VecDeque<Message>,
}

struct Loaded {
    generation: u64,
    writer: HistoryWriter,
    unsynced: Vec<(Checkpoint, StateSummary)>,
    /// Synced and not yet matched, by checkpoint number.
    unmatched: BTreeMap<u64, (Checkpoint, StateSummary)>,
    has_diverged: bool,
}

impl HistoryStage {
    pub fn new(context: HistoryContext) -> Self {
        Self {
            context,
            loaded: None,
            certificates: BTreeMap::new(),
            next_sync_at: Duration::ZERO,
            queue: VecDeque::new(),
        }
    }

    /// Handles the queued messages up to the first that completes a batch of segments.
    fn process_messages(&mut self, actions: &mut Vec<StateAction>) -> Result<(), StateError> {
        let synced_count = self.get_synced_segment_count();
        while self.get_synced_segment_count() == synced_count
            && let Some(message) = self.queue.pop_front()
        {
            match message {
                Message::Resume(state) => self.resume_writing(state, actions),
                Message::Batch(batch) => self.append_batch(batch, actions)?,
                Message::Suspend(suspension) => self.suspend_writing(suspension, actions)?,
                Message::RewriteSegment(number) => self.rewrite_segment(number, actions)?,
                _ => unreachable!("the message is not for the history stage"),
            }
        }
        Ok(())
    }

    fn get_sync_time(&self) -> Option<Duration> {
        let loaded = self.loaded.as_ref()?;
        (!loaded.unsynced.is_empty()).then_some(self.next_sync_at)
    }

    fn get_synced_segment_count(&self) -> Option<u64> {
        Some(self.loaded.as_ref()?.writer.get_synced_segment_count())
    }

    fn resume_writing(&mut self, state: LoadedState, actions: &mut Vec<StateAction>) {
        let certified = &state.certified;
        let mut unmatched = BTreeMap::new();
        if certified.certificate.is_none() {
            unmatched.insert(0, (certified.checkpoint, certified.summary));
        }
        self.loaded = Some(Loaded {
            generation: state.generation,
            writer: state.writer,
            unsynced: Vec::new(),
            unmatched,
            has_diverged: false,
        });
        self.match_certificates(actions);
    }

    fn append_batch(
        &mut self,
        batch: Batch,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), StateError> {
        let loaded = self.loaded.as_mut().expect("batches follow a resume");
        if loaded.has_diverged {
            return Ok(());
        }
        if let Some(pending) = batch
            .checkpoint
            .as_ref()
            .filter(|pending| pending.is_corrupt)
        {
            let text = format!(
                "at checkpoint {} the two copies of the tables differed",
                pending.number
            );
            loaded.stop_diverged(text, Height(0), actions);
            return Ok(());
        }
        for records in &batch.records {
            loaded.writer.append_records(records)?;
        }
        if let Some(mut pending) = batch.checkpoint {
            loaded.writer.fill_summary(&mut pending.summary);
            let checkpoint = Checkpoint {
                number: pending.number,
                block: pending.block,
                timestamp: pending.timestamp,
                state_root: pending.summary.compute_root(),
            };
            loaded.unsynced.push((checkpoint, pending.summary));
            if let Some(image) = pending.image {
                actions.push(Message::WriteImage(image).address_to(StageId::Recovery));
            }
        }
        Ok(())
    }

    /// Recovery fetches a segment that was sealed meanwhile, and a load rewrites the open one anyway.
    fn rewrite_segment(
        &mut self,
        number: u64,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), StateError> {
        if let Some(loaded) = &mut self.loaded
            && loaded.writer.get_open_number() == number
        {
            loaded.writer.rewrite_open_segment()?;
            actions.push(Message::SegmentRewritten(number).address_to(StageId::Recovery));
        }
        Ok(())
    }

    fn sync_checkpoints(&mut self, actions: &mut Vec<StateAction>) -> Result<(), StateError> {
        let Some(loaded) = self.loaded.as_mut().filter(|loaded| !loaded.has_diverged) else {
            return Ok(());
        };
        loaded.writer.sync_records()?;
        self.context
            .store
            .details
            .sync_details(loaded.writer.get_record_count())?;
        let cache_bytes = self.context.history_cache_bytes;
        self.context
            .store
            .history
            .trim_recent(loaded.writer.get_record_count(), cache_bytes);
        let Some(&(Checkpoint { number, .. }, _)) = loaded.unsynced.last() else {
            return Ok(());
        };
        for entry @ (checkpoint, _) in loaded.unsynced.drain(..) {
            actions.push(StateAction::Event(StateEvent::CheckpointReady(checkpoint)));
            loaded.unmatched.insert(checkpoint.number, entry);
        }
        let generation = loaded.generation;
        actions.push(Message::Synced { generation, number }.address_to(StageId::Execution));
        self.match_certificates(actions);
        Ok(())
    }

    fn suspend_writing(
        &mut self,
        mut suspension: Suspension,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), StateError> {
        self.sync_checkpoints(actions)?;
        if self.loaded.take().is_some_and(|loaded| loaded.has_diverged) {
            suspension.index = None;
        }
        self.context.store.history.clear_recent();
        actions.push(Message::Suspend(suspension).address_to(StageId::Recovery));
        Ok(())
    }

    fn add_certificate(&mut self, certificate: StableCertificate, actions: &mut Vec<StateAction>) {
        let number = certificate.statement.number;
        // A newer certificate has a lower number only if a view reset has dropped the others.
        self.certificates.split_off(&number);
        // The oldest are the next to match, and the newest matches when execution catches up.
        if self.certificates.len() >= MAX_UNMATCHED_COUNT {
            self.certificates.pop_last();
        }
        self.certificates.insert(number, certificate);
        let has_queue = self.certificates.len() >= MIN_QUEUED_CERTIFICATE_COUNT;
        self.context
            .has_queued_certificates
            .store(has_queue, Ordering::Relaxed);
        self.match_certificates(actions);
    }

    fn match_certificates(&mut self, actions: &mut Vec<StateAction>) {
        let Some(loaded) = self.loaded.as_mut().filter(|loaded| !loaded.has_diverged) else {
            return;
        };
        while let Some((&last_number, _)) = loaded.unmatched.last_key_value()
            && let Some(entry) = self.certificates.first_entry()
            && *entry.key() <= last_number
        {
            let (number, certificate) = entry.remove_entry();
            let Some((checkpoint, summary)) = loaded.unmatched.remove(&number) else {
                continue;
            };
            loaded.unmatched = loaded.unmatched.split_off(&number);
            if checkpoint != certificate.statement {
                let text = format!(
                    "at checkpoint {number} the local state_root was {}, but the certified one is {}",
                    checkpoint.state_root, certificate.statement.state_root
                );
                return loaded.stop_diverged(text, certificate.statement.block.height, actions);
            }
            let certified = Arc::new(CertifiedState {
                checkpoint,
                certificate: Some(certificate),
                summary,
            });
            self.context
                .store
                .details
                .record_match(summary.record_count);
            self.context.store.set_certified(Arc::clone(&certified));
            actions.push(StateAction::Event(StateEvent::Matched(checkpoint)));
            actions.push(Message::Matched(certified).address_to(StageId::Recovery));
        }
        while loaded.unmatched.len() > MAX_UNMATCHED_COUNT {
            loaded.unmatched.pop_first();
        }
    }
}

impl Loaded {
    fn stop_diverged(&mut self, text: String, height: Height, actions: &mut Vec<StateAction>) {
        self.has_diverged = true;
        self.unsynced.clear();
        let generation = self.generation;
        actions.push(Message::Diverged { generation, height }.address_to(StageId::Execution));
        report_divergence(text, actions);
    }
}

impl StateStage for HistoryStage {
    fn handle_input(
        &mut self,
        input: StateInput,
        now: Now,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), StateError> {
        match input {
            StateInput::Timer => {
                self.process_messages(actions)?;
                if self
                    .get_sync_time()
                    .is_some_and(|time| time <= now.monotonic)
                {
                    self.next_sync_at = now.monotonic + MIN_SYNC_INTERVAL;
                    self.sync_checkpoints(actions)?;
                }
            }
            StateInput::Command(StateCommand::Stable(certificate)) => {
                self.add_certificate(certificate, actions);
            }
            StateInput::Internal(message) => self.queue.push_back(*message.0),
            _ => {}
        }
        Ok(())
    }

    fn get_deadline(&self) -> Option<Duration> {
        let queue_deadline = (!self.queue.is_empty()).then_some(Duration::ZERO);
        queue_deadline.or(self.get_sync_time())
    }
}
