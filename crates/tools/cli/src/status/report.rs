//! The result of a status query, with its evidence verified.

use std::collections::BTreeMap;
use std::fmt::Display;

use heronfield_protocol::statement::Equivocation;
use heronfield_protocol::status::DetailsStatus;
use heronfield_protocol::status::{ArchiveStatus, Holdings, PeerStatus, RecoveryProgress};
use heronfield_protocol::{
    Committee, Digest, Epoch, EpochConflict, OBSERVER_INDEXES, ReplicaIndex, ReplicaStatus,
    RulesVersion, encode_value,
};
use serde::Serialize;
use serde::ser::SerializeMap;

/// The status of every replica, in index order.
#[derive(Clone, Debug, Default)]
pub struct StatusReport {
    /// One entry per voter of the newest epoch.
    pub replicas: Vec<ReplicaReport>,
    /// The observers that were asked. JSON lists them in `replicas`, after the voters.
    pub observers: Vec<ReplicaReport>,
    /// A replica's proof that contradicts those of this program's key.
    pub epoch_conflict: Option<EpochConflict>,
    /// What to do, if the key of the queries is that of a retired replica.
    pub retirement: Option<String>,
}

impl Serialize for StatusReport {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("replicas", &Vec::from_iter(self.list_all_replicas()))?;
        if let Some(conflict) = self.epoch_conflict {
            map.serialize_entry("epoch_conflict", &conflict.to_string())?;
        }
        if let Some(retirement) = &self.retirement {
            map.serialize_entry("retirement", retirement)?;
        }
        map.end()
    }
}

/// Whether a replica takes part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    /// It votes and answers banks, and blocks commit. An observer has a state of the last five seconds.
    Ready,
    /// It runs, but is recovering, stopping or impaired, or sees no commits.
    NotReady,
    /// It did not answer.
    #[default]
    Unreachable,
}

/// A replica's part in the network.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaRole {
    /// It counts in every quorum.
    #[default]
    Voter,
    /// It executes the committed blocks, and counts for nothing.
    Observer,
}

impl ReplicaRole {
    fn from_index(index: usize) -> Self {
        match OBSERVER_INDEXES.contains(&index) {
            true => Self::Observer,
            false => Self::Voter,
        }
    }
}

/// One replica's own account of its status. The optional fields are absent if it is unreachable.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ReplicaReport {
    /// Its index.
    pub index: usize,
    /// The queried `host:port`.
    pub address: String,
    /// Whether it takes part.
    pub state: ReplicaState,
    /// The epoch that it orders.
    pub epoch: Option<Epoch>,
    /// The fingerprint of that epoch, if this program has verified its proof.
    pub epoch_fingerprint: Option<Digest>,
    /// Its part in the network.
    pub role: ReplicaRole,
    /// Its view.
    pub view: Option<u64>,
    /// Whether it is ready and leads that view.
    pub is_leader: bool,
    /// Its highest committed block.
    pub height: Option<u64>,
    /// The number of the newest stable checkpoint that its state has matched.
    pub stable_checkpoint: Option<u64>,
    /// The state root of that checkpoint.
    pub state_root: Option<Digest>,
    /// Its recovery phase, with progress and the time left.
    pub recovery: Option<RecoveryProgress>,
    /// The segments that it holds and lacks.
    pub archive: Option<ArchiveStatus>,
    /// The segments whose payment details it may lack, while its state is loaded.
    pub details: Option<DetailsStatus>,
    /// Whether it is configured to keep no archive.
    pub is_archive_discarded: bool,
    /// Its view of the other replicas.
    pub peers: Vec<PeerStatus>,
    /// Conditions that need an operator's attention, by kind.
    pub alarms: BTreeMap<String, String>,
    /// Proofs that it holds against other replicas. Each was verified by this program.
    pub evidence: Vec<EvidenceReport>,
    /// The version of its program.
    pub version: Option<String>,
    /// The rules of its epoch.
    pub rules_version: Option<RulesVersion>,
    /// The newest rules that its program has.
    pub max_rules_version: Option<RulesVersion>,
    /// Why it is unreachable.
    pub error: Option<String>,
}

/// Two conflicting statements that one replica signed.
#[derive(Clone, Debug, Serialize)]
pub struct EvidenceReport {
    /// The faulty replica.
    pub signer: ReplicaIndex,
    /// The kind of both statements.
    pub kind: &'static str,
    /// Their position, such as view and height.
    pub position: (u64, u64),
    /// The canonical encoding of both signed statements, in hexadecimal.
    pub proof: String,
}

impl StatusReport {
    /// Returns the voters and then the observers.
    pub fn list_all_replicas(&self) -> impl Iterator<Item = &ReplicaReport> {
        self.replicas.iter().chain(&self.observers)
    }

    /// Returns whether every replica is ready.
    pub fn is_all_ready(&self) -> bool {
        self.list_all_replicas().all(ReplicaReport::is_ready)
    }

    /// Returns whether every replica is ready and in one view, which therefore has a leader.
    pub fn is_settled(&self) -> bool {
        self.is_all_ready()
            && self
                .replicas
                .array_windows()
                .all(|[first, second]| first.view == second.view)
    }

    /// Returns the ready replica that leads the highest view.
    pub fn find_leader(&self) -> Option<&ReplicaReport> {
        let leaders = self.replicas.iter().filter(|replica| replica.is_leader);
        leaders.max_by_key(|replica| replica.view)
    }

    /// Counts the ready replicas and describes each other one, in one line.
    pub fn summarize_readiness(&self) -> String {
        if let Some(retirement) = &self.retirement {
            return retirement.clone();
        }
        let (ready, others): (Vec<_>, Vec<_>) = self
            .list_all_replicas()
            .partition(|replica| replica.is_ready());
        let count = format!(
            "{} of {} replicas are ready",
            ready.len(),
            ready.len() + others.len()
        );
        others.into_iter().fold(count, |text, replica| {
            format!(
                "{text}; replica {}: {}",
                replica.index,
                replica.describe_condition()
            )
        })
    }
}

impl ReplicaReport {
    pub(super) fn from_status(
        index: usize,
        address: &str,
        status: ReplicaStatus,
        committee: &Committee,
    ) -> Self {
        let epoch = status.height.get_epoch();
        let evidence = status
            .equivocations
            .iter()
            .filter_map(|proof| verify_evidence(proof, committee));
        Self {
            index,
            address: address.to_owned(),
            state: if status.is_ready {
                ReplicaState::Ready
            } else {
                ReplicaState::NotReady
            },
            epoch: Some(epoch),
            epoch_fingerprint: committee
                .find_committee(epoch)
                .map(Committee::get_fingerprint),
            role: ReplicaRole::from_index(index),
            view: Some(status.view.0),
            is_leader: status.is_ready && status.is_leader,
            height: Some(status.height.0),
            stable_checkpoint: status.stable_checkpoint.map(|checkpoint| checkpoint.number),
            state_root: status
                .stable_checkpoint
                .map(|checkpoint| checkpoint.state_root),
            recovery: Some(status.progress),
            evidence: evidence.collect(),
            archive: status.archive.map(clamp_segment_ranges),
            details: status.details,
            is_archive_discarded: status.is_archive_discarded,
            peers: status.peers,
            alarms: status.alarms,
            version: Some(status.version),
            rules_version: Some(status.rules_version),
            max_rules_version: Some(status.max_rules_version),
            error: None,
        }
    }

    pub(super) fn from_error(index: usize, address: &str, error: impl Display) -> Self {
        Self {
            index,
            address: address.to_owned(),
            role: ReplicaRole::from_index(index),
            error: Some(error.to_string()),
            ..Self::default()
        }
    }

    /// Returns whether the replica votes and answers banks.
    pub fn is_ready(&self) -> bool {
        self.state == ReplicaState::Ready
    }

    /// Returns the segments that the replica is known to hold with their payment details.
    pub fn get_holdings(&self) -> Holdings {
        Holdings::new(
            (
                self.is_ready(),
                self.recovery.map(|progress| progress.phase),
            ),
            self.archive.as_ref(),
            self.details.as_ref(),
            self.is_archive_discarded,
        )
    }
}

/// Ends the unbounded ranges at the last segment, because JSON tools would round `u64::MAX`.
fn clamp_segment_ranges(mut archive: ArchiveStatus) -> ArchiveStatus {
    for range in archive
        .stored_segments
        .iter_mut()
        .chain(&mut archive.verified_segments)
    {
        range.end = range.end.min(archive.segment_count.max(range.start));
    }
    archive
}

/// Returns `None` for a false accusation, which a faulty replica may report.
fn verify_evidence(proof: &Equivocation, committee: &Committee) -> Option<EvidenceReport> {
    let Equivocation(first, second) = proof;
    let (signer, (kind, position)) = (first.get_signer(), first.get_kind_and_position());
    let (first_claim, second_claim) = (first.get_claim(committee)?, second.get_claim(committee)?);
    let is_conflict = second.get_signer() == signer
        && second.get_kind_and_position() == (kind, position)
        && encode_value(&first_claim.message) != encode_value(&second_claim.message);
    (is_conflict && first_claim.verify_signature() && second_claim.verify_signature()).then(|| {
        EvidenceReport {
            signer,
            kind,
            position,
            proof: hex::encode(encode_value(proof)),
        }
    })
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::{BlockRef, ClusterId, Height, Prepare, Signed, SigningKey, View};

    use super::*;

    #[test]
    fn show_only_evidence_that_verifies() {
        let keys = [0, 1, 2, 3].map(|seed| SigningKey::from_seed([seed; 32]));
        let committee = Committee::new(
            ClusterId::default(),
            keys.iter().map(SigningKey::get_public_key).collect(),
        );
        let sign_vote = |key_index: usize, height, digest_byte| {
            let block = BlockRef {
                view: View(1),
                height: Height(height),
                digest: Digest([digest_byte; 32]),
            };
            Signed::sign_statement(
                Prepare(block),
                ReplicaIndex(2),
                &keys[key_index],
                &committee,
            )
            .into()
        };
        let first_vote = sign_vote(2, 5, 0);
        let second_votes = [
            first_vote,
            sign_vote(2, 6, 1),
            sign_vote(3, 5, 1),
            sign_vote(2, 5, 1),
        ];
        let status = ReplicaStatus {
            equivocations: second_votes
                .map(|vote| Equivocation(first_vote, vote))
                .into(),
            ..ReplicaStatus::default()
        };
        let replicas = vec![ReplicaReport::from_status(0, "", status, &committee)];
        assert_eq!(replicas[0].evidence.len(), 1);
        let text = StatusReport {
            replicas,
            ..StatusReport::default()
        }
        .to_string();
        assert!(
            text.ends_with("replica 2 signed two heronfield/prepare messages for (1, 5)"),
            "{text}"
        );
    }
}
