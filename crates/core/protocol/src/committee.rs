//! The replica set and its quorum sizes.

use std::sync::Arc;

use crate::keys::{Message, SignatureClaim};
use crate::{
    BlockRef, ClusterId, Digest, Epoch, Height, PublicKey, ReplicaIndex, Signature, Statement, View,
};

/// The consensus keys of the n = 3f+1 replicas of one epoch. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct Committee {
    cluster_id: ClusterId,
    epoch: Epoch,
    keys: Arc<[PublicKey]>,
}

impl Committee {
    /// Creates the committee of epoch 0 from the consensus keys in replica order.
    ///
    /// # Panics
    /// If the number of keys is not 3f+1. [`crate::Genesis::validate_fields`] checks that.
    pub fn new(cluster_id: ClusterId, keys: Vec<PublicKey>) -> Self {
        assert_eq!(keys.len() % 3, 1, "replica_count must be 3f+1");
        Self {
            cluster_id,
            epoch: Epoch(0),
            keys: keys.into(),
        }
    }

    /// Returns the digest of the genesis file.
    pub fn get_cluster_id(&self) -> ClusterId {
        self.cluster_id
    }

    /// Returns the epoch, which every block names and every signature covers.
    pub fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    /// Returns n.
    pub fn get_replica_count(&self) -> usize {
        self.keys.len()
    }

    /// Returns f, the number of faulty replicas that the cluster tolerates.
    pub fn get_fault_limit(&self) -> usize {
        self.keys.len() / 3
    }

    /// Returns n-1 = 3f, the number of peers of one replica.
    pub fn get_peer_count(&self) -> usize {
        self.keys.len() - 1
    }

    /// Returns q = 2f+1. Any two quorums have an honest replica in common.
    pub fn get_quorum_size(&self) -> usize {
        2 * self.get_fault_limit() + 1
    }

    /// Returns 2f, the number of peers with which a replica forms a quorum.
    pub fn get_quorum_peer_count(&self) -> usize {
        self.get_quorum_size() - 1
    }

    /// Returns f+1. A weak quorum includes an honest replica, and a member of every quorum.
    pub fn get_weak_quorum_size(&self) -> usize {
        self.get_fault_limit() + 1
    }

    /// Returns 3f, the number of fast votes that commit a block.
    pub fn get_fast_quorum_size(&self) -> usize {
        3 * self.get_fault_limit()
    }

    /// Returns whether `replica_count` distinct replicas are at least 2f+1.
    pub fn is_quorum(&self, replica_count: usize) -> bool {
        replica_count >= self.get_quorum_size()
    }

    /// Returns whether `replica_count` distinct replicas are at least f+1.
    pub fn is_weak_quorum(&self, replica_count: usize) -> bool {
        replica_count >= self.get_weak_quorum_size()
    }

    /// Returns every replica index in order.
    pub fn list_replicas(&self) -> impl Iterator<Item = ReplicaIndex> + use<> {
        (0..).map(ReplicaIndex).take(self.keys.len())
    }

    /// Returns the leader of `view`.
    pub fn get_leader(&self, view: View) -> ReplicaIndex {
        view.get_leader(self.keys.len())
    }

    /// Returns the consensus key of `replica`, if it is a member.
    pub fn get_key(&self, replica: ReplicaIndex) -> Option<PublicKey> {
        self.keys.get(usize::from(replica)).copied()
    }

    /// Returns the parent of the epoch's first block: height 0, with the cluster id as its digest.
    pub fn get_start_block(&self) -> BlockRef {
        BlockRef {
            view: View(0),
            height: Height(0),
            digest: self.cluster_id.0,
        }
    }

    /// Returns what a replica signs for `statement`: its kind, the cluster, the epoch and its fields.
    pub fn build_message<S: Statement>(&self, statement: &S) -> Message {
        let digest = Digest::compute_encoded(S::DOMAIN, &(self.epoch, statement));
        Message::new(S::DOMAIN, self.cluster_id, digest)
    }

    /// Returns the claim that `signer` signed `message`, if `signer` is a member.
    pub fn build_claim(
        &self,
        signer: ReplicaIndex,
        message: Message,
        signature: Signature,
    ) -> Option<SignatureClaim> {
        Some(SignatureClaim {
            public_key: self.get_key(signer)?,
            message,
            signature,
        })
    }
}
