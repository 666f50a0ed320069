//! The action that ends an epoch, checked against the model too.

use heronfield_model::Model;
use heronfield_protocol::ResultCode::{
    InvalidCommittee, KeyInUse, NotApproved, Ok, UnsafeChange, WeakKey, WrongEpoch,
};
use heronfield_protocol::*;

use crate::harness::*;
use crate::repeats::{build_ledger, expire_all_records};

fn build_key(seed: u8) -> PublicKey {
    SigningKey::from_seed([seed; 32]).get_public_key()
}

fn build_member(index: u16, seed: u8) -> NewMember {
    NewMember {
        index: ReplicaIndex(index),
        consensus_key: build_key(seed),
        tls_key: build_key(seed + 1),
        operator_key: build_key(seed + 2),
        address: "host:7400".parse().unwrap(),
    }
}

fn build_action(epoch: u32, replica_count: u16, members: &[NewMember]) -> GovernanceAction {
    let members = std::array::from_fn(|index| members.get(index).copied());
    GovernanceAction::ChangeReplicas(ReplicaChange {
        epoch: Some(Epoch(epoch)),
        replica_count: Some(replica_count),
        members,
        ..ReplicaChange::default()
    })
}

fn start_ledger_and_model(mut ledger: TestLedger) -> (TestLedger, Model) {
    let (operator_keys, banks) = list_genesis_members();
    let replicas =
        Vec::from_iter(
            (0..)
                .zip(operator_keys)
                .map(|(index, operator_key)| GenesisReplica {
                    consensus_key: build_key(10 + index),
                    tls_key: build_key(20 + index),
                    operator_key,
                }),
        );
    ledger.executor.set_committee(Committee::from_members(
        CLUSTER_ID,
        replicas.iter().map(Into::into).collect(),
    ));
    let accounts = ledger.follower.iterate_accounts();
    let model = Model::new(
        CLUSTER_ID,
        ledger.parameters,
        &operator_keys,
        &banks,
        accounts,
    )
    .with_replicas(&replicas);
    (ledger, model)
}

#[test]
fn accept_one_valid_change_per_epoch_and_replace_the_operator_key() {
    let (mut ledger, mut model) = start_ledger_and_model(TestLedger::default());
    let member = build_member(3, 100);
    let cases = [
        (build_action(1, 4, &[member]), WrongEpoch),
        (
            GovernanceAction::ChangeReplicas(ReplicaChange {
                rules_version: Some(RulesVersion::CURRENT),
                ..ReplicaChange::default()
            }),
            ResultCode::WrongRulesVersion,
        ),
        (build_action(0, 5, &[member]), InvalidCommittee),
        (build_action(0, 7, &[member]), InvalidCommittee),
        (
            build_action(0, 4, &[member, build_member(2, 110)]),
            UnsafeChange,
        ),
        (
            build_action(
                0,
                4,
                &[NewMember {
                    tls_key: PublicKey([0; 32]),
                    ..member
                }],
            ),
            WeakKey,
        ),
        (
            build_action(
                0,
                4,
                &[NewMember {
                    tls_key: build_key(20),
                    ..member
                }],
            ),
            KeyInUse,
        ),
        (
            build_action(
                0,
                4,
                &[NewMember {
                    tls_key: get_bank_key(1),
                    ..member
                }],
            ),
            KeyInUse,
        ),
        (
            build_action(
                0,
                4,
                &[NewMember {
                    tls_key: get_bank_key(1),
                    ..build_member(100, 110)
                }],
            ),
            KeyInUse,
        ),
        (
            build_action(0, 4, &[build_member(108, 110)]),
            InvalidCommittee,
        ),
        // The operator key of the observer joins no table.
        (build_action(0, 4, &[member, build_member(100, 110)]), Ok),
        // The approvals include that of the operator who has just left.
        (GovernanceAction::AddCurrency(Currency::EUR), NotApproved),
    ];
    for (action, expected) in cases {
        let write = approve_proposal(&ledger.build_proposal(action));
        let request = ledger.build_request(0, &[Operation::Write(write)]);
        model.start_block(ledger.now);
        let outcomes = ledger
            .execute_block(std::slice::from_ref(&request))
            .remove(0);
        assert_eq!(list_results(&outcomes), [expected], "{action:?}");
        model
            .check_request(&request.header, &request.payload, &outcomes)
            .unwrap();
        ledger.now.0 += 1_000_000;
    }
    let mut expected_keys = list_genesis_members().0;
    expected_keys[3] = member.operator_key;
    assert_eq!(
        ledger.follower.list_bank_keys()[0],
        (BankId::OPERATORS, expected_keys.into())
    );
}

#[test]
fn report_only_the_first_change_of_a_block_and_find_it_after_expiry() {
    let (mut ledger, mut model) = start_ledger_and_model(build_ledger());
    let proposals = [0, 0, 1].map(|epoch| ledger.build_proposal(build_action(epoch, 4, &[])));
    let request = ledger.build_request(
        0,
        &proposals.map(|proposal| Operation::Write(approve_proposal(&proposal))),
    );
    model.start_block(ledger.now);
    let output = ledger
        .try_execute_block(std::slice::from_ref(&request))
        .unwrap();
    let outcomes = decode_reply(&output.replies[0], 3);
    assert_eq!(list_results(&outcomes), [Ok, WrongEpoch, WrongEpoch]);
    model
        .check_request(&request.header, &request.payload, &outcomes)
        .unwrap();
    assert_eq!(
        output.replica_change.as_ref().unwrap().proposal,
        proposals[0]
    );
    expire_all_records(&mut ledger);
    ledger.restart_executor(1);
    let found = proposals.map(|proposal| {
        ledger
            .executor
            .find_replica_change(proposal.compute_digest())
    });
    assert_eq!(found, [output.replica_change, None, None]);
}
