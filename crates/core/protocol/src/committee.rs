//! The replica set and its quorum sizes.

mod new_voters;
mod observers;
mod succession;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use self::succession::Origin;
use crate::keys::{Message, SignatureClaim};
use crate::{
    BlockRef, ClusterId, Digest, Epoch, GenesisReplica, Height, HostAddress, NewMember, PublicKey,
    ReplicaIndex, RulesVersion, Signature, Statement, View,
};

/// One replica of a [`Committee`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member {
    /// Signs votes.
    pub consensus_key: PublicKey,
    /// Authenticates connections.
    pub tls_key: PublicKey,
    /// Approves governance actions.
    pub operator_key: PublicKey,
    /// The address that governance has set. The genesis file has none.
    pub address: Option<HostAddress>,
}

impl Member {
    /// Returns the consensus key, the TLS key and the operator key.
    pub fn list_keys(&self) -> [PublicKey; 3] {
        [self.consensus_key, self.tls_key, self.operator_key]
    }
}

impl From<&GenesisReplica> for Member {
    fn from(replica: &GenesisReplica) -> Self {
        Self {
            consensus_key: replica.consensus_key,
            tls_key: replica.tls_key,
            operator_key: replica.operator_key,
            address: None,
        }
    }
}

impl From<&NewMember> for Member {
    fn from(member: &NewMember) -> Self {
        Self {
            consensus_key: member.consensus_key,
            tls_key: member.tls_key,
            operator_key: member.operator_key,
            address: Some(member.address),
        }
    }
}

/// The n = 3f+1 voters of one epoch, with the chain of proofs from the genesis file. Cloning is cheap.
///
/// *Member* and *replica* mean a voter. Only the methods that say so include the observers.
#[derive(Clone)]
pub struct Committee {
    cluster_id: ClusterId,
    epoch: Epoch,
    start_block: BlockRef,
    members: Arc<[Member]>,
    rules_version: RulesVersion,
    observers: Arc<BTreeMap<ReplicaIndex, Member>>,
    /// `None` in epoch 0.
    origin: Option<Arc<Origin>>,
}

impl fmt::Debug for Committee {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "Committee(epoch={}, replica_count={}, fingerprint={:?})",
            self.epoch,
            self.members.len(),
            self.start_block.digest
        )
    }
}

impl Committee {
    /// Creates the committee of epoch 0 in which each replica has one of `keys` for all three roles.
    ///
    /// # Panics
    /// If the number of keys is not 3f+1.
    pub fn new(cluster_id: ClusterId, keys: Vec<PublicKey>) -> Self {
        let build_member = |key| Member {
            consensus_key: key,
            tls_key: key,
            operator_key: key,
            address: None,
        };
        Self::from_members(cluster_id, keys.into_iter().map(build_member).collect())
    }

    /// Creates the committee of epoch 0 from its members in replica order, with the newest rules.
    ///
    /// # Panics
    /// If the number of members is not 3f+1. [`crate::Genesis::validate_fields`] checks that.
    pub fn from_members(cluster_id: ClusterId, members: Vec<Member>) -> Self {
        assert_eq!(members.len() % 3, 1, "replica_count must be 3f+1");
        Self {
            cluster_id,
            epoch: Epoch(0),
            start_block: BlockRef {
                view: View(0),
                height: Height(0),
                digest: cluster_id.0,
            },
            members: members.into(),
            rules_version: RulesVersion::CURRENT,
            observers: Arc::default(),
            origin: None,
        }
    }

    /// Returns this committee of epoch 0 with the rules that its genesis file names.
    pub fn with_rules_version(self, rules_version: RulesVersion) -> Self {
        Self {
            rules_version,
            ..self
        }
    }

    /// Returns the members in replica order.
    pub fn get_members(&self) -> &[Member] {
        &self.members
    }

    /// Returns the keys and the address of `replica`, if it is a member.
    pub fn get_member(&self, replica: ReplicaIndex) -> Option<&Member> {
        self.members.get(usize::from(replica))
    }

    /// Returns the digest of the genesis file.
    pub fn get_cluster_id(&self) -> ClusterId {
        self.cluster_id
    }

    /// Returns the epoch, which every block names and every signature covers.
    pub fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    /// Returns the rules of the epoch's blocks, which this program may lack.
    pub fn get_rules_version(&self) -> RulesVersion {
        self.rules_version
    }

    /// Returns n.
    pub fn get_replica_count(&self) -> usize {
        self.members.len()
    }

    /// Returns f, the number of faulty replicas that the cluster tolerates.
    pub fn get_fault_limit(&self) -> usize {
        self.members.len() / 3
    }

    /// Returns n-1 = 3f, the number of peers of one replica.
    pub fn get_peer_count(&self) -> usize {
        self.members.len() - 1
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
        (0..).map(ReplicaIndex).take(self.members.len())
    }

    /// Returns the leader of `view`.
    pub fn get_leader(&self, view: View) -> ReplicaIndex {
        view.get_leader(self.members.len())
    }

    /// Returns the consensus key of `replica`, if it is a member.
    pub fn get_key(&self, replica: ReplicaIndex) -> Option<PublicKey> {
        Some(self.get_member(replica)?.consensus_key)
    }

    /// Returns the parent of the epoch's first block. Its digest is the epoch's fingerprint.
    pub fn get_start_block(&self) -> BlockRef {
        self.start_block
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
