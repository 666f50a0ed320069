use std::collections::BTreeSet;
use std::fs;

use heronfield_protocol::{
    BlockRef, Commit, Digest, Genesis, GenesisReplica, Height, Parameters, PeerMessage, Prepare,
    ReplicaIndex, Signed, SigningKey, Statement, Timestamp, View,
};

use super::*;

const SIGNER: ReplicaIndex = ReplicaIndex(1);

fn create_key(seed: u8) -> SigningKey {
    SigningKey::from_seed([seed; 32])
}

fn create_genesis() -> Genesis {
    let create_replica = |index: u8| GenesisReplica {
        consensus_key: create_key(index).get_public_key(),
        tls_key: create_key(10 + index).get_public_key(),
        operator_key: create_key(20 + index).get_public_key(),
    };
    Genesis::new(
        Timestamp(1),
        Parameters::default(),
        (0..4).map(create_replica).collect(),
        Vec::new(),
    )
}

fn create_block(height: u64, digest_byte: u8) -> BlockRef {
    BlockRef {
        view: View(3),
        height: Height(height),
        digest: Digest([digest_byte; 32]),
    }
}

/// Signs in the name of [`SIGNER`], whose key has `key_seed` 1.
fn sign_statement<S: Statement>(statement: S, key_seed: u8) -> Signed<S> {
    Signed::sign_statement(
        statement,
        SIGNER,
        &create_key(key_seed),
        &create_genesis().build_committee(),
    )
}

fn create_prepare(height: u64, digest_byte: u8, key_seed: u8) -> PeerMessage {
    PeerMessage::Prepare(sign_statement(
        Prepare(create_block(height, digest_byte)),
        key_seed,
    ))
}

/// Records each message at a different receiver, each with a torn last record.
fn has_conflict(messages: &[PeerMessage], byzantine_replicas: &[u16]) -> bool {
    let directory = tempfile::tempdir().unwrap();
    let genesis_path = directory.path().join("genesis.json");
    create_genesis().write_file(&genesis_path).unwrap();
    let log_path = directory.path().join("messages");
    let log = MessageLog::new(&log_path);
    log.create_directory(&genesis_path).unwrap();
    let keys = byzantine_replicas
        .iter()
        .map(|&index| create_key(index as u8).get_public_key());
    log.write_byzantine_keys(&BTreeSet::from_iter(keys))
        .unwrap();
    for (receiver, message) in (0..).map(ReplicaIndex).zip(messages) {
        log.create_writer(receiver)
            .unwrap()
            .record_message(SIGNER, message)
            .unwrap();
    }
    fs::write(log_path.join("torn.messages"), [0; 30]).unwrap();
    let report = log.check_signatures().unwrap();
    assert_eq!(report.signed_messages_checked, messages.len() as u64);
    report
        .violations
        .contains_kind(ViolationKind::ConflictingSignatures)
}

#[test]
fn detect_conflict_between_receivers() {
    let messages = [create_prepare(5, 1, 1), create_prepare(5, 2, 1)];
    assert!(has_conflict(&messages, &[2]));
    assert!(!has_conflict(&messages, &[SIGNER.0]));
}

#[test]
fn accept_resends_other_slots_and_other_kinds() {
    let commit = PeerMessage::Commit(sign_statement(Commit(create_block(5, 2)), 1));
    let prepare = create_prepare(5, 1, 1);
    assert!(!has_conflict(
        &[prepare.clone(), prepare, create_prepare(6, 2, 1), commit],
        &[]
    ));
}

#[test]
fn ignore_forged_signatures_when_judging_a_signer() {
    let (genuine, forged) = (create_prepare(5, 1, 1), create_prepare(5, 2, 9));
    assert!(!has_conflict(&[genuine.clone(), forged.clone()], &[]));
    assert!(has_conflict(
        &[forged, genuine, create_prepare(5, 2, 1)],
        &[]
    ));
}
