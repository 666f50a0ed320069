//! The threads of the WAL, each state stage and the live feeds.

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Instant;

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use heronfield_admission::OperationLimit;
use heronfield_consensus_stage::{WalCommand, WalStage};
use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::encode_value;
use heronfield_state::{FeedInput, FeedStage, StageId, StateAction, StateInput, StateStage};

use super::ordering_loop::OrderingCommand;
use super::phase_log;
use super::router::{ChargedStateInput, Router};
use super::time_slice::shorten_time_slice;
use super::transfer_loop::TransferCommand;
use crate::ReplicaError;

/// A state thread waits while a bank loop has this many batches of replies queued.
const MAX_REPLY_BATCH_COUNT: usize = 256;
/// A state thread waits while the transfer loop has this many messages queued.
const MAX_TRANSFER_MESSAGE_COUNT: usize = 16;

/// Execution waits while the feed thread has this many blocks queued.
pub(super) const MAX_FEED_BLOCK_COUNT: usize = 64;

pub(super) enum WorkerMessage<T> {
    Input(T),
    Stop,
}

impl<T> WorkerMessage<T> {
    pub fn into_input(self) -> Option<T> {
        match self {
            Self::Input(input) => Some(input),
            Self::Stop => None,
        }
    }
}

/// Owns a stage's thread. Dropping it stops the thread after its queued inputs and waits for it.
pub(super) struct Worker {
    send_stop: Box<dyn Fn() + Send + Sync>,
    thread: Option<JoinHandle<()>>,
}

impl Worker {
    /// Runs `run` on a new thread and reports its error as the replica's outcome.
    pub fn spawn_thread<T: Send + 'static>(
        thread_name: &str,
        router: &Arc<Router>,
        queue: Sender<WorkerMessage<T>>,
        run: impl FnOnce(&Router) -> Result<(), ReplicaError> + Send + 'static,
    ) -> Result<Self, ReplicaError> {
        let router = router.clone();
        let thread = std::thread::Builder::new()
            .name(thread_name.into())
            .spawn(move || {
                if let Err(error) = run(&router) {
                    router.report_outcome(Err(error));
                }
            });
        let send_stop = Box::new(move || drop(queue.send(WorkerMessage::Stop)));
        Ok(Self {
            send_stop,
            thread: Some(thread.map_err(ReplicaError::System)?),
        })
    }

    pub fn is_finished(&self) -> bool {
        self.thread.as_ref().is_none_or(JoinHandle::is_finished)
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        (self.send_stop)();
        // The panic hook has already reported a panic of the thread.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

/// Persists everything that is queued with one append and one sync, then releases the signatures.
pub(super) fn run_wal_stage(
    mut stage: WalStage,
    queue: &Receiver<WorkerMessage<WalCommand>>,
    router: &Router,
) -> Result<(), ReplicaError> {
    shorten_time_slice();
    let sync_seconds = router.metrics.get_stage_histogram("wal");
    while let Ok(first_message) = queue.recv() {
        let messages = std::iter::once(first_message).chain(queue.try_iter());
        let Some(commands) = messages.map(WorkerMessage::into_input).collect() else {
            break;
        };
        let started_at = Instant::now();
        let persisted = stage.handle_commands(commands).map_err(ReplicaError::Wal)?;
        router
            .ordering_loop
            .send_command(OrderingCommand::Persisted(persisted));
        phase_log::log_sync(started_at.elapsed());
        sync_seconds.observe(started_at.elapsed().as_secs_f64());
        router
            .metrics
            .wal_size_bytes
            .set(stage.get_size_bytes() as i64);
    }
    Ok(())
}

/// Hands the stage the inputs that are queued, then one timer if its deadline has passed.
pub(super) fn run_state_stage(
    stage_id: StageId,
    mut stage: Box<dyn StateStage>,
    queue: &Receiver<WorkerMessage<ChargedStateInput>>,
    router: &Router,
) -> Result<(), ReplicaError> {
    if stage_id == StageId::Execution {
        shorten_time_slice();
    }
    let stage_name = stage_id.get_name();
    let step_seconds = router.metrics.get_stage_histogram(stage_name);
    let mut actions = Vec::new();
    let mut handle_input = |stage: &mut dyn StateStage, input| {
        let now = router.read_clocks();
        stage
            .handle_input(input, now, &mut actions)
            .map_err(|cause| ReplicaError::State { stage_name, cause })?;
        let is_reply = |action| matches!(action, &StateAction::Replies(_));
        if stage_id == StageId::Execution && actions.iter().any(is_reply) {
            phase_log::log_execution();
        }
        actions
            .drain(..)
            .for_each(|action| perform_state_action(router, action));
        step_seconds.observe((router.origin.elapsed() - now.monotonic).as_secs_f64());
        Ok::<_, ReplicaError>(())
    };
    loop {
        let first_message = match stage
            .get_deadline()
            .and_then(|deadline| router.origin.checked_add(deadline))
        {
            Some(deadline) => queue.recv_deadline(deadline),
            None => queue.recv().map_err(RecvTimeoutError::from),
        };
        for message in first_message
            .into_iter()
            .chain(queue.try_iter().take(queue.len()))
        {
            let Some((input, _charge)) = message.into_input() else {
                return Ok(());
            };
            handle_input(&mut *stage, input)?;
        }
        if stage
            .get_deadline()
            .is_some_and(|deadline| deadline <= router.origin.elapsed())
        {
            handle_input(&mut *stage, StateInput::Timer)?;
        }
    }
}

/// Sends the pages of the live feeds.
pub(super) fn run_feed_stage(queue: &Receiver<WorkerMessage<FeedInput>>, router: &Router) {
    let mut stage = FeedStage::new(rand::random());
    for input in queue.iter().map_while(WorkerMessage::into_input) {
        router.send_live_pages(stage.publish_block(input));
        wait_for_bank_loops(router);
    }
}

fn send_replies(router: &Router, replies: Vec<AddressedMessage>) {
    router.send_to_banks(replies);
    wait_for_bank_loops(router);
}

fn wait_for_bank_loops(router: &Router) {
    for bank_loop in &router.bank_loops {
        bank_loop.wait_for_capacity(MAX_REPLY_BATCH_COUNT);
    }
}

fn perform_state_action(router: &Router, action: StateAction) {
    match action {
        StateAction::Stage(stage_id, input) => router.send_to_state((stage_id, input), None),
        StateAction::Event(event) => drop(
            router
                .ordering_loop
                .send_command(OrderingCommand::State(event)),
        ),
        StateAction::Replies(replies) => send_replies(router, replies),
        StateAction::Publish(input) => drop(router.feed_queue.send(WorkerMessage::Input(input))),
        StateAction::Peer { receiver, message } => {
            router
                .transfer_loop
                .wait_for_capacity(MAX_TRANSFER_MESSAGE_COUNT);
            router.transfer_loop.send_command(TransferCommand {
                receiver,
                frame: encode_value(&message),
            });
        }
        StateAction::BankKeys(updates) => router.update_bank_keys(updates),
        StateAction::LookupsThrottled(bank_id) => {
            router.limit_operation_rate(bank_id, OperationLimit::LookupsThrottled)
        }
        StateAction::OperationCost(bank_id, cost) => {
            router.limit_operation_rate(bank_id, OperationLimit::MeasuredCost(cost))
        }
        StateAction::Archive(archive) => router.status.set_archive(archive),
        StateAction::Details(details) => router.status.set_details(details),
        StateAction::Count(counter) => router.metrics.count_state_event(counter),
    }
}
