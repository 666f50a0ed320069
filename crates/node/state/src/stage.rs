//! What a runtime needs to know to drive the state stages.
//!
//! A runtime builds the stages with [`crate::build_stages`], gives each its own FIFO input queue
//! and carries out each stage's [`StateAction`]s in order. All [`StateAction::Event`]s go into one
//! FIFO queue, so that ordering sees them in causal order. The stages bound what they send each
//! other, so only peers' messages need a queue limit, and those may be dropped.

use std::time::Duration;

use heronfield_pipeline::{StateCommand, StateEvent};
use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::status::{ArchiveStatus, DetailsStatus};
use heronfield_protocol::{BankId, Now, PublicKey, ReplicaIndex};

use crate::details::is_details_request;
use crate::follower::is_follower_request;
use crate::internal::InternalMessage;
use crate::message::TransferMessage;
use crate::{FeedInput, StateCounter, StateError};

/// A state stage. Each may block on the file system, so each needs its own thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum StageId {
    /// Executes committed blocks and replies. The only one on the latency path of a transfer.
    Execution,
    /// Keeps a mirror of execution's tables and computes their root.
    Checkpoint,
    /// Hashes, writes and syncs the history, and compares roots with certificates.
    History,
    /// Loads, fetches and repairs the state, and maintains every file but the open segment.
    Recovery,
    /// Answers peers' transfer requests.
    Server,
    /// Answers banks' statement, feed and receipt queries.
    Query,
    /// Builds the indexes that those queries use.
    Index,
    /// Verifies, refills and archives the payment details.
    Details,
    /// Adds segments to the id index before they expire.
    Ids,
    /// Fetches the committed blocks while the replica is an observer.
    Follower,
}

impl StageId {
    /// Every stage, in the order of [`crate::build_stages`] and of `stage_id as usize`.
    pub const ALL: [Self; 10] = [
        Self::Execution,
        Self::Checkpoint,
        Self::History,
        Self::Recovery,
        Self::Server,
        Self::Query,
        Self::Index,
        Self::Details,
        Self::Ids,
        Self::Follower,
    ];

    /// Returns a name for threads and metrics.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Execution => "execution",
            Self::Checkpoint => "checkpoint",
            Self::History => "history",
            Self::Recovery => "recovery",
            Self::Server => "state_server",
            Self::Query => "query",
            Self::Index => "index",
            Self::Details => "details",
            Self::Ids => "ids",
            Self::Follower => "follower",
        }
    }
}

/// The input of a state stage.
#[derive(Debug)]
pub enum StateInput {
    /// The stage's deadline has passed.
    Timer,
    /// From ordering, through [`route_command`].
    Command(StateCommand),
    /// From a peer, through [`route_peer_message`].
    Peer {
        /// The authenticated sender.
        sender: ReplicaIndex,
        /// The unverified message.
        message: TransferMessage,
    },
    /// From another state stage.
    Internal(InternalMessage),
}

/// The keys with which a bank may connect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BankKeys {
    /// The bank.
    pub bank_id: BankId,
    /// Replaces the bank's earlier keys. Empty if it may not connect.
    pub keys: Vec<PublicKey>,
}

/// The output of a state stage.
#[derive(Debug)]
pub enum StateAction {
    /// Queue an input for another state stage.
    Stage(StageId, StateInput),
    /// Queue an event for ordering.
    Event(StateEvent),
    /// Send messages to banks.
    Replies(Vec<AddressedMessage>),
    /// Pass a block to the [`crate::FeedStage`], and send the pages.
    Publish(FeedInput),
    /// Send the encoding of `message` on the peer's transfer connection, or drop it.
    Peer {
        /// The destination.
        receiver: ReplicaIndex,
        /// Its encoding has at most [`crate::MAX_TRANSFER_MESSAGE_BYTES`].
        message: TransferMessage,
    },
    /// Update connection admission: every bank, after a load and whenever a key changes.
    BankKeys(Vec<BankKeys>),
    /// Tell admission that the bank has exceeded its budget for look-ups.
    LookupsThrottled(BankId),
    /// Tell admission that the bank's old reads are slow: it must read at most one of its operations per this time.
    OperationCost(BankId, Duration),
    /// Publish this in the replica's status. `None` withdraws it.
    Archive(Option<ArchiveStatus>),
    /// Publish this in the replica's status. `None` withdraws it.
    Details(Option<DetailsStatus>),
    /// Increment a counter.
    Count(StateCounter),
}

/// A state machine that reads no clock and touches no socket.
pub trait StateStage: Send {
    /// Handles one input and appends to `actions`.
    ///
    /// # Errors
    /// Every error is fatal: the process must report it and exit, without another call.
    fn handle_input(
        &mut self,
        input: StateInput,
        now: Now,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), StateError>;

    /// Returns the monotonic time at which the stage needs a [`StateInput::Timer`].
    ///
    /// A time in the past means that the stage has work left. The runtime should first hand it the
    /// inputs that are already queued, and then one timer: that is how syncs are grouped.
    fn get_deadline(&self) -> Option<Duration>;
}

/// Returns the stage that handles `command`, and its input.
pub fn route_command(command: StateCommand) -> (StageId, StateInput) {
    let stage_id = match command {
        StateCommand::Execute { .. }
        | StateCommand::Prefetch { .. }
        | StateCommand::Synchronize { .. }
        | StateCommand::EnterEpoch(_) => StageId::Execution,
        StateCommand::Stable(_) => StageId::History,
        StateCommand::FetchBlocks(_) => StageId::Follower,
        StateCommand::Refetch { .. } => StageId::Recovery,
        StateCommand::Reset(_) => StageId::Recovery,
    };
    (stage_id, StateInput::Command(command))
}

/// Decodes a frame from a peer's transfer connection. Returns `None` if it is malformed, or if it is
/// an answer of an observer, which no replica asks.
pub fn route_peer_message(sender: ReplicaIndex, frame: &[u8]) -> Option<(StageId, StateInput)> {
    let message = heronfield_protocol::decode_value(frame).ok()?;
    let stage_id = match message {
        TransferMessage::Request { .. } => StageId::Server,
        TransferMessage::Response { .. } if sender.is_observer() => return None,
        TransferMessage::Response { request_id, .. } if is_follower_request(request_id) => {
            StageId::Follower
        }
        TransferMessage::Response { request_id, .. } if is_details_request(request_id) => {
            StageId::Details
        }
        TransferMessage::Response { .. } => StageId::Recovery,
    };
    Some((stage_id, StateInput::Peer { sender, message }))
}
