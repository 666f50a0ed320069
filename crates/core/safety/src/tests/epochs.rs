use super::*;
use crate::EpochRefusal;

/// Returns the committee after [`build_committee`]'s, whose seal is of `seal_view`.
fn build_successor(seal_view: u64) -> Committee {
    build_successor_with_key(seal_view, &build_key(0))
}

/// Like [`build_successor`], in which replica 0 has `consensus_key`.
pub(super) fn build_successor_with_key(seal_view: u64, consensus_key: &SigningKey) -> Committee {
    build_successor_with_rules(seal_view, consensus_key, RulesVersion::CURRENT)
}

/// Like [`build_successor_with_key`], in a network that was founded with `rules_version`.
pub(super) fn build_successor_with_rules(
    seal_view: u64,
    consensus_key: &SigningKey,
    rules_version: RulesVersion,
) -> Committee {
    let build_member = |index| NewMember {
        index: ReplicaIndex(index),
        consensus_key: build_key(index).get_public_key(),
        tls_key: build_key(10 + index).get_public_key(),
        operator_key: build_key(20 + index).get_public_key(),
        address: "host:7400".parse().unwrap(),
    };
    let cluster_id = build_committee().get_cluster_id();
    let committee = Committee::from_members(
        cluster_id,
        (0..4)
            .map(|index| Member::from(&build_member(index)))
            .collect(),
    )
    .with_rules_version(rules_version);
    let change = ReplicaChange {
        members: [
            Some(NewMember {
                consensus_key: consensus_key.get_public_key(),
                address: "other:7400".parse().unwrap(),
                ..build_member(0)
            }),
            None,
            None,
        ],
        ..ReplicaChange::default()
    };
    let block = build_child(&committee.get_start_block(), seal_view, 1);
    let (time, action) = (block.timestamp, GovernanceAction::ChangeReplicas(change));
    let proposal = Proposal {
        id: OperationId::from_u128(1),
        created_at: time,
        expires_at: time,
        action,
    };
    let seal = Seal {
        block: block.get_ref(),
        timestamp: time,
        calendar_time: time,
        proposal_digest: proposal.compute_digest(),
    };
    let summary = StateSummary {
        seal: Some(seal),
        ..StateSummary::default()
    };
    let statement = Checkpoint {
        state_root: summary.compute_root(),
        ..build_checkpoint(1, &block, 0)
    };
    let signatures = [0, 2, 3].map(|index| {
        (
            ReplicaIndex(index),
            sign_statement(statement, index).signature,
        )
    });
    let approvals =
        Vec::from([20, 21, 22].map(|index| proposal.sign_approval(cluster_id, &build_key(index))));
    let approved = ApprovedProposal {
        proposal,
        approvals: approvals.try_into().unwrap(),
    };
    let certificate = Certificate {
        statement,
        signatures: signatures.into(),
    };
    committee
        .verify_successor(EpochProof::new(certificate, summary, &approved))
        .unwrap()
}

#[test]
fn stay_fenced_in_the_next_epoch_unless_the_fence_precedes_the_seal() {
    let (lost, next) = (
        VotingRecord::new_lost(&build_committee()),
        build_successor(5),
    );
    let expected = Ok(VotingRecord::new_lost(&next));
    assert_eq!(lost.enter_epoch(&next, OWN_INDEX), expected);
    let enter_with_fence = |fence| {
        start_signer(lost.clone(), fence)
            .get_record()
            .enter_epoch(&next, OWN_INDEX)
    };
    assert_eq!(
        enter_with_fence(5),
        expected,
        "the key may have signed in epoch 1"
    );
    assert_eq!(enter_with_fence(4), Ok(VotingRecord::new_unused(&next)));
}

#[test]
fn start_the_next_epoch_in_the_view_of_its_seal_and_never_return() {
    let mut signer = start_unused_signer();
    signer.enter_view(&build_view_proof(9, None));
    let record = signer
        .get_record()
        .enter_epoch(&build_successor(5), OWN_INDEX)
        .unwrap();
    assert_eq!(
        (record.get_epoch(), record.get_view(), record.is_lost()),
        (Epoch(1), View(5), false)
    );
    assert_eq!(
        record.enter_epoch(&build_committee(), OWN_INDEX),
        Err(EpochRefusal::RecordAhead(Epoch(1)))
    );
}

#[test]
fn refuse_a_proof_from_before_a_view_reset() {
    let mut signer = start_unused_signer();
    signer.enter_view(&build_view_proof(View::for_reset(1).0, None));
    let result = signer
        .get_record()
        .enter_epoch(&build_successor(5), OWN_INDEX);
    assert_eq!(result, Err(EpochRefusal::OlderReset(Epoch(1))));
}
