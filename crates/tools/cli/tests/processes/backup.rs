//! Online backup, restore and audit.

use std::fs;

use heronfield_protocol::status::Phase;
use serde_json::json;

use crate::support::{Load, TestCluster, flip_bit, list_entries};

const CONFIG: &str = "--config replica-2/replica.toml";

#[test]
fn restore_online_backup_and_vote_again() {
    let mut cluster = TestCluster::start_cluster("");
    let load = Load::start_load(&cluster);
    let mut checkpoints = Vec::new();
    for _ in 0..2 {
        load.wait_for_transfers(5000);
        cluster.wait_for_new_checkpoint();
        checkpoints.push(
            cluster
                .run_command(&format!("backup create saved {CONFIG}"))
                .expect_success(),
        );
    }
    assert!(
        checkpoints[0]["checkpoint"].as_u64() < checkpoints[1]["checkpoint"].as_u64(),
        "{checkpoints:?}"
    );
    let audit = cluster
        .run_command("audit saved --genesis genesis.json --accounts-file accounts.csv")
        .expect_success();
    assert_eq!(audit["state_root"], checkpoints[1]["state_root"]);
    let restore = format!("backup restore saved {CONFIG}");
    cluster
        .run_command(&restore)
        .expect_failure("is in use by another process");

    load.wait_for_transfers(2000);
    cluster.wait_for_new_checkpoint();
    cluster.kill_replicas([2]);
    cluster
        .run_command(&restore)
        .expect_failure("already holds a newer state");
    fs::remove_dir_all(cluster.directory.get_data_directory(2)).unwrap();
    assert_eq!(
        cluster.run_command(&restore).expect_success(),
        checkpoints[1]
    );

    let view_at_loss = cluster.wait_for_leader().view;
    cluster.restart_replicas([2]);
    let restored = cluster.fetch_report().replicas.remove(2);
    assert!(
        restored.view > view_at_loss,
        "it may vote only in a later view: {restored:?}"
    );
    // The quorum now needs the restored replica.
    cluster.kill_replicas([5, 6]);
    load.wait_for_transfers(1000);
    load.verify_ledger();
}

/// An audit reports a segment without its details as damage.
#[test]
fn remove_a_segment_from_a_backup_before_its_details() {
    let cluster = TestCluster::init_cluster("");
    let create = format!("backup create saved {CONFIG}");
    cluster.run_command(&create).expect_success();
    let state_path = cluster.directory.get_root().join("saved/state");
    let segment_path = state_path.join("segment-0000009999.v1");
    fs::write(&segment_path, "").unwrap();
    // A directory interrupts the cleanup, because it cannot be unlinked.
    fs::create_dir(state_path.join("details-0000009999.v1")).unwrap();
    cluster
        .run_command(&create)
        .expect_failure("details-0000009999.v1");
    assert!(!segment_path.exists());
}

#[test]
fn refuse_damaged_or_foreign_backup() {
    let cluster = TestCluster::init_cluster("--history-size 1MB");
    let root = cluster.directory.get_root();
    cluster
        .run_command(&format!("backup create bank-1 {CONFIG}"))
        .expect_failure("neither empty nor an earlier backup");
    cluster
        .run_command(&format!("backup create replica-3/data {CONFIG}"))
        .expect_failure("neither empty nor an earlier backup");
    cluster
        .run_command(&format!("backup create saved {CONFIG}"))
        .expect_success();
    cluster.init_other_cluster();
    cluster
        .run_command("backup restore saved --config other/replica-0/replica.toml")
        .expect_failure("another cluster");
    cluster
        .run_command("backup create saved --config other/replica-0/replica.toml")
        .expect_failure("another cluster");

    for path in list_entries(&root.join("saved/state")) {
        let (original, name) = (
            fs::read(&path).unwrap(),
            path.file_name().unwrap().to_str().unwrap(),
        );
        flip_bit(&path);
        cluster
            .run_command("audit saved --genesis genesis.json")
            .expect_failure(name);
        fs::remove_dir_all(cluster.directory.get_data_directory(2)).unwrap_or_default();
        cluster
            .run_command(&format!("backup restore saved {CONFIG}"))
            .expect_failure(name);
        fs::write(&path, original).unwrap();
    }
    let audit = cluster
        .run_command("audit saved --genesis genesis.json")
        .expect_success();
    let expected_currencies = json!([
        { "currency": "EUR", "account_sum": "200000000000.00", "issuance_balance": "-200000000000.00", "sums_to_zero": true }
    ]);
    assert_eq!(audit["currencies"], expected_currencies);
}

#[test]
fn stop_after_three_lost_voting_records_until_one_is_recovered() {
    let mut cluster = TestCluster::start_cluster("");
    let load = Load::start_load(&cluster);
    load.wait_for_transfers(1000);
    cluster.kill_replicas(0..3);
    let data_directories = [0, 1, 2].map(|index| cluster.directory.get_data_directory(index));
    data_directories
        .iter()
        .for_each(|path| fs::rename(path, path.with_extension("lost")).unwrap());
    cluster.start_replicas(0..3);
    cluster.wait_for_status("the three report the loss", |report| {
        report.replicas[..3]
            .iter()
            .all(|replica| replica.alarms.contains_key("voting_record_lost"))
    });
    // The timeout exceeds the 5 s after which peers grant a view change to a replica that asks.
    cluster
        .run_command("account get 1 --config bank-1/bank.toml --timeout 7")
        .expect_failure("no matching replies");
    for replica in &cluster.fetch_report().replicas[..3] {
        assert_eq!(
            replica.recovery.map(|progress| progress.phase),
            Some(Phase::Handshake),
            "{replica:?}"
        );
    }

    cluster.stop_replica(0);
    fs::remove_dir_all(&data_directories[0]).unwrap();
    fs::rename(
        data_directories[0].with_extension("lost"),
        &data_directories[0],
    )
    .unwrap();
    cluster.restart_replicas([0]);
    load.wait_for_transfers(1000);
    cluster.wait_for_new_checkpoint();
    load.verify_ledger();
}

#[test]
fn refuse_to_replace_a_newer_checkpoint_with_the_same_records() {
    let mut cluster = TestCluster::start_cluster("");
    for name in ["older", "newer"] {
        // The second wait lets the checkpoint of the first reach the disk.
        cluster.wait_for_new_checkpoint();
        cluster.wait_for_new_checkpoint();
        cluster
            .run_command(&format!("backup create {name} {CONFIG}"))
            .expect_success();
    }
    cluster.processes.kill_all_replicas();
    cluster
        .run_command(&format!("backup restore older {CONFIG}"))
        .expect_failure("already holds a newer state");
    fs::remove_dir_all(cluster.directory.get_data_directory(2)).unwrap();
    cluster
        .run_command(&format!("backup restore older {CONFIG}"))
        .expect_success();
    cluster
        .run_command(&format!("backup create newer {CONFIG}"))
        .expect_failure("already holds a newer state");
}

#[test]
fn refuse_to_replace_the_small_backup_of_another_cluster() {
    let cluster = TestCluster::init_cluster("");
    cluster.init_other_cluster();
    cluster
        .run_command("backup create saved --config other/replica-0/replica.toml")
        .expect_success();
    cluster
        .run_command(&format!("backup create saved {CONFIG}"))
        .expect_failure("another cluster");
}
