//! The messages between state stages.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use heronfield_ledger::{HistoryIndex, Mirror, PageJob, RowChanges, Tables};
use heronfield_protocol::{BlockRef, Height, IdImport, StateSummary, Timestamp, View};
use heronfield_state_files::certified::CertifiedState;
use heronfield_state_files::directory::StateFile;
use heronfield_state_files::history::HistoryWriter;
use heronfield_state_files::image::NewImage;

use crate::{StageId, StateAction, StateInput};

/// A message between state stages, opaque to the runtime.
pub struct InternalMessage(pub(crate) Box<Message>);

impl InternalMessage {
    /// Returns the size of the new records that the message carries.
    pub fn count_record_bytes(&self) -> usize {
        match &*self.0 {
            Message::Batch(batch) => batch.records.iter().map(Bytes::len).sum(),
            _ => 0,
        }
    }
}

impl fmt::Debug for InternalMessage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("InternalMessage")
    }
}

/// The content of an [`InternalMessage`].
#[expect(clippy::large_enum_variant, reason = "the whole message is boxed")]
pub enum Message {
    /// Recovery ─► execution ─► checkpoint ─► history: each stage takes its part of the state.
    Resume(LoadedState),
    /// Execution ─► checkpoint ─► history: the records since the last batch.
    Batch(Batch),
    /// Execution ─► checkpoint ─► history ─► recovery: each stage returns its part of the state.
    Suspend(Suspension),
    /// History ─► execution: the checkpoint with `number` is synced.
    Synced { generation: u64, number: u64 },
    /// History or recovery ─► execution: the state is wrong, and is to be rebuilt at `height` or later.
    Diverged { generation: u64, height: Height },
    /// History ─► recovery: a base image to write.
    WriteImage(NewImage),
    /// History ─► recovery: the synced state has matched a certificate.
    Matched(Arc<CertifiedState>),
    /// Recovery ─► execution: the checkpoint file names this sealed state.
    SealStored(Arc<CertifiedState>),
    /// Execution ─► recovery: the shared committee is that of a new epoch.
    EpochEntered,
    /// Execution ─► ids: the segments before this one are complete, and may soon expire.
    IndexIds { end_segment: u64 },
    /// Execution ─► recovery: execution waits for the index of an import.
    LoadImport(ImportRequest),
    /// Execution, server, query or ids ─► recovery: a file failed verification.
    Damaged(StateFile),
    /// Recovery ─► history: the file of the segment with this number is damaged, and not certified as sealed.
    RewriteSegment(u64),
    /// History ─► recovery: the file of the open segment with this number was replaced from memory.
    SegmentRewritten(u64),
    /// Execution ─► query: the queries that a block of this view has ordered.
    Queries(View, Vec<PageJob>),
    /// Execution ─► query: a generation has opened or closed, which cancels all queries.
    SetLoaded(bool),
    /// Details ─► recovery: the verdicts on payment details have changed, and are to be published.
    VerdictsChanged,
    /// Execution ─► details: a generation has opened, or has its first details. The details of these
    /// segments are to be verified.
    CheckDetails(std::ops::Range<u64>),
}

impl Message {
    /// Returns the action that delivers the message to `stage_id`.
    pub fn address_to(self, stage_id: StageId) -> StateAction {
        let message = InternalMessage(Box::new(self));
        StateAction::Stage(stage_id, StateInput::Internal(message))
    }
}

/// An import that a block has accepted.
#[derive(Clone, Copy)]
pub struct ImportRequest {
    pub generation: u64,
    /// The height of that block.
    pub height: Height,
    pub import: IdImport,
}

/// A verified and durable state. The stage that needs a part takes it out of its option.
pub struct LoadedState {
    pub generation: u64,
    pub certified: Arc<CertifiedState>,
    pub execution: Option<(Tables, HistoryIndex)>,
    /// The mirror of execution's tables.
    pub mirror: Option<Mirror>,
    pub writer: HistoryWriter,
}

/// The records of consecutive blocks.
pub struct Batch {
    pub records: Vec<Bytes>,
    /// The rows that the records changed. The checkpoint stage takes them.
    pub changes: Option<RowChanges>,
    /// Absent in the last batch before a suspension, and once the checkpoint is skipped.
    pub checkpoint: Option<PendingCheckpoint>,
}

/// A checkpoint whose summary the stages fill in as it passes.
pub struct PendingCheckpoint {
    pub number: u64,
    pub block: BlockRef,
    pub timestamp: Timestamp,
    pub summary: StateSummary,
    /// The checksum of execution's tables.
    pub tables_checksum: u64,
    /// Set if their mirror has another checksum.
    pub is_corrupt: bool,
    /// Whether the replica was ready. Until then, it may need to match exactly this checkpoint.
    pub is_skippable: bool,
    /// Whether payment details take so much of the retention that they shorten the interval between images.
    pub has_large_details: bool,
    /// Present if a base image is cut at this checkpoint.
    pub image: Option<NewImage>,
}

/// The state on its way back to recovery.
pub struct Suspension {
    /// Absent if the state in memory cannot be trusted.
    pub index: Option<HistoryIndex>,
    /// The tables after every indexed record.
    pub tables: Option<Tables>,
    /// Recovery should reach at least this height.
    pub min_height: Height,
}
