//! Which replicas receive a request from its bank, and which of them reply.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ReplicaIndex;

/// The route of a request.
///
/// A *broadcast* request goes to every replica, and every replica replies. A *direct* request goes
/// to the leader alone, which sends it on with its block, and only the named replicas reply. That
/// takes about a third of the messages. It changes nothing that a bank relies on: every replica still
/// verifies and executes the request, and a bank without f+1 replies falls back to a broadcast.
///
/// Bit `i % 32` stands for replica `i`. All bits set means broadcast.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Route(u32);

impl Route {
    /// To all replicas, with replies from all.
    pub const BROADCAST: Self = Self(u32::MAX);

    /// Returns the direct route on which `repliers` reply.
    pub fn build_direct(repliers: impl IntoIterator<Item = ReplicaIndex>) -> Self {
        Self(
            repliers
                .into_iter()
                .fold(0, |bits, replier| bits | get_bit(replier)),
        )
    }

    /// Returns whether only the leader receives the request from its bank.
    pub fn is_direct(self) -> bool {
        self != Self::BROADCAST
    }

    /// Returns whether `replica` replies.
    pub fn has_replier(self, replica: ReplicaIndex) -> bool {
        self.0 & get_bit(replica) != 0
    }
}

fn get_bit(replica: ReplicaIndex) -> u32 {
    1 << (u32::from(replica.0) % u32::BITS)
}
