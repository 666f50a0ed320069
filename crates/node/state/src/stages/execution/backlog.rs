//! Executes the committed blocks in order, and waits when one needs a file that is not readable yet.
//!
//! Only damage that recovery cannot repair meanwhile discards the loaded state.

use std::io;
use std::time::Duration;

use heronfield_ledger::ExecutionError;
use heronfield_pipeline::CommittedBlock;
use heronfield_protocol::Height;
use heronfield_state_files::directory::StateFile;
use heronfield_state_files::ids::BuildError;
use heronfield_storage::{IoError, IoOperation};

use super::ExecutionStage;
use crate::block_reader::BlockReadError;
use crate::context::ExecutionContext;
use crate::internal::Message;
use crate::{StageId, StateAction, StateError};

/// A block is tried again after a quarter of the time that it has waited, within these bounds.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(2);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);
/// How long the repair of one partition may take, in request timeouts. The peers may have merged it.
const REPAIR_TIMEOUT_FACTOR: u32 = 8;
/// An error that lasts this long is not transient, and ends the process.
const TRANSIENT_ERROR_TIMEOUT: Duration = Duration::from_secs(60);

/// Why a block is not finished.
#[derive(Debug, thiserror::Error)]
pub(super) enum BlockError {
    #[error(transparent)]
    Execution(ExecutionError<BlockReadError>),
    #[error(transparent)]
    File(#[from] BuildError),
    #[error("the imported id index is not loaded yet")]
    PendingImport,
    /// It continues in the next step, so that a measurement can limit a bank before all of its reads have ended.
    #[error("the reads of the block are not finished")]
    PendingReads,
}

impl From<ExecutionError<BlockReadError>> for BlockError {
    fn from(error: ExecutionError<BlockReadError>) -> Self {
        match error {
            ExecutionError::Read { error, .. } | ExecutionError::IdIndex(error) => match error {
                BlockReadError::History(error) => Self::File(error.into()),
                BlockReadError::IdIndex(error) => Self::File(error.into()),
                BlockReadError::TooManyReads => Self::PendingReads,
            },
            error => Self::Execution(error),
        }
    }
}

/// The wait for one file, or for an import.
pub(super) struct Wait {
    file: Option<StateFile>,
    started_at: Duration,
    pub retry_at: Duration,
}

impl ExecutionStage {
    /// Executes blocks until none is left or one has to wait.
    pub(super) fn execute_backlog(
        &mut self,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), StateError> {
        while let Some(execution) = &mut self.loaded
            && execution
                .wait
                .as_ref()
                .is_none_or(|wait| wait.retry_at <= now)
            && let Some(block) = execution.backlog.pop_front()
        {
            let (context, wait) = (&self.context, execution.wait.take());
            let checkpoint_number = Some(execution.interval.number);
            let result = match wait.is_some() && execution.height == block.block.height {
                true => Ok(()),
                false => execution.execute_block(context, &block, wait.is_some(), now, actions),
            };
            match result.and_then(|()| execution.finish_block(context, &block, actions)) {
                Ok(()) => record_block(context, block, checkpoint_number),
                Err(BlockError::PendingReads) => {
                    execution.backlog.push_front(block);
                    execution.wait = wait;
                    break;
                }
                Err(error) => {
                    execution.backlog.push_front(block);
                    execution.wait = continue_wait(context, wait, error, now, actions)?;
                    if execution.wait.is_none() {
                        self.discard_state(Height(0), actions);
                    }
                }
            }
        }
        Ok(())
    }
}

/// Returns the wait that follows `previous` after `error`, or `None` if the state must be reloaded.
fn continue_wait(
    context: &ExecutionContext,
    previous: Option<Wait>,
    error: BlockError,
    now: Duration,
    actions: &mut Vec<StateAction>,
) -> Result<Option<Wait>, StateError> {
    let file = match error {
        BlockError::File(BuildError::Damaged(file) | BuildError::Unavailable(file)) => Some(file),
        _ => None,
    };
    // The reads of a block run in parallel, so each attempt may fail on another file.
    let is_first_attempt = previous.is_none();
    let previous = previous.filter(|wait| wait.file == file);
    let started_at = previous.as_ref().map_or(now, |wait| wait.started_at);
    let waited = now - started_at;
    match error {
        BlockError::PendingImport => {}
        BlockError::File(BuildError::Io(error)) => return Err(error.into()),
        BlockError::File(BuildError::Unavailable(file)) => {
            if waited >= TRANSIENT_ERROR_TIMEOUT {
                let path = context.store.directory.get_path(file);
                let cause = io::Error::other(format!("it has been unreadable for {waited:?}"));
                return Err(IoError::new(IoOperation::Read, &path, cause).into());
            }
        }
        BlockError::File(BuildError::Damaged(file @ StateFile::IdPartition(_)))
            if waited < context.request_timeout * REPAIR_TIMEOUT_FACTOR =>
        {
            actions.push(Message::Damaged(file).address_to(StageId::Recovery));
        }
        error => {
            tracing::error!(%error, "execution stops until the state is reloaded");
            return Ok(None);
        }
    }
    if is_first_attempt {
        tracing::warn!(reason = %error, "execution waits");
    }
    Ok(Some(Wait {
        file,
        started_at,
        retry_at: now + (waited / 4).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY),
    }))
}

/// Keeps `block` for observers. `checkpoint_number` is that of its interval, if it was executed.
pub(super) fn record_block(
    context: &ExecutionContext,
    block: CommittedBlock,
    checkpoint_number: Option<u64>,
) {
    let has_observers = !context.committee.read().get_observers().is_empty();
    context
        .recent_blocks
        .record_block(block, checkpoint_number, has_observers);
}
