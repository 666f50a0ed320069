//! Counts matching replies to one batch.
//!
//! A batch may execute more than once, so an honest replica may send several payloads for it. Any
//! payload that f+1 distinct replicas have sent comes from an honest one and so from a real execution.
//! The replies must also name the same view reset, which is that of the block that executed the batch.

use bytes::Bytes;
use heronfield_protocol::{ReplicaIndex, ReplicaMask};

/// A replica's oldest payload is forgotten beyond this count, which bounds what a faulty one costs.
const MAX_PAYLOADS_PER_REPLICA: usize = 3;

/// The reset number and the payload of a reply.
pub(super) type Answer = (u64, Bytes);

/// Distinct pairs of replica and answer, oldest first.
#[derive(Debug, Default)]
pub(super) struct ReplyQuorum(Vec<(ReplicaIndex, Answer)>);

impl ReplyQuorum {
    /// Records a reply and returns how many distinct replicas have sent `answer`.
    pub(super) fn add_reply(&mut self, replica: ReplicaIndex, answer: &Answer) -> usize {
        let other_count = self
            .0
            .iter()
            .filter(|(sender, known)| *sender != replica && known == answer)
            .count();
        self.0
            .retain(|(sender, known)| *sender != replica || known != answer);
        let mut own_indexes = (0..self.0.len()).filter(|&index| self.0[index].0 == replica);
        if let Some(oldest_index) = own_indexes.next()
            && own_indexes.count() + 1 == MAX_PAYLOADS_PER_REPLICA
        {
            self.0.remove(oldest_index);
        }
        self.0.push((replica, answer.clone()));
        other_count + 1
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn find_senders(&self, answer: &Answer) -> ReplicaMask {
        let matching = self.0.iter().filter(move |(_, known)| known == answer);
        matching.map(|&(sender, _)| sender).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bound_payloads_of_one_replica() {
        let mut quorum = ReplyQuorum::default();
        let honest_payload = (0, Bytes::from_static(b"honest"));
        quorum.add_reply(ReplicaIndex(1), &honest_payload);
        for byte in 0..=u8::MAX {
            assert_eq!(
                quorum.add_reply(ReplicaIndex(0), &(0, vec![byte].into())),
                1
            );
        }
        assert_eq!(quorum.0.len(), 1 + MAX_PAYLOADS_PER_REPLICA);
        assert_eq!(quorum.add_reply(ReplicaIndex(2), &honest_payload), 2);
    }
}
