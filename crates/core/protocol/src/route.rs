//! Which replicas receive a request from its bank, and which of them reply.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ReplicaIndex;

/// The route of a request.
///
/// A *broadcast* request goes to every replica, and every replica replies. To a *direct* request only the named
/// replicas reply, and its [`Delivery`] says who receives it. If that is the leader alone, it takes about a third
/// of the messages. That changes nothing that a bank relies on: every replica still authenticates and executes
/// the request, and a bank without f+1 replies sends it to all replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Route {
    /// Bit `i % 32` stands for replica `i`. All bits set means broadcast.
    repliers: u32,
    /// The number of MACs after the signature, one per replica. The digest covers it, so that all
    /// copies of a request have one size.
    authenticator_count: u8,
}

impl Route {
    /// To all replicas, with replies from all.
    pub const BROADCAST: Self = Self {
        repliers: u32::MAX,
        authenticator_count: 0,
    };

    /// Returns the direct route on which `repliers` reply, with a MAC for each of `replica_count`.
    pub fn build_direct(
        repliers: impl IntoIterator<Item = ReplicaIndex>,
        replica_count: usize,
    ) -> Self {
        Self {
            repliers: repliers
                .into_iter()
                .fold(0, |bits, replier| bits | get_bit(replier)),
            authenticator_count: u8::try_from(replica_count).unwrap_or(0),
        }
    }

    /// Returns the number of MACs that the request carries.
    pub fn get_authenticator_count(self) -> usize {
        self.authenticator_count.into()
    }

    /// Returns whether only some replicas reply.
    pub fn is_direct(self) -> bool {
        self.repliers != u32::MAX
    }

    /// Returns the number of replicas that reply to a direct request. With over 32 replicas there may be more.
    pub fn count_repliers(self) -> usize {
        self.repliers.count_ones() as usize
    }

    /// Returns whether `replica` replies.
    pub fn has_replier(self, replica: ReplicaIndex) -> bool {
        self.repliers & get_bit(replica) != 0
    }
}

/// Who brings a request to the replicas. It is one byte of the nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// The bank sends it to every replica.
    Copied,
    /// The bank sends it to the leader, and does not say which replica that is.
    Unnamed,
    /// The bank sends it to this replica, which relays it. Another replica gets it from the bank only if it is
    /// overdue.
    Relayed(ReplicaIndex),
}

impl Delivery {
    pub(crate) fn encode_byte(self) -> u8 {
        match self {
            Self::Copied => u8::MAX,
            Self::Unnamed => 0,
            Self::Relayed(replica) => u8::try_from(u32::from(replica.0) + 1).unwrap_or(0),
        }
    }

    pub(crate) fn decode_byte(byte: u8, route: Route) -> Self {
        match byte {
            _ if !route.is_direct() => Self::Copied,
            // Only a relayed request needs MACs.
            u8::MAX if route.authenticator_count == 0 => Self::Copied,
            0 | u8::MAX => Self::Unnamed,
            _ => Self::Relayed(ReplicaIndex(u16::from(byte) - 1)),
        }
    }
}

fn get_bit(replica: ReplicaIndex) -> u32 {
    1 << (u32::from(replica.0) % u32::BITS)
}
