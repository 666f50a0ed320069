//! What the runtime and the simulator exchange with the [`OrderingStage`](crate::OrderingStage).

use heronfield_consensus::{VerificationJob, VerificationResult};
use heronfield_pipeline::{StateCommand, StateEvent};
use heronfield_protocol::authenticator::SessionCredential;
use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::{BankMessage, Committee, PeerMessage, ReplicaIndex, VerifiedRequest};

use crate::{Persisted, WalCommand};

/// An event for the ordering stage.
#[derive(Debug)]
pub enum OrderingInput {
    /// Requests that arrived on their banks' own connections.
    Requests(Vec<VerifiedRequest>),
    /// A bank has opened an authenticated connection and shared a MAC key on it.
    BankSession(SessionCredential),
    /// The banks fill this replica's link. It is repeated while that lasts.
    LinkFull,
    /// A message from another replica.
    Peer {
        /// The authenticated sender.
        sender: ReplicaIndex,
        /// The message.
        message: PeerMessage,
    },
    /// A consensus connection has opened, or replaced an earlier one.
    PeerConnected(ReplicaIndex),
    /// A consensus connection has closed.
    PeerDisconnected(ReplicaIndex),
    /// The WAL stage has synced earlier commands.
    Persisted(Persisted),
    /// The result of an [`OrderingAction::Verify`].
    Verified(VerificationResult),
    /// An event from the state stages.
    State(StateEvent),
    /// A verified committee that the runtime has fetched or read. It may be known already.
    Committee(Committee),
    /// The operator has asked the replica to stop.
    Shutdown,
}

/// Something that the runtime must do, in order.
#[derive(Debug)]
pub enum OrderingAction {
    /// Send a message to one peer, or drop it if the peer is disconnected.
    Send {
        /// The receiver.
        peer: ReplicaIndex,
        /// The message.
        message: PeerMessage,
    },
    /// Send a message to every connected peer.
    Broadcast(PeerMessage),
    /// Send refusals to banks.
    Refuse(Vec<AddressedMessage>),
    /// Send a message to every connected bank.
    NotifyBanks(BankMessage),
    /// Run a job on another thread, and return its result as [`OrderingInput::Verified`].
    Verify(VerificationJob),
    /// Queue a command for the WAL stage.
    Wal(Box<WalCommand>),
    /// Queue a command for the state stages.
    State(StateCommand),
    /// Store the proofs of this committee durably before any further action, and close the connections of the
    /// replicas that it does not share with the last one.
    EnterEpoch(Committee),
    /// The planned stop is complete.
    Exit,
}
