//! Which replicas receive a request from its bank, and which of them reply.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ReplicaIndex;

/// The route of a request.
///
/// A *broadcast* request goes to every replica, and every replica replies. A *direct* request goes
/// to the leader alone, which sends it on with its block, and only the named replicas reply. That
/// takes about a third of the messages. It changes nothing that a bank relies on: every replica still
/// authenticates and executes the request, and a bank without f+1 replies sends it to all replicas.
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

    /// Returns whether the bank first sends the request to the leader alone.
    pub fn is_direct(self) -> bool {
        self.repliers != u32::MAX
    }

    /// Returns whether `replica` replies.
    pub fn has_replier(self, replica: ReplicaIndex) -> bool {
        self.repliers & get_bit(replica) != 0
    }
}

fn get_bit(replica: ReplicaIndex) -> u32 {
    1 << (u32::from(replica.0) % u32::BITS)
}
