//! Counts matching payloads in a stream of replies.
//!
//! Replicas send the pages of a subscription at different times, so each one's recent payloads are
//! remembered, as digests. A faulty replica can only displace its own.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};

use heronfield_protocol::genesis::MAX_REPLICA_COUNT;
use heronfield_protocol::{Digest, ReplicaIndex};

/// How many pages a replica may be ahead of the quorum and still count towards it.
const MAX_PAYLOADS_PER_REPLICA: usize = 128;

const _: () = assert!(MAX_REPLICA_COUNT <= u128::BITS as usize);

#[derive(Default)]
struct Votes {
    /// One bit per replica that has the digest among its recent ones.
    holder_mask: u128,
    /// One bit per replica that has sent the payload in the current round.
    replica_mask: u128,
}

/// The recent payloads of every replica.
pub(super) struct Tally {
    /// By replica index, oldest first.
    recent_digests: Vec<VecDeque<Digest>>,
    votes: HashMap<Digest, Votes>,
}

impl Tally {
    pub(super) fn new(replica_count: usize) -> Self {
        Self {
            recent_digests: vec![VecDeque::new(); replica_count],
            votes: HashMap::new(),
        }
    }

    /// Records a reply and returns whether `replica` is the f+1-th to send `payload`.
    ///
    /// The heartbeats of an idle ledger are identical, so a replica that repeats a payload after
    /// its quorum starts a new round.
    pub(super) fn add_reply(&mut self, replica: ReplicaIndex, payload: &[u8]) -> bool {
        let quorum_size = (self.recent_digests.len() / 3 + 1) as u32;
        let votes = self.remember_digest(replica, Digest::hash_bytes("heronfield/reply", payload));
        let replica_bit = 1 << replica.0;
        if votes.replica_mask & replica_bit != 0 && votes.replica_mask.count_ones() >= quorum_size {
            votes.replica_mask = 0;
        }
        let previous_count = votes.replica_mask.count_ones();
        votes.replica_mask |= replica_bit;
        previous_count < quorum_size && votes.replica_mask.count_ones() == quorum_size
    }

    fn remember_digest(&mut self, replica: ReplicaIndex, digest: Digest) -> &mut Votes {
        let recent = &mut self.recent_digests[usize::from(replica)];
        let replica_bit = 1 << replica.0;
        let votes = self.votes.entry(digest).or_default();
        if votes.holder_mask & replica_bit == 0 {
            votes.holder_mask |= replica_bit;
            recent.push_back(digest);
        }
        if recent.len() > MAX_PAYLOADS_PER_REPLICA
            && let Some(oldest) = recent.pop_front()
            && let Entry::Occupied(mut votes) = self.votes.entry(oldest)
        {
            votes.get_mut().holder_mask &= !replica_bit;
            if votes.get().holder_mask == 0 {
                votes.remove();
            }
        }
        self.votes.entry(digest).or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_each_page_once_although_replicas_are_far_apart() {
        let mut tally = Tally::new(7);
        for replica in (0..7).map(ReplicaIndex) {
            let agreed_count = (0..100_u8)
                .filter(|&page| tally.add_reply(replica, &[page]))
                .count();
            assert_eq!(
                agreed_count,
                if replica.0 == 2 { 100 } else { 0 },
                "replica={replica}"
            );
        }
    }

    #[test]
    fn report_each_identical_heartbeat_once() {
        let mut tally = Tally::new(7);
        for replicas in [0..7, 0..7, 2..7] {
            assert_eq!(
                replicas
                    .filter(|&index| tally.add_reply(ReplicaIndex(index), b"heartbeat"))
                    .count(),
                1
            );
        }
    }

    #[test]
    fn give_two_flooding_replicas_no_quorum_and_bounded_memory() {
        let mut tally = Tally::new(7);
        tally.add_reply(ReplicaIndex(0), b"honest");
        tally.add_reply(ReplicaIndex(1), b"honest");
        for number in (0..10_000_u32).map(|number| number / 2 % 300) {
            assert!(
                ![5, 6]
                    .iter()
                    .any(|&index| tally.add_reply(ReplicaIndex(index), &number.to_le_bytes()))
            );
        }
        assert!(tally.votes.len() <= 1 + MAX_PAYLOADS_PER_REPLICA);
        assert!(tally.add_reply(ReplicaIndex(2), b"honest"));
    }
}
