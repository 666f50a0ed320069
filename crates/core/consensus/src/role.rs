//! This replica's part in the current view.

use heronfield_protocol::{ReplicaIndex, View};

/// How far the replica takes part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Participation {
    /// It follows the committed chain, serves peers and signs only checkpoints.
    Following,
    /// It also takes the bodies of new blocks from the leader. Without them it would lag by a round trip.
    Joining,
    /// It also accepts requests, votes and proposes.
    Voting,
    /// Like `Voting`, but as leader it stops proposing and then hands over.
    Stopping,
}

impl Participation {
    pub(crate) fn is_voting(self) -> bool {
        matches!(self, Self::Voting | Self::Stopping)
    }
}

/// The view, its leader and this replica's participation at one moment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Role {
    pub(crate) index: ReplicaIndex,
    pub(crate) view: View,
    pub(crate) leader: ReplicaIndex,
    pub(crate) participation: Participation,
}

impl Role {
    pub(crate) fn is_leader(self) -> bool {
        self.leader == self.index
    }

    pub(crate) fn is_participating(self) -> bool {
        self.participation.is_voting()
    }

    /// Returns whether this replica takes the requests that `sender` sends.
    pub(crate) fn accepts_requests_from(self, sender: ReplicaIndex) -> bool {
        self.is_participating()
            || self.participation == Participation::Joining && sender == self.leader
    }
}
