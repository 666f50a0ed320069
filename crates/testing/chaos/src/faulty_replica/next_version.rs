//! An imaginary next release, for tests of rolling upgrades. It differs from this one in one rule and one message.
//!
//! Under its rules, `FindBank` names the owner of any account. Over its wire version, replicas send each other a
//! message that this release cannot decode, and answers by closing the connection.

use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use heronfield_protocol::{ReplicaIndex, RuleSwitches, RulesVersion};
use heronfield_transport::{WIRE_VERSION, offer_next_wire_version};

/// What a replica logs, before the sender's index, when the message first arrives from that peer.
pub const NEXT_MESSAGE_LOG_PREFIX: &str = "received the next version's message from replica ";
/// No `PeerMessage` has this tag.
const FRAME: &[u8] = &[u8::MAX];
/// The message precedes one of this many frames. It is prime, so that each peer of a broadcast has its turn.
const FRAME_INTERVAL: u64 = 101;

/// The message of the next wire version.
#[derive(Default)]
pub(super) struct NextMessage {
    frame_count: AtomicU64,
    /// One bit for each peer from which the message has arrived.
    sender_bits: AtomicU64,
}

/// Makes this process the next release.
pub(super) fn adopt_next_version() -> NextMessage {
    offer_next_wire_version();
    RulesVersion::define_next(RuleSwitches {
        hides_account_owners: false,
        ..RulesVersion::CURRENT.get_switches()
    });
    NextMessage::default()
}

impl NextMessage {
    /// Returns the message, if it is due and a connection with `wire_version` has it.
    pub fn build_frame(&self, wire_version: u16) -> Option<Bytes> {
        let is_due = wire_version > WIRE_VERSION
            && self
                .frame_count
                .fetch_add(1, Ordering::Relaxed)
                .is_multiple_of(FRAME_INTERVAL);
        is_due.then(|| Bytes::from_static(FRAME))
    }

    /// Returns whether `frame` is the message.
    pub fn receive_frame(&self, sender: ReplicaIndex, frame: &[u8]) -> bool {
        let bit = 1_u64.rotate_left(sender.0.into());
        if frame == FRAME && self.sender_bits.fetch_or(bit, Ordering::Relaxed) & bit == 0 {
            tracing::info!("{NEXT_MESSAGE_LOG_PREFIX}{sender}");
        }
        frame == FRAME
    }
}
