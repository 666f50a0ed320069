//! How one committee follows another. A committee keeps its predecessors and their proofs, so the newest one that a
//! program knows verifies whatever any earlier one has signed.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::{Committee, Member};
use crate::{
    ApprovedProposal, BlockRef, Checkpoint, Compact, Digest, Epoch, EpochConflict, EpochProof,
    EpochProofError, GovernanceAction, MAX_REPLICA_COUNT, PublicKey, ReplicaChange, ReplicaIndex,
    ResultCode, Seal,
};

/// Where a committee after the first comes from.
pub(super) struct Origin {
    previous: Committee,
    proof: EpochProof,
    seal: Seal,
}

impl Committee {
    /// Returns the members after `change`, or the result with which the ledger rejects it.
    pub fn apply_change(&self, change: &ReplicaChange) -> Result<Vec<Member>, ResultCode> {
        if change.epoch.is_some_and(|epoch| epoch != self.epoch) || self.epoch >= Epoch::MAX {
            return Err(ResultCode::WrongEpoch);
        }
        if change
            .rules_version
            .is_some_and(|version| version != self.rules_version.get_next())
        {
            return Err(ResultCode::WrongRulesVersion);
        }
        let members = self
            .merge_observers(change)
            .and(self.merge_members(change))
            .ok_or(ResultCode::InvalidCommittee)?;
        self.check_new_keys(change)?;
        let is_staying = |(old, new): &(&Member, &Member)| old.consensus_key == new.consensus_key;
        let staying_count = self.members.iter().zip(&members).filter(is_staying).count();
        let (fault_limit, next_quorum_size) = (self.get_fault_limit(), members.len() / 3 * 2 + 1);
        // An honest signer of the sealed state stays. And if a view reset drops the seal, those that have joined
        // cannot commit beside the reset.
        let is_safe = self.members.len() - staying_count <= fault_limit
            && members.len() - staying_count + fault_limit < next_quorum_size;
        is_safe.then_some(members).ok_or(ResultCode::UnsafeChange)
    }

    fn merge_members(&self, change: &ReplicaChange) -> Option<Vec<Member>> {
        let replica_count = change.replica_count.map_or(self.members.len(), usize::from);
        if replica_count % 3 != 1 || !(4..=MAX_REPLICA_COUNT).contains(&replica_count) {
            return None;
        }
        let mut members =
            Vec::from_iter((0..replica_count).map(|index| self.members.get(index).copied()));
        let mut indexes = BTreeSet::new();
        for member in change.list_members() {
            *members.get_mut(usize::from(member.index))? = Some(member.into());
            indexes.insert(member.index).then_some(())?;
        }
        members.into_iter().collect()
    }

    /// A key keeps its index and its role, follows its observer's promotion, or has never been used.
    fn check_new_keys(&self, change: &ReplicaChange) -> Result<(), ResultCode> {
        let mut used_keys = self.list_used_keys();
        for (_, observer) in self.list_promoted_observers(change) {
            used_keys.retain(|key| !observer.list_keys().contains(key));
        }
        for member in change.list_all_members() {
            let old_keys = self.get_participant(member.index).map(Member::list_keys);
            for (role, key) in member.list_keys().into_iter().enumerate() {
                if key.has_small_order() {
                    return Err(ResultCode::WeakKey);
                }
                if old_keys.is_none_or(|old_keys| old_keys[role] != key) && !used_keys.insert(key) {
                    return Err(ResultCode::KeyInUse);
                }
            }
        }
        Ok(())
    }

    /// Returns whether the voter or observer `replica` has the same consensus key and TLS key in both committees, so that
    /// one process serves both.
    pub fn shares_replica(&self, other: &Self, replica: ReplicaIndex) -> bool {
        let members = self
            .get_participant(replica)
            .zip(other.get_participant(replica));
        members.is_some_and(|(first, second)| {
            (first.consensus_key, first.tls_key) == (second.consensus_key, second.tls_key)
        })
    }

    /// Returns whether this committee is `earlier` or follows it.
    pub fn descends_from(&self, earlier: &Self) -> bool {
        self.find_committee(earlier.epoch)
            .is_some_and(|ancestor| ancestor.start_block == earlier.start_block)
    }

    /// Returns every key of the voters and observers of this committee and of its predecessors.
    pub fn list_used_keys(&self) -> BTreeSet<PublicKey> {
        let members = self.list_committees().flat_map(Self::list_participants);
        members.flat_map(|(_, member)| member.list_keys()).collect()
    }

    /// Returns whether 2f+1 of this committee's operators have approved the proposal.
    pub fn is_approved(&self, approved: &ApprovedProposal) -> bool {
        let operator_keys = Vec::from_iter(self.members.iter().map(|member| member.operator_key));
        approved.is_approved(self.cluster_id, &operator_keys)
    }

    /// Verifies that `proof` ends this committee's epoch, and returns the next committee.
    pub fn verify_successor(&self, proof: EpochProof) -> Result<Self, EpochProofError> {
        let (epoch, expected_epoch) = (proof.get_epoch(), self.epoch);
        if epoch != expected_epoch {
            return Err(EpochProofError::Epoch {
                epoch,
                expected_epoch,
            });
        }
        proof.certificate.verify_signatures(self)?;

        let proposal = ApprovedProposal::decode_exact(&proof.proposal)
            .ok()
            .filter(|approved| self.is_approved(approved))
            .ok_or(EpochProofError::Proposal)?
            .proposal;
        let GovernanceAction::ChangeReplicas(change) = &proposal.action else {
            return Err(EpochProofError::Proposal);
        };
        let is_certified = |seal: &Seal| {
            proof.summary.compute_root() == proof.certificate.statement.state_root
                && seal.block.height.get_epoch() == epoch
                && seal.proposal_digest == proposal.compute_digest()
        };
        let seal = proof
            .summary
            .seal
            .filter(is_certified)
            .ok_or(EpochProofError::Seal)?;
        let members = self.apply_change(change).map_err(EpochProofError::Change)?;
        let observers = self.merge_observers(change).unwrap_or_default().into();
        let view = proof.compute_first_view(&seal);
        let start_block = BlockRef {
            view,
            height: epoch.get_next().get_start_height(),
            digest: Digest::compute_encoded(
                "heronfield/epoch",
                &(self.start_block.digest, seal, view),
            ),
        };
        let previous = self.clone();
        Ok(Self {
            cluster_id: self.cluster_id,
            epoch: epoch.get_next(),
            start_block,
            members: members.into(),
            rules_version: change.rules_version.unwrap_or(self.rules_version),
            observers,
            origin: Some(Arc::new(Origin {
                previous,
                proof,
                seal,
            })),
        })
    }

    /// Follows consecutive `proofs`, except those that end an epoch before this one.
    pub fn follow_proofs<'a>(
        &self,
        proofs: impl IntoIterator<Item = &'a EpochProof>,
    ) -> Result<Self, EpochProofError> {
        let mut proofs = proofs
            .into_iter()
            .skip_while(|proof| proof.get_epoch() < self.epoch);
        proofs.try_fold(self.clone(), |committee, proof| {
            committee.verify_successor(proof.clone())
        })
    }

    /// Returns the conflict if `proof` is valid, and starts an epoch of this chain differently. A proof that a view reset
    /// of this chain has replaced is none. Only a proof that differs costs a verification.
    pub fn find_conflict(&self, proof: &EpochProof) -> Option<EpochConflict> {
        let previous = self.find_committee(proof.get_epoch())?;
        let (own, seal) = (
            self.find_committee(previous.epoch.get_next())?,
            proof.summary.seal?,
        );
        let (own_view, view) = (own.start_block.view, proof.compute_first_view(&seal));
        if (own.get_opening_seal(), own_view) == (Some(seal), view)
            || view.precedes_reset_of(own_view)
        {
            return None;
        }
        Some(EpochConflict {
            epoch: own.epoch,
            own_fingerprint: own.get_fingerprint(),
            other_fingerprint: previous
                .verify_successor(proof.clone())
                .ok()?
                .get_fingerprint(),
        })
    }

    /// Returns the digest that identifies the epoch and all before it. That of epoch 0 is the genesis file's.
    pub fn get_fingerprint(&self) -> Digest {
        self.start_block.digest
    }

    /// Returns this committee and then its predecessors, the newest first.
    pub fn list_committees(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |committee| {
            Some(&committee.origin.as_ref()?.previous)
        })
    }

    /// Returns the committee of `epoch`, unless that is a later one.
    pub fn find_committee(&self, epoch: Epoch) -> Option<&Self> {
        self.list_committees()
            .find(|committee| committee.epoch == epoch)
    }

    /// Returns the committee whose epoch the proposal with `digest` has ended, if that precedes this one.
    pub fn find_enactment(&self, digest: Digest) -> Option<&Self> {
        let mut origins = self
            .list_committees()
            .filter_map(|committee| committee.origin.as_deref());
        origins
            .find(|origin| origin.seal.proposal_digest == digest)
            .map(|origin| &origin.previous)
    }

    /// Returns the proof that has opened this epoch; `None` in epoch 0.
    pub fn get_opening_proof(&self) -> Option<&EpochProof> {
        Some(&self.origin.as_ref()?.proof)
    }

    /// Returns the seal of the previous epoch; `None` in epoch 0.
    pub fn get_opening_seal(&self) -> Option<Seal> {
        Some(self.origin.as_ref()?.seal)
    }

    /// Returns the proofs that lead from `epoch` to this committee, the oldest first.
    pub fn list_proofs_since(&self, epoch: Epoch) -> Vec<EpochProof> {
        let committees = self
            .list_committees()
            .take_while(|committee| committee.epoch > epoch);
        let mut proofs = Vec::from_iter(committees.filter_map(Self::get_opening_proof).cloned());
        proofs.reverse();
        proofs
    }

    /// Returns whether a valid certificate of `checkpoint` proves it even if all retired keys have leaked: it is of this
    /// epoch, or of a state that one of the proofs has sealed.
    pub fn trusts_checkpoint(&self, checkpoint: &Checkpoint) -> bool {
        let next = self.find_committee(checkpoint.get_epoch().get_next());
        checkpoint.get_epoch() == self.epoch
            || next.and_then(Self::get_opening_proof).is_some_and(|proof| {
                proof.certificate.statement.state_root == checkpoint.state_root
            })
    }

    /// Returns the checkpoint of this epoch that a state at `checkpoint` is at: itself, or the start checkpoint.
    pub fn to_own_checkpoint(&self, checkpoint: Checkpoint) -> Option<Checkpoint> {
        match checkpoint.get_epoch() == self.epoch {
            true => Some(checkpoint),
            false => self
                .build_start_checkpoint()
                .filter(|start| start.state_root == checkpoint.state_root),
        }
    }

    /// Returns the checkpoint at the start block, which stands for the sealed state; `None` in epoch 0. Nobody signs it.
    pub fn build_start_checkpoint(&self) -> Option<Checkpoint> {
        let origin = self.origin.as_ref()?;
        Some(Checkpoint {
            number: self.start_block.height.0,
            block: self.start_block,
            timestamp: origin.seal.timestamp,
            state_root: origin.proof.certificate.statement.state_root,
        })
    }
}
