//! The recent votes of one kind and their quorums, in bounded memory per replica.
//!
//! The connection authenticates each vote's sender, so signatures are verified only when a proof
//! needs them, as one batch, or when two votes conflict. A replica does not verify its own.

use std::collections::{BTreeMap, VecDeque};

use heronfield_protocol::{Certificate, Committee, ReplicaIndex, Signed, Statement};
use heronfield_safety::{Verified, Vote};

/// See [`Statement::get_position`].
type Position = (u64, u64);

/// For each replica, the votes at its `capacity` highest positions.
#[derive(Debug)]
pub(crate) struct VoteLog<S> {
    committee: Committee,
    votes_by_signer: Vec<VecDeque<Vote<S>>>,
    capacity: usize,
    /// The statements with q votes and no certificate yet.
    quorums: BTreeMap<Position, S>,
}

impl<S: Statement> VoteLog<S> {
    pub(crate) fn new(committee: &Committee, capacity: usize) -> Self {
        Self {
            committee: committee.clone(),
            votes_by_signer: vec![VecDeque::new(); committee.get_replica_count()],
            capacity,
            quorums: BTreeMap::new(),
        }
    }

    /// Adds `vote`, whose signer must be a member. If the signer has already sent another vote for
    /// that position, keeps and returns that one instead.
    pub(crate) fn insert_vote(&mut self, vote: impl Into<Vote<S>>) -> Option<Signed<S>> {
        let vote = vote.into();
        let votes = &mut self.votes_by_signer[usize::from(vote.signer)];
        match find_position(votes, &vote.statement) {
            Ok(index) if votes[index].statement == vote.statement => None,
            Ok(index) => Some(*votes[index]),
            Err(index) => {
                votes.insert(index, vote);
                if votes.len() > self.capacity {
                    votes.pop_front();
                }
                None
            }
        }
    }

    pub(crate) fn remove_vote(&mut self, vote: &Signed<S>) {
        self.votes_by_signer[usize::from(vote.signer)].retain(|other| **other != *vote);
    }

    pub(crate) fn get_latest(&self, signer: ReplicaIndex) -> Option<Signed<S>> {
        Some(**self.votes_by_signer[usize::from(signer)].back()?)
    }

    /// Returns the votes for `statement`, in order of signer.
    pub(crate) fn list_matching(&self, statement: S) -> impl Iterator<Item = Signed<S>> {
        self.list_votes(statement).map(|vote| **vote)
    }

    /// Returns those of [`Self::list_matching`] whose signatures are verified.
    pub(crate) fn list_verified(&self, statement: S) -> impl Iterator<Item = &Vote<S>> {
        self.list_votes(statement).filter(|vote| vote.is_verified())
    }

    fn list_votes(&self, statement: S) -> impl Iterator<Item = &Vote<S>> {
        self.votes_by_signer
            .iter()
            .filter_map(move |votes| votes.get(find_statement(votes, &statement)?))
    }

    /// Adds `statement` to the quorums if it has enough votes.
    pub(crate) fn update_quorums(&mut self, statement: S) {
        if self.list_votes(statement).count() >= S::get_quorum_size(&self.committee) {
            self.quorums.insert(statement.get_position(), statement);
        }
    }

    pub(crate) fn pop_highest_quorum(&mut self) -> Option<S> {
        Some(self.quorums.pop_last()?.1)
    }

    pub(crate) fn pop_lowest_quorum_if(&mut self, predicate: impl Fn(&S) -> bool) -> Option<S> {
        let entry = self.quorums.first_entry()?;
        predicate(entry.get()).then(|| entry.remove())
    }

    pub(crate) fn clear_quorums(&mut self) {
        self.quorums.clear();
    }

    pub(crate) fn retain_highest_quorum(&mut self) {
        while self.quorums.len() > 1 {
            self.quorums.pop_first();
        }
    }

    /// Verifies votes for `statement` until `signature_count` are valid or none is left. Removes the
    /// invalid ones and returns their signers.
    pub(crate) fn verify_votes(
        &mut self,
        statement: S,
        signature_count: usize,
    ) -> Vec<ReplicaIndex> {
        let mut offenders = Vec::new();
        loop {
            let verified_count = self.list_verified(statement).count();
            let mut batch: Vec<_> = self
                .votes_by_signer
                .iter_mut()
                .filter_map(|votes| votes.get_mut(find_statement(votes, &statement)?))
                .filter(|vote| !vote.is_verified())
                .take(signature_count.saturating_sub(verified_count))
                .collect();
            Vote::verify_batch(&mut batch, &self.committee);
            let invalid_votes: Vec<Signed<S>> = batch
                .into_iter()
                .filter_map(|vote| (!vote.is_verified()).then_some(**vote))
                .collect();
            if invalid_votes.is_empty() {
                return offenders;
            }
            for vote in invalid_votes {
                self.remove_vote(&vote);
                offenders.push(vote.signer);
            }
        }
    }

    /// Returns the certificate of `statement`, if q votes for it are verified.
    pub(crate) fn build_certificate(&self, statement: S) -> Option<Verified<Certificate<S>>> {
        Verified::from_votes(statement, self.list_votes(statement), &self.committee)
    }

    /// Panics if a signer has more than `capacity` votes.
    pub(crate) fn check_invariants(&self) {
        let vote_count = self.votes_by_signer.iter().map(VecDeque::len).max();
        assert!(
            vote_count <= Some(self.capacity),
            "vote_count={vote_count:?} exceeds capacity"
        );
    }
}

/// Returns the index of the vote for `statement`.
fn find_statement<S: Statement>(votes: &VecDeque<Vote<S>>, statement: &S) -> Option<usize> {
    let index = find_position(votes, statement).ok()?;
    (votes[index].statement == *statement).then_some(index)
}

/// Returns the index of the vote at the position of `statement`, or else the index at which to insert it.
fn find_position<S: Statement>(votes: &VecDeque<Vote<S>>, statement: &S) -> Result<usize, usize> {
    let position = statement.get_position();
    // Most statements are the newest or nearly, and a search would miss the cache at every step.
    match votes.back().map(|vote| vote.statement.get_position()) {
        Some(newest) if newest == position => Ok(votes.len() - 1),
        Some(newest) if newest > position => {
            votes.binary_search_by_key(&position, |vote| vote.statement.get_position())
        }
        _ => Err(votes.len()),
    }
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::{ClusterId, SigningKey, Suspect, View};

    use super::*;

    const STATEMENT: Suspect = Suspect(View(1));

    fn build_key(index: u16) -> SigningKey {
        SigningKey::from_seed([index as u8; 32])
    }

    fn build_log() -> VoteLog<Suspect> {
        let keys = (0..7).map(|index| build_key(index).get_public_key());
        VoteLog::new(&Committee::new(ClusterId::default(), keys.collect()), 4)
    }

    fn add_vote(log: &mut VoteLog<Suspect>, signer: u16, key_index: u16) {
        let (signer, key) = (ReplicaIndex(signer), build_key(key_index));
        log.insert_vote(Signed::sign_statement(
            STATEMENT,
            signer,
            &key,
            &log.committee,
        ));
        log.update_quorums(STATEMENT);
    }

    #[test]
    fn verify_only_votes_that_complete_quorum_with_own_vote() {
        let mut log = build_log();
        let own = Signed::sign_statement(STATEMENT, ReplicaIndex(6), &build_key(6), &log.committee);
        log.insert_vote(Vote::from_own_signature(own));
        (0..3).for_each(|signer| add_vote(&mut log, signer, signer));
        assert_eq!(log.pop_highest_quorum(), None);
        (3..6).for_each(|signer| add_vote(&mut log, signer, signer));
        assert_eq!(log.pop_highest_quorum(), Some(STATEMENT));
        assert!(log.build_certificate(STATEMENT).is_none());
        assert_eq!(log.verify_votes(STATEMENT, 5), []);
        let signers = log.list_verified(STATEMENT).map(|vote| vote.signer.0);
        assert_eq!(Vec::from_iter(signers), [0, 1, 2, 3, 6]);
        let certificate = log.build_certificate(STATEMENT).unwrap();
        assert_eq!(certificate.verify_signatures(&log.committee), Ok(()));
    }

    #[test]
    fn replace_invalid_votes_and_report_their_signers() {
        let mut log = build_log();
        for (signer, key_index) in (0..).zip([9, 1, 2, 3, 4, 9, 6]) {
            add_vote(&mut log, signer, key_index);
        }
        assert_eq!(log.verify_votes(STATEMENT, 5), [0, 5].map(ReplicaIndex));
        let certificate = log.build_certificate(STATEMENT).unwrap();
        assert_eq!(certificate.verify_signatures(&log.committee), Ok(()));
    }
}
