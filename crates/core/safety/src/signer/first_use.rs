//! The signer's part in [the first use of a key](crate::FirstUseClaim). Each message waits for its record's sync.

use heronfield_protocol::peer_message::FirstUse;
use heronfield_protocol::{PeerMessage, ReplicaIndex};

use super::Signer;
use crate::FirstUseClaim;
use crate::pending_record::Withheld;

impl Signer {
    /// See [`crate::VotingRecord::start_claim`]. The next append releases the claim's message.
    pub fn start_claim(&mut self, fresh_nonce: u64) -> Option<FirstUseClaim> {
        let (committee, index) = (&self.identity.committee, self.identity.index);
        let claim = self.record.start_claim(committee, index, fresh_nonce)?;
        self.withhold_statement(Withheld::Unsigned(claim.get_message().clone()));
        Some(claim)
    }

    /// See [`crate::VotingRecord::accept_claim`]. The complete record needs a new handshake, which may reveal a rollback.
    pub fn accept_claim(&mut self, claim: &FirstUseClaim) -> bool {
        let is_accepted = self.record.accept_claim(claim);
        self.has_unsaved_changes |= is_accepted;
        self.is_handshake_complete &= !is_accepted;
        is_accepted
    }

    /// Records the claim of the new voter `replica`. The next append releases the answer.
    pub fn witness_claim(&mut self, replica: ReplicaIndex, nonce: u64) {
        let answer = FirstUse {
            epoch: self.record.get_epoch(),
            replica,
            nonce: self.record.witness_claim(replica, nonce),
        };
        self.withhold_statement(Withheld::Unsigned(PeerMessage::FirstUse(answer)));
    }
}
