//! What a dropped history has withdrawn stays withdrawn.

use std::fs;
use std::time::Duration;

use heronfield_client::WriteId;
use heronfield_formats::time::format_time;
use heronfield_protocol::reset::MAX_RESTRICTION_COUNT;
use heronfield_protocol::{AccountId, Command, OperationId, ResultCode, Timestamp};
use pollster::block_on;
use serde_json::{Value, json};

use super::{
    FIRST_SEGMENT, TRANSFER, approve_reset, create_backup, damage_files, list_names, remove_data,
    remove_reset_files, reset_stopped_cluster, restore_backup, run_step, wait_until_stored,
    write_reports,
};
use crate::membership::enact_action;
use crate::sdk_queries::send_transfers;
use crate::support::{CommandResult, TestCluster, wait_until};

fn read_public_key(cluster: &TestCluster, bank_id: u32) -> String {
    let result = cluster.run_command(&format!("keys show bank-{bank_id}/bank.key"));
    result.expect_success()["public_key"]
        .as_str()
        .unwrap()
        .to_owned()
}

/// Returns the type, the action and the subject of each event in the feed of `bank_id`.
fn list_actions(cluster: &TestCluster, bank_id: u32) -> Vec<Value> {
    let result = cluster.run_command(&format!("feed --config bank-{bank_id}/bank.toml"));
    result.expect_success();
    let lines = result
        .stdout
        .lines()
        .flat_map(serde_json::from_str::<Value>);
    lines
        .filter(|line| line["type"].is_string())
        .map(|event| json!([event["type"], event["action"], event["subject"]]))
        .collect()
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
    let expected = json!(["bank_changed", "suspend_bank", { "bank_id": 3 }]);
    assert_eq!(list_actions(&cluster, 3), [expected]);
    assert_transfer_fails(&cluster, 4, "key");
    cluster
        .run_command(&format!("{TRANSFER} --amount 1"))
        .expect_success();
    wait_until_stored(&mut cluster);
}

#[test]
fn repeat_no_restriction_that_was_lifted_after_an_earlier_reset() {
    post_hold_after_two_resets(5).expect_success();
}

/// Known issue: a reset under rules 4 does not record the proposals that it has carried.
#[test]
#[should_panic(expected = "the second reset has released the hold")]
fn repeat_no_restriction_that_was_lifted_after_a_reset_under_rules_4() {
    let result = post_hold_after_two_resets(4);
    assert!(
        !result.stdout.contains("hold_expired"),
        "the second reset has released the hold"
    );
    result.expect_success();
}

/// Runs a lossy reset under `first_rules_version`, lifts its suspension of bank 1, and creates a hold. Returns the
/// result of posting that after a second lossy reset, under rules 5.
fn post_hold_after_two_resets(first_rules_version: u32) -> CommandResult {
    let mut cluster = TestCluster::start_cluster(&format!("--rules-version {first_rules_version}"));
    create_backup(&mut cluster);
    let suspension = "set-suspended --bank-id 1 --suspended";
    enact_action(&cluster, "suspension", &format!("{suspension} true"));
    enact_action(&cluster, "release", "release-holds --bank-id 1");
    restore_backup(&mut cluster, false);
    reset_stopped_cluster(&mut cluster);
    assert_transfer_fails(&cluster, 1, "bank_suspended");
    enact_action(&cluster, "lifting", &format!("{suspension} false"));
    if first_rules_version < 5 {
        cluster.activate_rules(5);
    }
    let config = "--config bank-1/bank.toml";
    let hold = format!("hold create --from 1 --to 2 --amount 4 --expires-in 600 {config}");
    let hold = cluster.run_command(&hold).expect_success();
    create_backup(&mut cluster);
    remove_reset_files(&cluster);
    restore_backup(&mut cluster, false);
    reset_stopped_cluster(&mut cluster);
    let posting = format!("hold post {} {config}", hold["id"].as_str().unwrap());
    cluster.run_command(&posting)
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
    keep_only_records_and_backup(&mut cluster);
    reset_stopped_cluster(&mut cluster);
    assert_eq!(cluster.read_balance(2), "1000000000.00");
    assert_transfer_fails(&cluster, 3, "account_blocked");
    let subject = json!({
        "bank_id": 3, "account_id": "3", "is_debit_blocked": true, "is_credit_blocked": true,
    });
    let expected = json!(["account_changed", "set_account_blocks", subject]);
    assert_eq!(list_actions(&cluster, 3), [expected]);
    assert_transfer_fails(&cluster, 4, "key");

    // A second reset from that backup finds them only in the records of the first.
    send_transfers(&cluster.connect_bank(1), 2, 5000);
    remove_reset_files(&cluster);
    keep_only_records_and_backup(&mut cluster);
    reset_stopped_cluster(&mut cluster);
    assert_eq!(cluster.read_balance(2), "1000000000.00");
    assert_transfer_fails(&cluster, 3, "account_blocked");
    assert_transfer_fails(&cluster, 4, "key");
}

/// Waits until the WAL of replica 0 has the write of `result`, which the other replicas can answer without it.
fn wait_until_logged(cluster: &TestCluster, result: &CommandResult) {
    let id: OperationId = result.parse_json()["id"].as_str().unwrap().parse().unwrap();
    wait_until("replica 0 has logged the write", || {
        let files = fs::read_dir(cluster.directory.get_data_directory(0).join("wal")).unwrap();
        files
            .flat_map(|file| fs::read(file?.path()))
            .any(|bytes| bytes.windows(id.0.len()).any(|window| window == id.0))
    });
}

/// The truncated WAL of replica 0 has the request, but does not reach back to the backup.
#[test]
fn keep_a_blocked_account_of_a_dropped_block() {
    let mut cluster = TestCluster::start_cluster("");
    create_backup(&mut cluster);
    send_transfers(&cluster.connect_bank(1), 2, 20_000);
    wait_until_stored(&mut cluster);
    let result = cluster.run_command("account block 3 --config bank-3/bank.toml");
    result.expect_success();
    wait_until_logged(&cluster, &result);
    restore_backup(&mut cluster, true);
    reset_stopped_cluster(&mut cluster);
    assert_eq!(cluster.read_balance(2), "1000000000.00");
    assert_transfer_fails(&cluster, 3, "account_blocked");
}

/// The blocking is only in the archive of replica 0. The payment may have been cancelled on a lost disk.
#[test]
fn keep_an_archived_restriction_and_end_a_scheduled_transfer() {
    let mut cluster = TestCluster::start_cluster("");
    let [due_time, end_time] = [3600, 7200].map(|seconds| {
        format_time(Timestamp::read_clock().saturating_add(Duration::from_secs(seconds)))
    });
    let scheduled = format!(
        "{TRANSFER} --amount 1 --id {} --not-before {due_time} --queue-until {end_time}",
        WriteId::generate_unique().id
    );
    assert_eq!(
        cluster.run_command(&scheduled).parse_json()["result"],
        "queued"
    );
    create_backup(&mut cluster);
    cluster
        .run_command("account block 3 --config bank-3/bank.toml")
        .expect_success();
    keep_only_records_and_backup(&mut cluster);
    let data = cluster.directory.get_data_directory(0);
    let [source, destination] =
        ["state", "archive"].map(|name| data.join(name).join(FIRST_SEGMENT.to_owned() + ".v1"));
    fs::rename(source, destination).unwrap();
    reset_stopped_cluster(&mut cluster);
    assert_transfer_fails(&cluster, 3, "account_blocked");
    cluster
        .run_command(&scheduled)
        .expect_failure("payment_expired");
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

/// Operators 0 to 4 approve, operator 0 submits, and three of the others lose their saved approvals.
#[test]
fn impose_or_list_a_suspension_whose_saved_approvals_are_lost() {
    let mut cluster = TestCluster::start_cluster("");
    create_backup(&mut cluster);
    let run_governance = |step: &str| {
        let result = cluster.run_command(&format!("governance {step}"));
        result.expect_success();
    };
    run_governance("propose proposal set-suspended --bank-id 3 --suspended true");
    for index in 0..5 {
        run_governance(&format!(
            "approve proposal --config replica-{index}/operator.toml --output proposal.{index}"
        ));
    }
    let approvals = list_names("proposal.N", 0..5);
    run_governance(&format!(
        "submit proposal {approvals} --config replica-0/operator.toml"
    ));
    restore_backup(&mut cluster, false);
    cluster
        .run_command("backup restore saved --config replica-6/replica.toml")
        .expect_success();
    let root = cluster.directory.get_root();
    for index in 1..4 {
        fs::remove_dir_all(root.join(format!("replica-{index}/restrictions"))).unwrap();
    }
    write_reports(&cluster);
    for (first_index, expected_list) in [(0, "restrictions"), (1, "omitted_restrictions")] {
        let reports = list_names("report-N", first_index..7);
        let plan = run_step(&cluster, 6, &format!("plan {reports}"));
        assert_eq!(
            plan.expect_success()[expected_list][0]["type"],
            "suspend_bank",
            "first_index={first_index}"
        );
    }
}

/// Stops the replicas. Replica 0 keeps its records but cannot load them, and replica 1 has the backup.
fn keep_only_records_and_backup(cluster: &mut TestCluster) {
    wait_until_stored(cluster);
    cluster.processes.kill_all_replicas();
    remove_data(cluster, 1..7);
    fs::remove_dir_all(cluster.directory.get_data_directory(0).join("wal")).unwrap();
    damage_files(cluster, [(0, "checkpoint")]);
    cluster
        .run_command("backup restore saved --config replica-1/replica.toml")
        .expect_success();
}

/// Replicas 5 and 6 do not approve, and the quorum needs both.
#[test]
fn keep_the_restriction_of_one_bank_while_another_exceeds_the_limit() {
    let mut cluster = TestCluster::start_cluster("");
    create_backup(&mut cluster);
    let account_ids = (1_000_000..).take(MAX_RESTRICTION_COUNT).map(AccountId);
    let currency = "EUR".parse().unwrap();
    let commands = account_ids.flat_map(|account_id| {
        let opening = Command::OpenAccount {
            account_id,
            currency,
        };
        [opening, Command::CloseAccount(account_id)]
    });
    let writes = commands.map(|command| WriteId::generate_unique().build_write(command));
    let client = cluster.connect_bank(1);
    for batch in Vec::from_iter(writes).chunks(200) {
        for outcome in block_on(client.execute_batch(batch)) {
            assert_eq!(outcome.unwrap().result, ResultCode::Ok);
        }
    }
    cluster
        .run_command("account block 3 --config bank-3/bank.toml")
        .expect_success();
    keep_only_records_and_backup(&mut cluster);
    let arguments = format!("{} --accept-loss", write_reports(&cluster));
    let plans = Vec::from_iter((0..5).map(|index| approve_reset(&cluster, index, &arguments)));
    let apply = format!("apply {} --accept-loss", list_names("approval-N", 0..5));
    for index in 0..5 {
        run_step(&cluster, index, &apply).expect_success();
    }
    cluster.restart_replicas(0..7);
    cluster.kill_replicas(2..4);
    assert_transfer_fails(&cluster, 3, "account_blocked");
    let omitted = plans[0]["omitted_restrictions"].as_array().unwrap();
    assert_eq!((omitted.len(), &omitted[0]["bank_id"]), (1, &json!(1)));
}

/// Known issue: a dropped block has the request, but not its outcome.
#[test]
#[should_panic(expected = "the reset has ended the key")]
fn keep_a_key_whose_retirement_a_dropped_block_has_rejected() {
    let mut cluster = TestCluster::start_cluster("");
    create_backup(&mut cluster);
    send_transfers(&cluster.connect_bank(1), 2, 20_000);
    wait_until_stored(&mut cluster);
    let public_key = read_public_key(&cluster, 4);
    let result = cluster.run_command(&format!(
        "bank retire-key {public_key} --overlap 0 --config bank-4/bank.toml"
    ));
    wait_until_logged(&cluster, result.expect_failure("last_key"));
    restore_backup(&mut cluster, true);
    reset_stopped_cluster(&mut cluster);
    let result = cluster.run_command("account get 4 --config bank-4/bank.toml");
    assert!(
        result.parse_json()["error"].is_null(),
        "the reset has ended the key"
    );
}

#[test]
fn refuse_a_dropped_proposal_that_its_author_has_dated_ahead() {
    let mut cluster = TestCluster::start_cluster("");
    create_backup(&mut cluster);
    let propose = "governance propose lifting.json set-suspended --bank-id 2 --suspended false";
    cluster.run_command(propose).expect_success();
    let mut proposal: Value = serde_json::from_str(&cluster.read_file("lifting.json")).unwrap();
    let created_at = Timestamp::read_clock().saturating_add(Duration::from_secs(8));
    proposal["content"]["created_at"] = json!(format_time(created_at).to_string());
    let path = cluster.directory.get_root().join("lifting.json");
    fs::write(path, proposal.to_string()).unwrap();
    for index in 0..5 {
        let approve = format!(
            "governance approve lifting.json --config replica-{index}/operator.toml --output lifting.{index}"
        );
        cluster.run_command(&approve).expect_success();
    }
    let submit = format!(
        "governance submit lifting.json {} --config replica-6/operator.toml",
        list_names("lifting.N", 0..5)
    );
    cluster.run_command(&submit).expect_success();
    enact_action(
        &cluster,
        "suspension",
        "set-suspended --bank-id 2 --suspended true",
    );
    restore_backup(&mut cluster, false);
    reset_stopped_cluster(&mut cluster);
    let result = cluster.run_command(&submit);
    result.expect_failure("proposal_expired");
    assert_transfer_fails(&cluster, 2, "bank_suspended");
}

/// Known issue: the operators hold the same bytes whether or not the bank has retired the key.
#[test]
#[should_panic(expected = "the retired key has paid")]
fn keep_a_key_retired_whose_retirement_is_on_no_disk() {
    let mut cluster = TestCluster::start_cluster("");
    create_backup(&mut cluster);
    let retirement = format!(
        "bank retire-key {} --overlap 0 --config bank-4/bank.toml",
        read_public_key(&cluster, 4)
    );
    for arguments in [
        "keys bank next --bank-id 4",
        "bank add-key next/bank.key --config bank-4/bank.toml",
        &retirement,
    ] {
        cluster.run_command(arguments).expect_success();
    }
    restore_backup(&mut cluster, false);
    reset_stopped_cluster(&mut cluster);
    let result =
        cluster.run_command("transfer --from 4 --to 5 --amount 1 --config bank-4/bank.toml");
    assert_ne!(result.exit_code, Some(0), "the retired key has paid");
}
