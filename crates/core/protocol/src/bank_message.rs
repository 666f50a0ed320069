//! The messages from a replica to a bank. In the other direction a frame is one [`crate::Request`] or
//! one [`crate::credit::Demand`].

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::credit::{Allowance, Grant};
use crate::{BankId, Digest, EpochProof, Request, SessionId, View};

/// See [`BankMessage::SlowSyncs`].
pub const SYNC_TIME_INTERVAL: Duration = Duration::from_secs(1);

/// A message from a replica to a bank. The connection authenticates the replica.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BankMessage {
    /// The request was committed and executed.
    Reply(Reply),
    /// This replica did not accept the request. Others may still order it.
    Refusal {
        /// The digest of the request.
        request_digest: Digest,
        /// Why it was not accepted.
        reason: RefusalReason,
    },
    /// The view whose leader proposes next. A replica sends it to all banks when it stops leading, or
    /// succeeds a leader that has neither disconnected nor handed over. It is only a hint.
    LeaderChange(View),
    /// The answer to a demand for credit.
    Grant(Grant),
    /// What the session may send without a grant from now on.
    Allowance(Allowance),
    /// The proof that has opened the replica's epoch. It sends it when it enters that, and first on every later connection.
    EpochProof(Box<EpochProof>),
    /// This replica has exceeded its relay budget, so the session should use another route. Its requests are
    /// still accepted. Only a request with [`crate::Delivery::Relayed`] causes it.
    Redirect,
    /// This follower has had to send the leader the overdue request with this digest. It is only a hint.
    Forwarded(Digest),
    /// A hint that commits are slow without a backlog. It is repeated every [`SYNC_TIME_INTERVAL`] while it holds.
    SlowSyncs {
        /// The time of one sync of this replica's WAL.
        sync_time_ms: u16,
    },
}

/// The outcomes of a request. Honest replicas send identical bytes for one execution.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reply {
    /// The digest of the request.
    pub request_digest: Digest,
    /// The view of the block, which tells the bank where to send direct requests. Apart from its reset
    /// number it is only a hint, and a reply that is read from the history has only that number.
    pub view: View,
    /// The encoded outcomes.
    pub payload: Bytes,
}

/// Why a replica did not accept a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RefusalReason {
    /// The replica is recovering.
    NotReady,
    /// The bank's window or the request pool is full.
    Busy,
    /// `expires_at` has passed or is too far ahead, by the replica's clock.
    InvalidExpiry,
    /// The signature is invalid, the number of MACs is neither 0 nor that of the replicas, or the request
    /// names another bank than the connection does.
    Unauthorized,
}

/// A [`BankMessage`] with its destination.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AddressedMessage {
    /// The receiving bank.
    pub bank_id: BankId,
    /// The receiving client of that bank.
    pub session_id: SessionId,
    /// The message.
    pub message: BankMessage,
}

impl AddressedMessage {
    /// Addresses a refusal of `request` to its sender.
    pub fn build_refusal(request: &Request, reason: RefusalReason) -> Self {
        let message = BankMessage::Refusal {
            request_digest: request.get_digest(),
            reason,
        };
        Self::address_to_sender(request, message)
    }

    /// Addresses `message` to the session that has sent `request`.
    pub fn address_to_sender(request: &Request, message: BankMessage) -> Self {
        let header = request.get_header();
        Self {
            bank_id: header.bank_id,
            session_id: header.session_id,
            message,
        }
    }
}
