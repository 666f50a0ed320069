//! Counts matching payloads in a stream of replies.
//!
//! Replicas send the pages of a subscription at different times, so each one's recent payloads are
//! remembered, as digests. A faulty replica can only displace its own.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use heronfield_protocol::{Committee, Digest, ReplicaIndex, ReplicaMask};

/// How many pages a replica may be ahead of the quorum and still count towards it.
const MAX_PAYLOADS_PER_REPLICA: usize = 128;

/// The reset number of a reply, and the digest of its payload.
type ReplyDigest = (u64, Digest);

#[derive(Default)]
struct Votes {
    first_copy_at: Option<Duration>,
    /// The replicas that have the digest among their recent ones.
    senders: ReplicaMask,
    /// The replicas that have sent the payload in the current round.
    round_senders: ReplicaMask,
}

/// The state of a payload after one more reply.
pub(super) struct PayloadStatus {
    pub digest: ReplyDigest,
    /// Whether this reply was the f+1-th.
    pub is_agreed: bool,
    pub earlier_senders: ReplicaMask,
    pub first_copy_at: Duration,
}

/// The recent payloads of every replica.
pub(super) struct Tally {
    /// By replica index, oldest first.
    recent_digests: Vec<VecDeque<ReplyDigest>>,
    weak_quorum_size: usize,
    votes: HashMap<ReplyDigest, Votes>,
}

impl Tally {
    pub(super) fn new(committee: &Committee) -> Self {
        Self {
            recent_digests: vec![VecDeque::new(); committee.get_replica_count()],
            weak_quorum_size: committee.get_weak_quorum_size(),
            votes: HashMap::new(),
        }
    }

    /// Records that `replica` has sent `payload`. Replies match only if they name the same `reset_number`.
    ///
    /// The heartbeats of an idle ledger are identical, so a replica that repeats a payload after
    /// its quorum starts a new round.
    pub(super) fn add_reply(
        &mut self,
        replica: ReplicaIndex,
        reset_number: u64,
        payload: &[u8],
        now: Duration,
    ) -> PayloadStatus {
        let quorum_size = self.weak_quorum_size;
        let digest = (
            reset_number,
            Digest::hash_bytes("heronfield/reply", payload),
        );
        if self.recent_digests[usize::from(replica)].len() == MAX_PAYLOADS_PER_REPLICA {
            self.evict_oldest_digest(replica);
        }
        let votes = self.votes.entry(digest).or_default();
        let earlier_senders = votes.senders;
        if votes.senders.insert_replica(replica) {
            self.recent_digests[usize::from(replica)].push_back(digest);
        }
        let round = &mut votes.round_senders;
        if round.contains_replica(replica) && round.count_replicas() >= quorum_size {
            *round = ReplicaMask::default();
        }
        PayloadStatus {
            digest,
            is_agreed: round.insert_replica(replica) && round.count_replicas() == quorum_size,
            earlier_senders,
            first_copy_at: *votes.first_copy_at.get_or_insert(now),
        }
    }

    /// If the page with `digest` has a quorum, forgets the earlier pages of its senders, which keeps the
    /// tally in the CPU cache. The caller must then discard late copies of those pages.
    pub(super) fn evict_digests_before(&mut self, digest: ReplyDigest) {
        let senders = self.votes[&digest].senders;
        if senders.count_replicas() < self.weak_quorum_size {
            return;
        }
        let replicas = (0..).map(ReplicaIndex).take(self.recent_digests.len());
        for replica in replicas.filter(|&replica| senders.contains_replica(replica)) {
            while self.recent_digests[usize::from(replica)]
                .front()
                .is_some_and(|oldest| *oldest != digest)
            {
                self.evict_oldest_digest(replica);
            }
        }
    }

    fn evict_oldest_digest(&mut self, replica: ReplicaIndex) {
        let recent = &mut self.recent_digests[usize::from(replica)];
        if let Some(oldest) = recent.pop_front()
            && let Entry::Occupied(mut votes) = self.votes.entry(oldest)
        {
            votes.get_mut().senders.remove_replica(replica);
            if votes.get().senders.is_empty() {
                votes.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::query::build_test_committee;

    #[test]
    fn report_each_page_once_although_replicas_are_far_apart() {
        let mut tally = Tally::new(&build_test_committee());
        for replica in (0..7).map(ReplicaIndex) {
            let agreed_count = (0..100_u8)
                .filter(|&page| {
                    tally
                        .add_reply(replica, 0, &[page], Duration::ZERO)
                        .is_agreed
                })
                .count();
            assert_eq!(
                agreed_count,
                if replica.0 == 2 { 100 } else { 0 },
                "replica={replica}"
            );
        }
    }

    #[test]
    fn match_only_replies_that_name_the_same_reset() {
        let mut tally = Tally::new(&build_test_committee());
        for (index, reset_number) in (0..).zip([1, 1, 0, 0, 1]) {
            let status =
                tally.add_reply(ReplicaIndex(index), reset_number, b"page", Duration::ZERO);
            assert_eq!(status.is_agreed, index == 4);
        }
    }

    #[test]
    fn report_each_identical_heartbeat_once() {
        let mut tally = Tally::new(&build_test_committee());
        for replicas in [0..7, 0..7, 2..7] {
            assert_eq!(
                replicas
                    .filter(|&index| tally
                        .add_reply(ReplicaIndex(index), 0, b"heartbeat", Duration::ZERO)
                        .is_agreed)
                    .count(),
                1
            );
        }
    }

    #[test]
    fn give_two_flooding_replicas_no_quorum_and_bounded_memory() {
        let mut tally = Tally::new(&build_test_committee());
        tally.add_reply(ReplicaIndex(0), 0, b"honest", Duration::ZERO);
        tally.add_reply(ReplicaIndex(1), 0, b"honest", Duration::ZERO);
        for number in (0..10_000_u32).map(|number| number / 2 % 300) {
            assert!(![5, 6].iter().any(|&index| {
                tally
                    .add_reply(
                        ReplicaIndex(index),
                        0,
                        &number.to_le_bytes(),
                        Duration::ZERO,
                    )
                    .is_agreed
            }));
        }
        assert!(tally.votes.len() <= 1 + MAX_PAYLOADS_PER_REPLICA);
        assert!(
            tally
                .add_reply(ReplicaIndex(2), 0, b"honest", Duration::ZERO)
                .is_agreed
        );
    }
}
