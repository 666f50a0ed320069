//! The messages with which replicas limit what all banks together send. `docs/protocol.md` has the rules.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::decode_value;

/// A smaller request is mostly overhead. At 20 Mbit/s, 1,800 grants of this size take under 4 s.
pub const MIN_GRANT_BYTES: usize = 4 << 10;
/// The largest grant.
pub const MAX_GRANT_BYTES: usize = 4 << 20;
/// The size of an encoded [`Demand`]. Every request is longer.
const DEMAND_BYTES: usize = 12;

/// Asks for a [`Grant`]. It replaces the session's previous demand, and returns what the session has not
/// used of its previous grant. A session that sends none gets no message of this module.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Demand {
    /// Identifies the demand within its session.
    pub number: u32,
    /// The size of the smallest request that the session can send next.
    pub min_bytes: u32,
    /// The most bytes that the session would send. A demand for 0 is granted at once.
    pub max_bytes: u32,
}

impl Demand {
    /// Returns the demand in a bank's `frame`, or `None` if the frame must be a request.
    pub fn parse_frame(frame: &[u8]) -> Option<Self> {
        (frame.len() == DEMAND_BYTES).then(|| decode_value(frame).ok())?
    }

    /// Returns the grant of `max_bytes`, without a wait.
    pub fn build_full_grant(self) -> Grant {
        Grant {
            demand_number: self.number,
            byte_count: self.max_bytes,
            wait_us: 0,
        }
    }
}

/// One replica's answer to a [`Demand`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    /// The [`Demand::number`] that it answers.
    pub demand_number: u32,
    /// How many bytes of requests the session may send now, once.
    pub byte_count: u32,
    /// How long the demand has waited at the replica.
    pub wait_us: u32,
}

/// What a replica lets a session send without a [`Grant`]. A lower variant allows less.
///
/// Unless it has reported congestion, a replica also sends this when a [`Demand`] has waited for 250 ms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Allowance {
    /// The replica's link is full, so only a nearly idle session needs no grant.
    Congested {
        /// How often the session may send, or ask for credit, with a backlog below [`MIN_GRANT_BYTES`].
        small_requests_per_minute: u16,
    },
    /// The session may continue at its recent rate, and send this many bytes more at once.
    Burst(u32),
}

impl Default for Allowance {
    fn default() -> Self {
        Self::Burst(0)
    }
}
