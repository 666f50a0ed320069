//! What protects a verifier whose keys of an earlier epoch have leaked.

use heronfield_membership::{Confirmation, read_saved_committee};
use heronfield_protocol::{
    ApprovedProposal, Committee, Compact, EpochProof, OperationId, SigningKey, Timestamp,
};
use rustix::fs::{Mode, OFlags, open};

use super::*;

/// Returns `proof` for another proposal, signed with the keys of the first five replicas of the genesis file.
fn forge_proof(root: &Path, first: &Committee, mut proof: EpochProof) -> EpochProof {
    let read_key = |index, name| {
        SigningKey::read_file(&root.join(format!("replica-{index}/{name}.key"))).unwrap()
    };
    let mut proposal = ApprovedProposal::decode_exact(&proof.proposal)
        .unwrap()
        .proposal;
    proposal.id = OperationId::from_u128(1);
    let approvals = (0..5)
        .map(|index| proposal.sign_approval(first.get_cluster_id(), &read_key(index, "operator")));
    let approvals = Vec::from_iter(approvals).try_into().unwrap();
    proof.summary.seal.as_mut().unwrap().proposal_digest = proposal.compute_digest();
    proof.certificate.statement.state_root = proof.summary.compute_root();
    let message = first.build_message(&proof.certificate.statement);
    let sign_checkpoint = |index| {
        (
            ReplicaIndex(index),
            read_key(index, "consensus").sign_message(&message),
        )
    };
    proof.certificate.signatures = (0..5).map(sign_checkpoint).collect();
    EpochProof::new(
        proof.certificate,
        proof.summary,
        &ApprovedProposal {
            proposal,
            approvals,
        },
    )
}

#[test]
fn refuse_superseded_and_forged_epochs_and_report_a_conflict() {
    let (mut network, load) = start_network();
    load.stop_transfers();
    network.write_receipt("old.json");
    network
        .cluster
        .run_command("backup create old-backup --config replica-0/replica.toml")
        .expect_success();
    let variables = format!(
        "NEW=observer INDEX=100 ADDRESS={}",
        network.format_address(57)
    );
    network.enact_section("Admit an observer", "0 1 2 3 4", &variables);
    network.wait_for_epoch(1, 0..7);
    network.cluster.wait_for_new_checkpoint();
    assert_eq!(network.write_receipt("new.json")["epoch"], 1);

    let (cluster, root) = (&network.cluster, network.cluster.directory.get_root());
    let first = Genesis::read_file(&cluster.directory.get_genesis_path())
        .unwrap()
        .build_committee();
    let present = read_saved_committee(&root.join("replica-0/tls.key"), &first);
    let forged_proofs = [forge_proof(
        root,
        &first,
        present.get_opening_proof().unwrap().clone(),
    )];
    let mut receipt: Value = serde_json::from_str(&cluster.read_file("new.json")).unwrap();
    receipt["epoch_proofs"] = serde_json::to_value(&forged_proofs).unwrap();
    fs::write(root.join("forged.json"), receipt.to_string()).unwrap();
    let trusted = format!(
        "--genesis genesis.json --trusted-epoch {}",
        present.get_fingerprint()
    );
    let pinned_to_first = format!(
        "--genesis genesis.json --epochs replica-0/epochs.json --trusted-epoch {}",
        first.get_fingerprint()
    );
    for (command, expected_error) in [
        (format!("receipt verify new.json {trusted}"), None),
        (format!("audit replica-0/data {trusted}"), None),
        (
            format!("receipt verify old.json {trusted}"),
            Some("superseded"),
        ),
        (format!("audit old-backup {trusted}"), Some("superseded")),
        (
            format!("receipt verify old.json {pinned_to_first}"),
            Some("superseded"),
        ),
        (
            format!("audit old-backup {pinned_to_first}"),
            Some("superseded"),
        ),
        (format!("receipt verify new.json {pinned_to_first}"), None),
        (
            "receipt verify forged.json --genesis genesis.json".to_owned(),
            None,
        ),
        (
            format!("receipt verify forged.json {trusted}"),
            Some("forged"),
        ),
        (
            format!("receipt verify forged.json {trusted} --epochs replica-0/epochs.json"),
            Some("epoch_conflict"),
        ),
    ] {
        match expected_error {
            Some(text) => drop(cluster.run_command(&command).expect_failure(text)),
            None => drop(cluster.run_command(&command).expect_success()),
        }
    }

    // The bank and the observer have been given the forged chain.
    let status = "status --config bank-3/bank.toml";
    assert_eq!(
        cluster.run_command(status).expect_success()["epoch_conflict"],
        Value::Null
    );
    drop(load);
    for directory in ["bank-3", "observer"] {
        fs::write(
            root.join(directory).join("epochs.json"),
            receipt["epoch_proofs"].to_string(),
        )
        .unwrap();
    }
    let report = cluster.run_command(status).expect_success();
    assert!(
        report["epoch_conflict"]
            .as_str()
            .unwrap()
            .contains(&present.get_fingerprint().to_string())
    );
    let client = cluster.connect_bank(3);
    wait_until("the SDK reports the conflict", || {
        client.get_epoch_conflict().is_some()
    });
    let _observer = network.start_joined_replica("observer");
    wait_until("the observer raises the alarm", || {
        let report = cluster
            .run_command("status --config bank-2/bank.toml")
            .expect_success();
        report["replicas"][7]["alarms"]["epoch_conflict"].is_string()
    });

    // A client searches for a conflict during an outage, and gets the other proof before its next search is due.
    network.cluster.kill_replicas(0..7);
    let client = network.cluster.connect_bank(3);
    std::thread::sleep(std::time::Duration::from_secs(1));
    network.cluster.start_replicas(0..7);
    wait_until("the SDK reports the conflict after an outage", || {
        client.get_epoch_conflict().is_some()
    });
}

#[test]
fn use_no_connection_after_the_trusting_period_until_a_quorum_confirms_the_epoch() {
    // Its genesis time is long past.
    let mut cluster = TestCluster::init_cluster("");
    fs::remove_file(cluster.directory.get_root().join("epoch-confirmed.json")).unwrap();
    cluster.start_replicas(0..4);
    let client = cluster.connect_bank(1);
    wait_until("the client has refused four replicas", || {
        assert_eq!(client.get_connected_count(), 0);
        let errors = client.list_connection_errors().into_iter();
        errors
            .filter(|(_, text)| text.contains("not used until 2f+1"))
            .count()
            == 4
    });
    cluster.restart_replicas([4]);
    wait_until("the client has five connections", || {
        client.get_connected_count() == 5
    });

    cluster.kill_replicas([4]);
    let next_client = cluster.connect_bank(1);
    wait_until("the saved confirmation suffices", || {
        next_client.get_connected_count() == 4
    });
}

/// A command exits as soon as it has an answer, and would otherwise trust the retired keys again in its next run.
#[test]
fn save_the_proof_of_an_epoch_before_using_its_replicas() {
    let mut network = start_small_network();
    let client = network.cluster.connect_bank(1);
    // Saving first reads the old file, and a FIFO suspends that until its writer closes it.
    let path = network
        .cluster
        .directory
        .get_bank_directory(1)
        .join("epochs.json");
    assert!(
        Command::new("mkfifo")
            .arg(&path)
            .status()
            .unwrap()
            .success()
    );
    let variables = format!(
        "NEW=observer INDEX=100 ADDRESS={}",
        network.format_address(57)
    );
    network.enact_section("Admit an observer", "0 1 2", &variables);
    let mut writer = None;
    wait_until("the client opens the file", || {
        writer = open(
            &path,
            OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC,
            Mode::empty(),
        )
        .ok();
        writer.is_some()
    });
    fs::remove_file(&path).unwrap();
    assert_eq!(client.get_current_committee().get_epoch(), Epoch(0));
    drop(writer);
    wait_until("the client uses epoch 1", || {
        client.get_current_committee().get_epoch() == Epoch(1)
    });
    assert!(path.is_file());
}

#[test]
fn renew_a_confirmation_from_a_fast_clock_or_one_that_ages_while_connected() {
    let network = start_small_network();
    let key_file = network
        .cluster
        .directory
        .get_bank_directory(1)
        .join("bank.key");
    fs::remove_file(
        network
            .cluster
            .directory
            .get_root()
            .join("epoch-confirmed.json"),
    )
    .unwrap();
    const DAY_US: i64 = 86_400_000_000;
    for offset_us in [365 * DAY_US, 2_000_000 - DAY_US] {
        let started_at = Timestamp::read_clock();
        let time = Timestamp(started_at.0.saturating_add_signed(offset_us));
        Confirmation {
            epoch: Epoch(0),
            time,
        }
        .save_file(&key_file);
        let _client = network.cluster.connect_bank(1);
        wait_until("the client has renewed the confirmation", || {
            let time = Confirmation::read_file(&key_file).map(|saved| saved.time);
            time.is_some_and(|time| (started_at..=Timestamp::read_clock()).contains(&time))
        });
    }
}
