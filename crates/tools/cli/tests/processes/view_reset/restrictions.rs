//! What a dropped history has withdrawn stays withdrawn.

use std::fs;

use super::{
    TRANSFER, create_backup, damage_files, remove_data, reset_stopped_cluster, restore_backup,
    run_step, wait_until_stored, write_reports,
};
use crate::membership::enact_action;
use crate::sdk_queries::send_transfers;
use crate::support::TestCluster;

fn read_public_key(cluster: &TestCluster, bank_id: u32) -> String {
    let result = cluster.run_command(&format!("keys show bank-{bank_id}/bank.key"));
    result.expect_success()["public_key"]
        .as_str()
        .unwrap()
        .to_owned()
}

#[track_caller]
fn assert_transfer_fails(cluster: &TestCluster, bank_id: u32, expected_message: &str) {
    let transfer =
        format!("transfer --from {bank_id} --to 5 --amount 1 --config bank-{bank_id}/bank.toml");
    cluster
        .run_command(&transfer)
        .expect_failure(expected_message);
}

#[test]
fn keep_revocations_and_suspensions_that_no_disk_has() {
    let mut cluster = TestCluster::start_cluster("");
    enact_action(
        &cluster,
        "lifted",
        "set-suspended --bank-id 2 --suspended true",
    );
    enact_action(
        &cluster,
        "lifting",
        "set-suspended --bank-id 2 --suspended false",
    );
    create_backup(&mut cluster);
    enact_action(
        &cluster,
        "suspension",
        "set-suspended --bank-id 3 --suspended true",
    );
    let revocation = format!("revoke-key --public-key {}", read_public_key(&cluster, 4));
    enact_action(&cluster, "revocation", &revocation);
    for step in [
        "propose minority.json set-suspended --bank-id 1 --suspended true",
        "approve minority.json --config replica-0/operator.toml --output minority.0",
        "approve minority.json --config replica-1/operator.toml --output minority.1",
    ] {
        cluster
            .run_command(&format!("governance {step}"))
            .expect_success();
    }
    restore_backup(&mut cluster, false);
    reset_stopped_cluster(&mut cluster);
    assert_transfer_fails(&cluster, 3, "bank_suspended");
    assert_transfer_fails(&cluster, 4, "key");
    cluster
        .run_command(&format!("{TRANSFER} --amount 1"))
        .expect_success();
    wait_until_stored(&mut cluster);
}

/// Only replica 0 has the banks' writes, in a state that cannot be loaded.
#[test]
fn keep_retired_keys_and_blocked_accounts_of_a_damaged_state() {
    let mut cluster = TestCluster::start_cluster("");
    create_backup(&mut cluster);
    let retirement = format!(
        "bank retire-key {} --overlap 0 --config bank-4/bank.toml",
        read_public_key(&cluster, 4)
    );
    send_transfers(&cluster.connect_bank(1), 2, 5000);
    for arguments in [
        "account block 3 --config bank-3/bank.toml",
        "keys bank next --bank-id 4",
        "bank add-key next/bank.key --config bank-4/bank.toml",
        &retirement,
    ] {
        cluster.run_command(arguments).expect_success();
    }
    wait_until_stored(&mut cluster);
    cluster.processes.kill_all_replicas();
    remove_data(&cluster, 1..7);
    fs::remove_dir_all(cluster.directory.get_data_directory(0).join("wal")).unwrap();
    damage_files(&cluster, [(0, "checkpoint")]);
    cluster
        .run_command("backup restore saved --config replica-1/replica.toml")
        .expect_success();
    reset_stopped_cluster(&mut cluster);
    assert_eq!(cluster.read_balance(2), "1000000000.00");
    assert_transfer_fails(&cluster, 3, "account_blocked");
    assert_transfer_fails(&cluster, 4, "key");
}

/// The truncated WAL of replica 0 has the request, but does not reach back to the backup.
#[test]
fn keep_a_blocked_account_of_a_dropped_block() {
    let mut cluster = TestCluster::start_cluster("");
    create_backup(&mut cluster);
    send_transfers(&cluster.connect_bank(1), 2, 20_000);
    wait_until_stored(&mut cluster);
    cluster
        .run_command("account block 3 --config bank-3/bank.toml")
        .expect_success();
    restore_backup(&mut cluster, true);
    reset_stopped_cluster(&mut cluster);
    assert_eq!(cluster.read_balance(2), "1000000000.00");
    assert_transfer_fails(&cluster, 3, "account_blocked");
}

#[test]
fn refuse_a_lossy_plan_without_the_saved_approvals_of_a_quorum() {
    let mut cluster = TestCluster::start_cluster("");
    create_backup(&mut cluster);
    restore_backup(&mut cluster, false);
    let root = cluster.directory.get_root();
    for index in 0..3 {
        fs::remove_file(root.join(format!("replica-{index}/operator.toml"))).unwrap();
    }
    let approval = format!(
        "approve {} --accept-loss --output approval",
        write_reports(&cluster)
    );
    run_step(&cluster, 6, &approval).expect_failure("report again with --restrictions");
    fs::remove_file(root.join("report-0")).unwrap();
    let report = "report --output report-0 --restrictions copied";
    run_step(&cluster, 0, report).expect_failure("cannot read copied");
    fs::create_dir(root.join("copied")).unwrap();
    run_step(&cluster, 0, report).expect_success();
    run_step(&cluster, 6, &approval).expect_success();
}
