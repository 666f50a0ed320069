//! The start-up handshake, which finds out whether the disk has forgotten any signature.
//!
//! The replica signs nothing until enough peers have answered a fresh nonce. An intact record needs
//! 2f answers, so that a restart succeeds with f replicas down. A lost record needs q answers from
//! peers that have not lost theirs: any view that the old process entered was opened by q timeouts,
//! so at least one of those peers is honest and shows that view, or evidence against the one before.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfield_consensus::Consensus;
use heronfield_protocol::{Committee, ReplicaIndex, ReplicaMask};

/// After enough answers, the other peers have this long to show a forgotten signature.
const GRACE_PERIOD: Duration = Duration::from_millis(300);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug)]
pub(crate) struct Handshake {
    nonce: u64,
    /// For each peer, whether it has lost its own record; `None` until it answers.
    answers: BTreeMap<ReplicaIndex, Option<bool>>,
    is_own_record_lost: bool,
    required_count: usize,
    grace_ends_at: Option<Duration>,
    /// The peers for which no grace period is spent.
    absent_peers: ReplicaMask,
    next_request_at: Duration,
    is_complete: bool,
}

impl Handshake {
    pub(crate) fn new(
        own_index: ReplicaIndex,
        committee: &Committee,
        nonce: u64,
        is_own_record_lost: bool,
    ) -> Self {
        let peers = committee
            .list_replicas()
            .filter(|&index| index != own_index);
        Self {
            nonce,
            answers: peers.map(|peer| (peer, None)).collect(),
            is_own_record_lost,
            required_count: committee.get_quorum_peer_count() + usize::from(is_own_record_lost),
            grace_ends_at: None,
            absent_peers: ReplicaMask::default(),
            next_request_at: Duration::ZERO,
            is_complete: false,
        }
    }

    /// Spends no grace period on `peers`, which a process that has run for longer than that has not reached.
    pub(crate) fn set_absent_peers(&mut self, peers: ReplicaMask) {
        self.absent_peers = peers;
    }

    pub(crate) fn get_nonce(&self) -> u64 {
        self.nonce
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Returns the number of usable answers and the number required.
    pub(crate) fn get_progress(&self) -> (usize, usize) {
        let answers = self.answers.values();
        (
            answers.filter(|&&answer| self.is_usable(answer)).count(),
            self.required_count,
        )
    }

    /// Returns the number of peers whose last answer was that they have lost their own record.
    pub(crate) fn count_lost_records(&self) -> usize {
        let answers = self.answers.values();
        answers.filter(|&&answer| answer == Some(true)).count()
    }

    /// Asks `peer` unless it has given a usable answer. Peers are asked after completion too, because
    /// a late answer can still reveal a rollback.
    pub(crate) fn send_request(&self, peer: ReplicaIndex, consensus: &mut Consensus) {
        if self
            .answers
            .get(&peer)
            .is_some_and(|&answer| !self.is_usable(answer))
        {
            consensus.request_handshake(peer, self.nonce);
        }
    }

    pub(crate) fn record_answer(&mut self, sender: ReplicaIndex, nonce: u64, is_record_lost: bool) {
        if nonce == self.nonce {
            self.answers.insert(sender, Some(is_record_lost));
        }
    }

    /// Repeats unanswered requests. Returns `true` once, when the handshake completes.
    pub(crate) fn advance_handshake(&mut self, consensus: &mut Consensus, now: Duration) -> bool {
        if now >= self.next_request_at {
            self.next_request_at = now + RETRY_INTERVAL;
            for &peer in self.answers.keys() {
                self.send_request(peer, consensus);
            }
        }
        if self.is_complete || self.get_progress().0 < self.required_count {
            return false;
        }
        let grace_ends_at = *self.grace_ends_at.get_or_insert(now + GRACE_PERIOD);
        let mut answers = self.answers.iter();
        self.is_complete = now >= grace_ends_at
            || answers.all(|(&peer, answer)| {
                answer.is_some() || self.absent_peers.contains_replica(peer)
            });
        self.is_complete
    }

    fn is_usable(&self, answer: Option<bool>) -> bool {
        answer.is_some_and(|is_peer_record_lost| !(self.is_own_record_lost && is_peer_record_lost))
    }
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::{ClusterId, SigningKey};

    use super::*;

    const NONCE: u64 = 7;

    /// Returns the progress of replica 0 of seven after each (sender, nonce, is_record_lost).
    fn compute_progress(is_own_record_lost: bool, answers: &[(u16, u64, bool)]) -> (usize, usize) {
        let keys = (0..7).map(|seed| SigningKey::from_seed([seed; 32]).get_public_key());
        let committee = Committee::new(ClusterId::default(), keys.collect());
        let mut handshake = Handshake::new(ReplicaIndex(0), &committee, NONCE, is_own_record_lost);
        for &(sender, nonce, is_record_lost) in answers {
            handshake.record_answer(ReplicaIndex(sender), nonce, is_record_lost);
        }
        handshake.get_progress()
    }

    #[test]
    fn require_a_quorum_of_intact_peers_only_for_a_lost_record() {
        let answers = [1, 2, 3, 4, 5, 6].map(|sender| (sender, NONCE, sender > 4));
        assert_eq!(compute_progress(true, &answers), (4, 5));
        assert_eq!(compute_progress(false, &answers), (6, 4));
    }

    #[test]
    fn count_no_repeated_answer_and_none_to_another_nonce() {
        let answers = [(1, NONCE, false), (1, NONCE, false), (2, NONCE + 1, false)];
        assert_eq!(compute_progress(true, &answers), (1, 5));
    }
}
