//! Changes of the committee, and the proofs that lead from one to the next.

use heronfield_protocol::ResultCode::{
    InvalidCommittee, KeyInUse, UnsafeChange, WeakKey, WrongEpoch,
};
use heronfield_protocol::*;

/// Returns the consensus key (role 0), TLS key (1) or operator key (2) of the operator `number`.
fn build_key(number: u16, role: u8) -> SigningKey {
    let mut seed = [role; 32];
    seed[..2].copy_from_slice(&number.to_le_bytes());
    SigningKey::from_seed(seed)
}

fn build_member(index: u16, number: u16) -> NewMember {
    let [consensus_key, tls_key, operator_key] =
        [0, 1, 2].map(|role| build_key(number, role).get_public_key());
    let address = format!("host-{number}:7400").parse().unwrap();
    NewMember {
        index: ReplicaIndex(index),
        consensus_key,
        tls_key,
        operator_key,
        address,
    }
}

fn build_committee(replica_count: u16) -> Committee {
    let members = (0..replica_count).map(|index| Member::from(&build_member(index, index)));
    Committee::from_members(ClusterId(Digest([7; 32])), members.collect())
}

fn build_change(epoch: u32, replica_count: u16, members: &[NewMember]) -> ReplicaChange {
    let members = std::array::from_fn(|index| members.get(index).copied());
    ReplicaChange {
        epoch: Some(Epoch(epoch)),
        replica_count: Some(replica_count),
        members,
        ..ReplicaChange::default()
    }
}

/// Returns the proof that the operators `numbers`, who have the first indexes of `committee`, sign for `change`.
fn build_proof(
    committee: &Committee,
    numbers: &[u16],
    change: ReplicaChange,
    certified_view: u64,
) -> EpochProof {
    let (id, created_at) = (OperationId::from_u128(1), Timestamp(1));
    let action = GovernanceAction::ChangeReplicas(change);
    let proposal = Proposal {
        id,
        created_at,
        expires_at: created_at,
        action,
    };
    let approve =
        |&number| proposal.sign_approval(committee.get_cluster_id(), &build_key(number, 2));
    let approvals = Vec::from_iter(numbers.iter().map(approve))
        .try_into()
        .unwrap();
    let block = BlockRef {
        view: View(9),
        ..committee.get_start_block().derive_child(Digest::default())
    };
    let seal = Seal {
        block,
        timestamp: created_at,
        calendar_time: created_at,
        proposal_digest: proposal.compute_digest(),
    };
    let summary = StateSummary {
        seal: Some(seal),
        ..StateSummary::default()
    };
    let statement = Checkpoint {
        number: block.height.0 + certified_view,
        block: BlockRef {
            view: View(certified_view),
            ..block
        },
        timestamp: created_at,
        state_root: summary.compute_root(),
    };
    let message = committee.build_message(&statement);
    let signatures = (0..).zip(numbers).map(|(index, &number)| {
        (
            ReplicaIndex(index),
            build_key(number, 0).sign_message(&message),
        )
    });
    let certificate = Certificate {
        statement,
        signatures: signatures.collect(),
    };
    EpochProof::new(
        certificate,
        summary,
        &ApprovedProposal {
            proposal,
            approvals,
        },
    )
}

#[test]
fn reject_unsafe_and_malformed_changes() {
    let [first, second, third] = [0, 1, 2].map(|index| build_member(index, 100 + index));
    let added = [7, 8, 9].map(|index| build_member(index, index));
    let weak = NewMember {
        tls_key: PublicKey([0; 32]),
        ..first
    };
    let shared = NewMember {
        operator_key: first.tls_key,
        ..second
    };
    for (present_count, change, expected) in [
        (7, build_change(0, 7, &[first, second]), Ok(7)),
        (7, build_change(0, 7, &[build_member(3, 3)]), Ok(7)),
        (7, build_change(0, 10, &added), Ok(10)),
        (10, build_change(0, 7, &[]), Ok(7)),
        (7, build_change(1, 7, &[first]), Err(WrongEpoch)),
        (
            7,
            build_change(0, 7, &[first, second, third]),
            Err(UnsafeChange),
        ),
        (7, build_change(0, 4, &[]), Err(UnsafeChange)),
        (10, build_change(0, 7, &[first]), Err(UnsafeChange)),
        (7, build_change(0, 8, &added[..1]), Err(InvalidCommittee)),
        (4, build_change(0, 1, &[]), Err(InvalidCommittee)),
        (7, build_change(0, 10, &added[..2]), Err(InvalidCommittee)),
        (7, build_change(0, 7, &added[..1]), Err(InvalidCommittee)),
        (
            7,
            build_change(0, 7, &[first, build_member(0, 101)]),
            Err(InvalidCommittee),
        ),
        (7, build_change(0, 7, &[weak]), Err(WeakKey)),
        (7, build_change(0, 7, &[build_member(0, 1)]), Err(KeyInUse)),
        (7, build_change(0, 7, &[first, shared]), Err(KeyInUse)),
    ] {
        let actual = build_committee(present_count).apply_change(&change);
        assert_eq!(actual.map(|members| members.len()), expected, "{change:?}");
        assert_eq!(
            ReplicaChange::decode_exact(&change.encode_to_vec()),
            Ok(change)
        );
    }
}

#[test]
fn follow_proofs_and_refuse_retired_keys() {
    let genesis = build_committee(4);
    let first_proof = build_proof(
        &genesis,
        &[0, 1, 2],
        build_change(0, 4, &[build_member(0, 100)]),
        9,
    );
    let first = genesis.verify_successor(first_proof.clone()).unwrap();
    assert_eq!(
        first.apply_change(&build_change(1, 4, &[build_member(0, 0)])),
        Err(KeyInUse)
    );
    let change = build_change(1, 4, &[build_member(1, 101)]);
    let forged = first.verify_successor(build_proof(&first, &[0, 1, 2], change, 9));
    assert_eq!(forged.unwrap_err(), CertificateError::Signature.into());
    let proofs = [first_proof, build_proof(&first, &[100, 1, 2], change, 9)];
    for start in [&genesis, &first] {
        let second = start.follow_proofs(&proofs).unwrap();
        assert_eq!(second.get_start_block().height.get_epoch(), Epoch(2));
        assert_eq!(second.list_proofs_since(Epoch(0)), proofs);
        assert_eq!(second.list_proofs_since(Epoch(1)), proofs[1..]);
        assert_eq!(
            second.find_committee(Epoch(0)).unwrap().get_members(),
            genesis.get_members()
        );
    }
    assert!(matches!(
        genesis.follow_proofs(&proofs[1..]),
        Err(EpochProofError::Epoch { .. })
    ));
}

#[test]
fn derive_one_start_block_from_all_certificates_of_one_reset() {
    let genesis = build_committee(4);
    let [first, later, after_reset, long_after_reset] =
        [9, 12, 1_000_000_000, 1_000_000_005].map(|view| {
            let proof = build_proof(&genesis, &[0, 1, 2], build_change(0, 4, &[]), view);
            genesis.verify_successor(proof).unwrap().get_start_block()
        });
    assert_eq!((first, after_reset), (later, long_after_reset));
    assert_eq!(
        (first.view, after_reset.view),
        (View(9), View(1_000_000_001))
    );
    assert_ne!(first.digest, after_reset.digest);
}

#[test]
fn refuse_a_proof_whose_parts_do_not_match() {
    let genesis = build_committee(4);
    let [valid, other] = [100, 101].map(|number| {
        build_proof(
            &genesis,
            &[0, 1, 2],
            build_change(0, 4, &[build_member(0, number)]),
            9,
        )
    });
    let unapproved = build_proof(
        &genesis,
        &[0, 1, 100],
        build_change(0, 4, &[build_member(0, 100)]),
        9,
    );
    let rejected = build_proof(
        &genesis,
        &[0, 1, 2],
        build_change(0, 4, &[build_member(0, 1)]),
        9,
    );
    for (proof, expected) in [
        (
            EpochProof {
                proposal: other.proposal.clone(),
                ..valid.clone()
            },
            EpochProofError::Seal,
        ),
        (
            EpochProof {
                certificate: valid.certificate.clone(),
                ..other
            },
            EpochProofError::Seal,
        ),
        (
            EpochProof {
                proposal: unapproved.proposal,
                ..valid.clone()
            },
            EpochProofError::Proposal,
        ),
        (
            EpochProof {
                proposal: vec![0],
                ..valid
            },
            EpochProofError::Proposal,
        ),
        (rejected, EpochProofError::Change(KeyInUse)),
    ] {
        assert_eq!(genesis.verify_successor(proof).unwrap_err(), expected);
    }
}

#[test]
fn keep_the_encoding_of_a_summary_without_extensions() {
    let plain = StateSummary {
        record_count: 5,
        ..StateSummary::default()
    };
    let mut expected = vec![0; 200];
    expected[32] = 5;
    assert_eq!(encode_value(&plain), expected);
    let extended = StateSummary {
        ids_root: Some(Digest::default()),
        ..plain
    };
    assert_eq!(
        decode_value(&encode_value(&(extended, plain))).ok(),
        Some((extended, plain))
    );
    let flagged = StateSummary {
        record_count: 5 | 1 << 63,
        ..extended
    };
    assert_ne!(flagged.compute_root(), extended.compute_root());
}

#[test]
fn follow_an_activation_of_only_the_next_rules_although_the_program_lacks_them() {
    let (first, next_version) = (build_committee(4), RulesVersion::CURRENT.get_next());
    let build_activation = |version| ReplicaChange {
        rules_version: Some(version),
        ..ReplicaChange::default()
    };
    for version in [
        RulesVersion::V3,
        RulesVersion::CURRENT,
        next_version.get_next(),
    ] {
        let result = first.apply_change(&build_activation(version));
        assert_eq!(
            result,
            Err(ResultCode::WrongRulesVersion),
            "version={version}"
        );
    }
    let proof = build_proof(&first, &[0, 1, 2], build_activation(next_version), 9);
    let second = first.verify_successor(proof).unwrap();
    assert_eq!(second.get_members(), first.get_members());
    let proof = build_proof(&second, &[0, 1, 2], ReplicaChange::default(), 9);
    let third = second.verify_successor(proof).unwrap();
    assert_eq!(
        [first, second, third].map(|committee| committee.get_rules_version().require_support()),
        [
            Ok(()),
            Err(UnsupportedRules(next_version)),
            Err(UnsupportedRules(next_version))
        ]
    );
}

fn enact_change(committee: &Committee, change: ReplicaChange) -> Committee {
    let proof = build_proof(committee, &[0, 1, 2, 3, 4], change, 9);
    committee.verify_successor(proof).unwrap()
}

#[test]
fn admit_promote_and_remove_observers_without_counting_them() {
    let [standby, regulator] = [100, 101].map(|index| build_member(index, index));
    let committee = enact_change(
        &build_committee(7),
        build_change(0, 7, &[standby, regulator]),
    );
    assert_eq!(
        (committee.get_replica_count(), committee.get_quorum_size()),
        (7, 5)
    );
    assert_eq!(committee.get_key(standby.index), None);
    assert_eq!(
        committee.find_participant(regulator.tls_key),
        Some(regulator.index)
    );

    let change = build_change(1, 7, &[]);
    let promoted = build_member(6, 100);
    let remove_observer = |index, change| ReplicaChange {
        removed_observer: Some(ReplicaIndex(index)),
        ..change
    };
    let partly_promoted = NewMember {
        tls_key: build_member(6, 200).tls_key,
        ..promoted
    };
    for (change, expected) in [
        (
            build_change(1, 7, &[build_member(100, 200)]),
            InvalidCommittee,
        ),
        (
            build_change(1, 7, &[build_member(108, 200)]),
            InvalidCommittee,
        ),
        (
            build_change(1, 7, &[build_member(102, 200), build_member(102, 201)]),
            InvalidCommittee,
        ),
        (remove_observer(102, change), InvalidCommittee),
        (remove_observer(6, change), InvalidCommittee),
        (build_change(1, 7, &[build_member(102, 100)]), KeyInUse),
        (build_change(1, 7, &[build_member(102, 6)]), KeyInUse),
        (build_change(1, 7, &[partly_promoted]), KeyInUse),
        (
            build_change(1, 7, &[promoted, build_member(5, 100)]),
            KeyInUse,
        ),
        (
            remove_observer(100, build_change(1, 7, &[promoted])),
            KeyInUse,
        ),
    ] {
        assert_eq!(committee.apply_change(&change), Err(expected), "{change:?}");
    }
    // The approval of an observer's operator is worth nothing.
    let mut proof = build_proof(&committee, &[0, 1, 2, 3, 4], change, 9);
    proof.proposal = build_proof(&committee, &[0, 1, 2, 3, 100], change, 9).proposal;
    assert_eq!(
        committee.verify_successor(proof).unwrap_err(),
        EpochProofError::Proposal
    );

    let committee = enact_change(
        &committee,
        remove_observer(101, build_change(1, 7, &[promoted])),
    );
    assert!(committee.get_observers().is_empty());
    assert_eq!(
        committee.find_participant(standby.tls_key),
        Some(promoted.index)
    );
    assert_eq!(
        [5, 6].map(|index| committee.has_promoted(ReplicaIndex(index))),
        [false, true]
    );
    assert_eq!(
        committee.apply_change(&build_change(2, 7, &[regulator])),
        Err(KeyInUse)
    );
}

#[test]
fn find_a_conflict_only_in_a_valid_proof_of_another_epoch_start() {
    let (first, numbers, reset_view) = (build_committee(4), [0, 1, 2], View::for_reset(1).0 + 1);
    let [own_change, other_change] =
        [100, 101].map(|number| build_change(0, 4, &[build_member(3, number)]));
    let enter_epoch = |view| {
        first
            .verify_successor(build_proof(&first, &numbers, own_change, view))
            .unwrap()
    };
    for (own_view, proof, is_conflict) in [
        (9, build_proof(&first, &numbers, own_change, 12), false),
        (9, build_proof(&first, &numbers, other_change, 9), true),
        (9, build_proof(&first, &[0, 1, 50], other_change, 9), false),
        (
            9,
            build_proof(&first, &numbers, own_change, reset_view),
            true,
        ),
        (
            reset_view,
            build_proof(&first, &numbers, other_change, 9),
            false,
        ),
    ] {
        assert_eq!(
            enter_epoch(own_view).find_conflict(&proof).is_some(),
            is_conflict,
            "{proof:?}"
        );
    }
}

#[test]
fn count_a_signature_only_in_its_epoch_and_trust_only_sealed_states_of_earlier_ones() {
    let first = build_committee(7);
    let second = enact_change(&first, ReplicaChange::default());
    let suspect = Suspect(View(9));
    assert_ne!(
        encode_value(&first.build_message(&suspect)),
        encode_value(&second.build_message(&suspect))
    );
    let sealed = second.get_opening_proof().unwrap().certificate.statement;
    let other = Checkpoint {
        state_root: Digest::default(),
        ..sealed
    };
    assert_eq!(
        [sealed, other].map(|checkpoint| second.trusts_checkpoint(&checkpoint)),
        [true, false]
    );
}

#[test]
fn refuse_a_proof_that_the_committee_which_it_names_has_signed() {
    let (first, change) = (
        build_committee(4),
        build_change(0, 4, &[build_member(2, 100)]),
    );
    let mut proof = build_proof(&first, &[0, 1, 2], change, 9);
    proof.certificate = build_proof(&first, &[0, 1, 100], change, 9).certificate;
    assert!(matches!(
        first.verify_successor(proof),
        Err(EpochProofError::Certificate(_))
    ));
}

#[test]
fn rank_the_start_of_an_epoch_above_every_checkpoint_before_it() {
    let second = enact_change(&build_committee(7), ReplicaChange::default());
    let sealed = second.get_opening_proof().unwrap().certificate.statement;
    assert!(second.build_start_checkpoint().unwrap().get_position() > sealed.get_position());
}
