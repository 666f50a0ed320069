//! The recent votes of one kind, in bounded memory per replica.
//!
//! The connection authenticates each vote's sender, so signatures are verified only when enough
//! votes match, as one batch, or when two votes conflict.

use std::collections::VecDeque;

use heronfield_protocol::{Committee, ReplicaIndex, Signature, Signed, Statement};
use heronfield_safety::{Proof, Verified};

/// For each replica, the votes at its `capacity` highest positions.
#[derive(Debug)]
pub(crate) struct VoteLog<S> {
    votes_by_signer: Vec<VecDeque<Signed<S>>>,
    capacity: usize,
}

impl<S: Statement> VoteLog<S> {
    pub(crate) fn new(committee: &Committee, capacity: usize) -> Self {
        Self {
            votes_by_signer: vec![VecDeque::new(); committee.get_replica_count()],
            capacity,
        }
    }

    /// Adds `vote`, whose signer must be a member. If the signer has already sent another vote for
    /// that position, keeps and returns that one instead.
    pub(crate) fn insert_vote(&mut self, vote: Signed<S>) -> Option<Signed<S>> {
        let votes = &mut self.votes_by_signer[usize::from(vote.signer)];
        match find_position(votes, &vote.statement) {
            Ok(index) if votes[index].statement == vote.statement => None,
            Ok(index) => Some(votes[index]),
            Err(index) => {
                votes.insert(index, vote);
                if votes.len() > self.capacity {
                    votes.pop_front();
                }
                None
            }
        }
    }

    pub(crate) fn get_latest(&self, signer: ReplicaIndex) -> Option<Signed<S>> {
        self.votes_by_signer[usize::from(signer)].back().copied()
    }

    /// Returns the votes for `statement`, in order of signer.
    pub(crate) fn list_matching(&self, statement: S) -> impl Iterator<Item = Signed<S>> {
        self.votes_by_signer.iter().filter_map(move |votes| {
            let vote = votes[find_position(votes, &statement).ok()?];
            (vote.statement == statement).then_some(vote)
        })
    }

    /// Passes `signature_count` signatures on `statement` to `assemble` and verifies the result.
    /// Removes the votes that turn out to be invalid and adds their signers to `offenders`.
    pub(crate) fn build_proof<T: Proof>(
        &mut self,
        statement: S,
        signature_count: usize,
        committee: &Committee,
        offenders: &mut Vec<ReplicaIndex>,
        assemble: impl Fn(Vec<(ReplicaIndex, Signature)>) -> T,
    ) -> Option<Verified<T>> {
        loop {
            let votes: Vec<_> = self
                .list_matching(statement)
                .take(signature_count)
                .collect();
            if votes.len() < signature_count {
                return None;
            }
            let signatures = votes.iter().map(|vote| (vote.signer, vote.signature));
            if let Ok(proof) = Verified::new(assemble(signatures.collect()), committee) {
                return Some(proof);
            }
            let invalid = votes
                .into_iter()
                .find(|vote| !vote.verify_signature(committee))?;
            self.remove_vote(&invalid);
            offenders.push(invalid.signer);
        }
    }

    /// Panics if a signer has more than `capacity` votes.
    pub(crate) fn check_invariants(&self) {
        let vote_count = self.votes_by_signer.iter().map(VecDeque::len).max();
        assert!(
            vote_count <= Some(self.capacity),
            "vote_count={vote_count:?} exceeds capacity"
        );
    }

    pub(crate) fn remove_vote(&mut self, vote: &Signed<S>) {
        self.votes_by_signer[usize::from(vote.signer)].retain(|other| other != vote);
    }
}

/// Returns the index of the vote at the position of `statement`, or else the index at which to insert it.
fn find_position<S: Statement>(votes: &VecDeque<Signed<S>>, statement: &S) -> Result<usize, usize> {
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
