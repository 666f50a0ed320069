//! The rule by which the key of a new voter counts as one that has never signed.
//!
//! No local file can show that, because a copy of it returns with the keys. So every new voter starts with a lost
//! record, whether it has joined, rotated its key or been promoted. It stores a random nonce there, and *claims* its first
//! use from the *witnesses*, the voters that have stayed. Each stores the first nonce that it gets from that voter, for
//! the rest of the epoch. A witness quorum for its own nonce makes the record complete, and erases the nonce.
//!
//! The key signs nothing before a witness quorum has answered, whatever the answers are. So once it has signed, no
//! other nonce can get a quorum.

use std::collections::BTreeMap;

use heronfield_protocol::operation::MAX_CHANGED_MEMBER_COUNT;
use heronfield_protocol::peer_message::FirstUse;
use heronfield_protocol::{Committee, Epoch, PeerMessage, ReplicaIndex, RulesVersion};

use crate::VotingRecord;
use crate::record::Coverage;

/// The first nonce of each new voter that has claimed its first use.
pub(crate) type WitnessedNonces = [Option<(ReplicaIndex, u64)>; MAX_CHANGED_MEMBER_COUNT];

/// One new voter's claim, with the answers of its witnesses.
#[derive(Clone, Debug)]
pub struct FirstUseClaim {
    expected: FirstUse,
    message: PeerMessage,
    /// For each witness, whether it has stored this claim's nonce; `None` until it answers.
    answers: BTreeMap<ReplicaIndex, Option<bool>>,
    required_count: usize,
}

impl FirstUseClaim {
    fn new(committee: &Committee, replica: ReplicaIndex, nonce: u64) -> Self {
        let (epoch, witnesses) = (committee.get_epoch(), committee.list_witnesses());
        Self {
            expected: FirstUse {
                epoch,
                replica,
                nonce: Some(nonce),
            },
            message: PeerMessage::FirstUseClaim { epoch, nonce },
            answers: witnesses.map(|witness| (witness, None)).collect(),
            required_count: committee.get_witness_quorum_size(),
        }
    }

    /// Returns the message for the witnesses. It may be sent only once the record with the nonce is durable.
    pub fn get_message(&self) -> &PeerMessage {
        &self.message
    }

    /// Counts the first answer of the authenticated `sender`, if that is a witness and answers for this voter.
    pub fn record_answer(&mut self, sender: ReplicaIndex, answer: FirstUse) {
        let get_subject =
            |first_use: FirstUse| -> (Epoch, _) { (first_use.epoch, first_use.replica) };
        if get_subject(answer) == get_subject(self.expected)
            && let Some(entry) = self.answers.get_mut(&sender)
        {
            entry.get_or_insert(answer == self.expected);
        }
    }

    /// Returns the witnesses that have not answered.
    pub fn list_pending_witnesses(&self) -> impl Iterator<Item = ReplicaIndex> {
        let answers = self.answers.iter();
        answers.filter_map(|(&witness, answer)| answer.is_none().then_some(witness))
    }

    /// Returns the number of answers, and the size of a witness quorum.
    pub fn get_progress(&self) -> (usize, usize) {
        (self.answers.values().flatten().count(), self.required_count)
    }

    /// Returns whether no other nonce can get a quorum any more, so that the key may sign above a fence.
    pub fn is_answered(&self) -> bool {
        self.get_progress().0 >= self.required_count
    }

    /// Returns whether the key has never signed.
    pub fn is_granted(&self) -> bool {
        self.count_answers(true) >= self.required_count
    }

    /// Returns whether the pending witnesses are too few to grant the claim.
    pub fn is_refused(&self) -> bool {
        self.answers.len() - self.count_answers(false) < self.required_count
    }

    fn count_answers(&self, has_own_nonce: bool) -> usize {
        let answers = self.answers.values().flatten();
        answers.filter(|&&answer| answer == has_own_nonce).count()
    }
}

impl VotingRecord {
    /// Returns the claim of the voter `replica`, if it is new in the record's epoch and the record is fenced. The record
    /// keeps the nonce of an interrupted claim, and otherwise takes `fresh_nonce`.
    pub fn start_claim(
        &mut self,
        committee: &Committee,
        replica: ReplicaIndex,
        fresh_nonce: u64,
    ) -> Option<FirstUseClaim> {
        if !committee.requires_first_use(replica) {
            return None;
        }
        if self.coverage == Coverage::Lost {
            self.coverage = Coverage::Claimed(fresh_nonce);
        }
        Some(FirstUseClaim::new(
            committee,
            replica,
            self.get_claimed_nonce()?,
        ))
    }

    /// Makes the record complete and returns `true`, if `claim` is granted and the record still waits for it.
    pub fn accept_claim(&mut self, claim: &FirstUseClaim) -> bool {
        let is_accepted = claim.is_granted() && self.get_claimed_nonce() == claim.expected.nonce;
        if is_accepted {
            self.coverage = Coverage::Witnessed(WitnessedNonces::default());
        }
        is_accepted
    }

    /// Returns whether the record is of the new voter `replica`, and calls itself complete without a grant. Release 0.4's
    /// `replica join` writes such a record, however often it is repeated.
    pub(crate) fn lacks_grant(&self, committee: &Committee, replica: ReplicaIndex) -> bool {
        let own_committee = committee.find_committee(self.get_epoch());
        self.coverage == Coverage::Complete
            && own_committee.is_some_and(|committee| committee.requires_first_use(replica))
    }

    /// Returns whether release 0.4's `replica init` or `join` may have written the record for a key that had voted: it has
    /// no signature, and is of the key's first epoch, whose rules that release has.
    pub(crate) fn may_be_repeated_set_up(
        &self,
        committee: &Committee,
        replica: ReplicaIndex,
    ) -> bool {
        let own_committee = committee.find_committee(self.get_epoch());
        own_committee.is_some_and(|committee| {
            let unused = Self {
                report_nonce: self.report_nonce,
                ..Self::new_unused(committee)
            };
            committee.get_rules_version() < RulesVersion::V5
                && (committee.get_epoch() == Epoch(0) || committee.is_new_voter(replica))
                && *self == unused
        })
    }

    /// Returns the nonce of the claim whose grant would let the key vote.
    fn get_claimed_nonce(&self) -> Option<u64> {
        match self.coverage {
            Coverage::Claimed(nonce) | Coverage::ClaimedAboveFence(nonce, _) => {
                self.is_fenced().then_some(nonce)
            }
            _ => None,
        }
    }

    /// Stores `nonce` unless the new voter `replica` has one, and returns the stored one. Returns `None` if the record
    /// has been lost in this epoch, because it may have held another.
    pub(crate) fn witness_claim(&mut self, replica: ReplicaIndex, nonce: u64) -> Option<u64> {
        let mut nonces = match self.coverage {
            Coverage::Complete => WitnessedNonces::default(),
            Coverage::Witnessed(nonces) => nonces,
            _ => return None,
        };
        let mut entries = nonces.iter_mut();
        let entry = entries.find(|entry| entry.is_none_or(|(other, _)| other == replica))?;
        let (_, first_nonce) = *entry.get_or_insert((replica, nonce));
        self.coverage = Coverage::Witnessed(nonces);
        Some(first_nonce)
    }
}
