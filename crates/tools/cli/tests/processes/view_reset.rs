//! The operators' procedure after more than f lost voting records.

mod cursors;
mod dropped_messages;
mod message_ids;
mod payments;
mod restrictions;

use std::fs;
use std::sync::Arc;

use heronfield_consensus_stage::WalStage;
use heronfield_formats::time::parse_time;
use heronfield_protocol::status::Phase;
use heronfield_protocol::{Genesis, Timestamp};
use heronfield_storage::{FileSystem, OsFileSystem, WalConfig};
use serde_json::{Value, json};

use crate::support::{CommandResult, Load, TestCluster, flip_bit, wait_until};

const TRANSFER: &str = "transfer --config bank-1/bank.toml --from 1 --to 2";
pub const FIRST_SEGMENT: &str = "segment-0000000000";
const SECOND_SEGMENT: &str = "segment-0000000001";

fn list_names(template: &str, indexes: impl IntoIterator<Item = usize>) -> String {
    let names = indexes.into_iter();
    Vec::from_iter(names.map(|index| template.replace('N', &index.to_string()))).join(" ")
}

#[track_caller]
pub fn run_step(cluster: &TestCluster, index: usize, step: &str) -> CommandResult {
    let config = format!("--config replica-{index}/replica.toml");
    cluster.run_command(&format!("view-reset {step} {config}"))
}

pub fn remove_data(cluster: &TestCluster, indexes: impl IntoIterator<Item = usize>) {
    for index in indexes {
        fs::remove_dir_all(cluster.directory.get_data_directory(index)).unwrap();
    }
}

fn remove_reset_files(cluster: &TestCluster) {
    for index in 0..7 {
        for name in [format!("report-{index}"), format!("approval-{index}")] {
            fs::remove_file(cluster.directory.get_root().join(name)).unwrap();
        }
    }
}

pub fn write_reports(cluster: &TestCluster) -> String {
    for index in 0..7 {
        run_step(cluster, index, &format!("report --output report-{index}")).expect_success();
    }
    list_names("report-N", 0..7)
}

#[track_caller]
fn approve_reset(cluster: &TestCluster, index: usize, arguments: &str) -> Value {
    let step = format!("approve {arguments} --output approval-{index}");
    run_step(cluster, index, &step).expect_success()
}

/// Stops all replicas, resets the view with whatever they have stored, and starts them.
pub fn reset_view(cluster: &mut TestCluster) {
    cluster.kill_replicas(0..7);
    reset_stopped_cluster(cluster);
}

/// Does [`reset_view`] on stopped replicas.
pub fn reset_stopped_cluster(cluster: &mut TestCluster) {
    let reports = write_reports(cluster);
    for index in 0..7 {
        approve_reset(cluster, index, &format!("{reports} --accept-loss"));
    }
    let apply = format!("apply {} --accept-loss", list_names("approval-N", 0..7));
    for index in 0..7 {
        run_step(cluster, index, &apply).expect_success();
    }
    cluster.restart_replicas(0..7);
}

/// Returns once the stored checkpoint of replica 0 covers every saved write.
fn wait_until_stored(cluster: &mut TestCluster) {
    cluster.wait_for_new_checkpoint();
    let number = cluster.fetch_report().replicas[0].stable_checkpoint;
    wait_until("replica 0 stores a new checkpoint", || {
        run_audit(cluster, 0).expect_success()["checkpoint"].as_u64() >= number
    });
}

fn create_backup(cluster: &mut TestCluster) {
    wait_until_stored(cluster);
    cluster
        .run_command("backup create saved --config replica-0/replica.toml")
        .expect_success();
}

/// Stops the replicas, and leaves only the backup and, if `keeps_wal`, the WAL of replica 0.
fn restore_backup(cluster: &mut TestCluster, keeps_wal: bool) {
    cluster.processes.kill_all_replicas();
    fs::remove_dir_all(cluster.directory.get_data_directory(0).join("state")).unwrap();
    remove_data(cluster, usize::from(keeps_wal)..7);
    cluster
        .run_command("backup restore saved --config replica-0/replica.toml")
        .expect_success();
}

/// Saves a transfer and writes its receipt to `name`.
fn write_receipt(cluster: &TestCluster, name: &str) {
    let transfer = cluster.run_command(&format!("{TRANSFER} --amount 10"));
    let id = transfer.expect_success()["id"].as_str().unwrap().to_owned();
    let arguments = format!("receipt get {id} --output {name} --config bank-1/bank.toml");
    cluster.run_command(&arguments).expect_success();
}

#[test]
fn keep_every_saved_transfer_after_four_lost_disks() {
    let mut cluster = TestCluster::start_cluster("");
    // The banks' clients stay connected and keep resending throughout.
    let load = Load::start_load(&cluster);
    load.wait_for_transfers(5000);
    cluster.kill_replicas(0..4);
    remove_data(&cluster, 0..3);
    fs::remove_dir_all(cluster.directory.get_data_directory(3).join("wal")).unwrap();
    cluster.start_replicas(0..4);
    cluster.wait_for_status("the four wait in the handshake", |report| {
        let mut replicas = report.replicas[..4].iter();
        replicas.all(|replica| {
            replica.recovery.map(|progress| progress.phase) == Some(Phase::Handshake)
        })
    });
    run_step(&cluster, 6, "report --output early").expect_failure("in use by another process");
    cluster.processes.kill_all_replicas();

    let reports = write_reports(&cluster);
    let plan = run_step(&cluster, 6, &format!("plan {reports}")).expect_success();
    assert_eq!(
        json!([plan["is_lossless"], plan["intact_record_count"]]),
        json!([true, 3])
    );
    for index in 0..4 {
        assert_eq!(approve_reset(&cluster, index, &reports), plan);
    }
    let apply = format!("apply {}", list_names("approval-N", [0, 1, 2, 3, 3]));
    run_step(&cluster, 0, &apply)
        .expect_failure("4 different replicas have approved, 5 are required");
    cluster
        .run_command("replica run --config replica-0/replica.toml")
        .expect_failure("run `heronfield view-reset apply`");
    assert_eq!(approve_reset(&cluster, 4, &reports), plan);
    let apply = format!("apply {}", list_names("approval-N", 0..5));
    run_step(&cluster, 5, &format!("{apply} --accept-loss")).expect_failure("has not approved");
    run_step(&cluster, 0, &apply).expect_failure("may drop saved transfers: 1 of the approvals");
    for index in 5..7 {
        assert_eq!(approve_reset(&cluster, index, &reports), plan);
    }
    let apply = format!("apply {}", list_names("approval-N", 0..7));
    for index in 0..7 {
        run_step(&cluster, index, &apply).expect_success();
    }

    // The quorum needs all four replicas that lost their records.
    cluster.restart_replicas(0..5);
    load.wait_for_transfers(2000);
    cluster.restart_replicas(5..7);
    cluster.kill_replicas(0..2);
    load.wait_for_transfers(2000);
    cluster.restart_replicas(0..2);
    cluster.wait_for_new_checkpoint();
    load.verify_ledger();
    cluster
        .run_command("audit --config replica-0/replica.toml --accounts-file accounts.csv")
        .expect_success();
}

/// Replica 0 has lost its disk and replica 6 has not. Neither approves nor applies the reset.
#[test]
fn admit_non_approving_replicas_after_reset() {
    let mut cluster = TestCluster::start_cluster("");
    let load = Load::start_load(&cluster);
    load.wait_for_transfers(5000);
    cluster.processes.kill_all_replicas();
    remove_data(&cluster, 0..3);
    let reports = write_reports(&cluster);
    for index in 1..6 {
        assert_eq!(
            approve_reset(&cluster, index, &reports)["is_lossless"],
            true
        );
    }
    let apply = format!("apply {}", list_names("approval-N", 1..6));
    for index in 1..6 {
        run_step(&cluster, index, &apply).expect_success();
    }

    cluster.restart_replicas(1..6);
    load.wait_for_transfers(2000);
    cluster.restart_replicas([0, 6]);
    // The quorum now needs both of them.
    cluster.kill_replicas(3..5);
    load.wait_for_transfers(2000);
    cluster.restart_replicas(3..5);
    cluster.wait_for_new_checkpoint();
    load.verify_ledger();
}

#[test]
fn resume_from_one_backup_after_every_disk_is_lost() {
    let mut cluster = TestCluster::start_cluster("");
    write_receipt(&cluster, "before.json");
    // The second wait lets the checkpoint of the first reach the disk.
    cluster.wait_for_new_checkpoint();
    cluster.wait_for_new_checkpoint();
    let config = "--config replica-2/replica.toml";
    cluster
        .run_command(&format!("backup create saved {config}"))
        .expect_success();
    cluster
        .run_command(&format!("{TRANSFER} --amount 500"))
        .expect_success();
    cluster.wait_for_new_checkpoint();
    cluster.processes.kill_all_replicas();
    remove_data(&cluster, 0..7);

    let reports = write_reports(&cluster);
    run_step(&cluster, 0, &format!("plan {reports}")).expect_failure("restore a backup");
    cluster
        .run_command(&format!("backup restore saved {config}"))
        .expect_success();
    let report_path = cluster.directory.get_root().join("report-2");
    flip_bit(&report_path);
    run_step(&cluster, 0, &format!("plan {reports}")).expect_failure("cannot use report report-2");
    fs::remove_file(report_path).unwrap();
    run_step(&cluster, 2, "report --output report-2").expect_success();
    run_step(
        &cluster,
        0,
        &format!("approve {reports} --output approval-0"),
    )
    .expect_failure("may drop transfers");
    for index in 0..7 {
        approve_reset(&cluster, index, &format!("{reports} --accept-loss"));
    }
    for index in 0..7 {
        run_step(
            &cluster,
            index,
            &format!("apply {} --accept-loss", list_names("approval-N", 0..7)),
        )
        .expect_success();
    }

    cluster.restart_replicas(0..7);
    write_receipt(&cluster, "after.json");
    assert_eq!(cluster.read_balance(2), "1000000020.00");
    cluster.wait_for_new_checkpoint();
    for name in ["before.json", "after.json"] {
        cluster
            .run_command(&format!("receipt verify {name} --genesis genesis.json"))
            .expect_success();
    }
}

#[test]
fn truncate_the_dropped_blocks_of_a_surviving_wal_after_a_lossy_reset() {
    let mut cluster = TestCluster::start_cluster("");
    create_backup(&mut cluster);
    Load::start_load(&cluster).wait_for_transfers(20_000);
    wait_until_stored(&mut cluster);
    restore_backup(&mut cluster, true);
    let data_path = cluster.directory.get_data_directory(0);

    reset_stopped_cluster(&mut cluster);
    wait_until_stored(&mut cluster);
    cluster.wait_for_new_checkpoint();
    cluster.stop_replica(0);
    let genesis = Genesis::read_file(&cluster.directory.get_root().join("genesis.json")).unwrap();
    let (_, log) = WalStage::open_log(
        Arc::new(OsFileSystem),
        &data_path.join("wal"),
        WalConfig::default(),
        &genesis.build_committee(),
    )
    .unwrap();
    let reset_numbers = log
        .entry
        .blocks
        .iter()
        .map(|full| full.block.view.get_reset_number());
    assert_eq!(reset_numbers.min(), Some(1));
}

/// The five replicas that lose their disks could have committed another branch while the leader was isolated.
#[test]
fn date_a_lossy_plan_before_the_uncommitted_blocks_of_an_isolated_leader() {
    let mut cluster = TestCluster::start_cluster("");
    let started_at = Timestamp::read_clock();
    write_receipt(&cluster, "before.json");
    cluster.wait_for_new_checkpoint();
    cluster.wait_for_new_checkpoint();
    let leader_index = cluster.wait_for_leader().index;
    let lost_indexes = (2..7).map(|offset| (leader_index + offset) % 7);
    cluster.kill_replicas(lost_indexes.clone());
    let isolated_at = Timestamp::read_clock();
    cluster
        .run_command(&format!("{TRANSFER} --amount 10 --timeout 2"))
        .expect_failure("");
    cluster.processes.kill_all_replicas();
    remove_data(&cluster, lost_indexes);
    let reports = write_reports(&cluster);
    let plan = run_step(&cluster, 0, &format!("plan {reports}")).expect_success();
    let last_timestamp = parse_time(plan["last_timestamp"].as_str().unwrap(), None).unwrap();
    assert!(
        (started_at..isolated_at).contains(&last_timestamp),
        "last_timestamp={last_timestamp:?} isolated_at={isolated_at:?}"
    );
}

/// Only replica 0 has the newest state, and cannot load it.
#[test]
fn resume_without_a_stored_state_that_is_damaged() {
    let mut cluster = TestCluster::start_cluster("");
    cluster.wait_for_new_checkpoint();
    cluster.wait_for_new_checkpoint();
    (5..7).for_each(|index| cluster.stop_replica(index));
    let load = Load::start_load(&cluster);
    load.wait_for_transfers(10_000);
    wait_until("the stored checkpoint covers the first segment", || {
        let audit = cluster.run_command("audit --config replica-0/replica.toml");
        audit.expect_success()["record_count"].as_u64() >= Some(4096)
    });
    drop(load);
    cluster.processes.kill_all_replicas();
    remove_data(&cluster, 1..5);
    let segment = cluster
        .directory
        .get_data_directory(0)
        .join("state/segment-0000000000.v1");

    let reports = write_reports(&cluster);
    flip_bit(&segment);
    let approve = format!("approve {reports} --accept-loss --output approval-0");
    run_step(&cluster, 0, &approve).expect_failure("has changed since its report");
    fs::remove_file(cluster.directory.get_root().join("report-0")).unwrap();
    let report = run_step(&cluster, 0, "report --output report-0").expect_success();
    assert_eq!(report["checkpoint"], Value::Null);

    for index in 0..7 {
        approve_reset(&cluster, index, &format!("{reports} --accept-loss"));
    }
    let apply = format!("apply {} --accept-loss", list_names("approval-N", 0..7));
    for index in 0..7 {
        run_step(&cluster, index, &apply).expect_success();
    }
    cluster.restart_replicas(0..7);
    write_receipt(&cluster, "after.json");
    cluster.wait_for_new_checkpoint();
}

#[test]
fn admit_a_replica_that_has_approved_another_plan() {
    let mut cluster = TestCluster::start_cluster("");
    cluster.wait_for_new_checkpoint();
    cluster.wait_for_new_checkpoint();
    cluster.stop_replica(6);
    let load = Load::start_load(&cluster);
    load.wait_for_transfers(2000);
    cluster.processes.kill_all_replicas();
    remove_data(&cluster, 0..3);
    let reports = write_reports(&cluster);
    for index in 0..6 {
        approve_reset(&cluster, index, &reports);
    }
    // With a report of an empty disk for replica 3, the plan of replica 6 has none of the transfers.
    let data_directory = cluster.directory.get_data_directory(3);
    fs::rename(&data_directory, data_directory.with_extension("kept")).unwrap();
    run_step(&cluster, 3, "report --output empty-3").expect_success();
    remove_data(&cluster, [3]);
    fs::rename(data_directory.with_extension("kept"), &data_directory).unwrap();
    let other_reports = list_names("report-N", [0, 1, 2, 6]);
    approve_reset(
        &cluster,
        6,
        &format!("{other_reports} empty-3 --accept-loss"),
    );
    run_step(
        &cluster,
        6,
        &format!("apply {}", list_names("approval-N", 0..7)),
    )
    .expect_failure("have approved different plans");

    let apply = format!("apply {}", list_names("approval-N", 0..6));
    for index in 0..7 {
        run_step(&cluster, index, &apply).expect_success();
    }
    cluster.restart_replicas(0..7);
    // The quorum now needs it.
    cluster.kill_replicas(0..2);
    load.wait_for_transfers(2000);
    load.verify_ledger();
}

/// Known issue: the replica has signed the timeout of a later view than the one that the others open.
#[test]
#[should_panic(expected = "delete its `wal`")]
fn admit_a_replica_that_has_approved_a_higher_reset_number() {
    let mut cluster = TestCluster::start_cluster("");
    wait_until_stored(&mut cluster);
    cluster.processes.kill_all_replicas();
    let reports = write_reports(&cluster);
    for index in 0..5 {
        approve_reset(&cluster, index, &reports);
    }
    approve_reset(&cluster, 6, &format!("{reports} --reset-number 2"));
    let apply = format!("apply {}", list_names("approval-N", 0..5));
    run_step(&cluster, 6, &apply).expect_success();
}

#[test]
fn refuse_a_reset_whose_state_no_approver_holds() {
    let mut cluster = TestCluster::start_cluster("");
    write_receipt(&cluster, "before.json");
    cluster.wait_for_new_checkpoint();
    cluster.wait_for_new_checkpoint();
    cluster.processes.kill_all_replicas();
    remove_data(&cluster, 1..7);
    let reports = format!("{} --accept-loss", write_reports(&cluster));
    for index in 1..7 {
        approve_reset(&cluster, index, &reports);
    }
    let apply = |indexes| format!("apply {} --accept-loss", list_names("approval-N", indexes));
    run_step(&cluster, 1, &apply(1..7)).expect_failure("no approver holds");
    let plan = approve_reset(&cluster, 0, &reports);
    assert_eq!(plan["checkpoint_holders"], json!([0]));
    for index in 0..7 {
        run_step(&cluster, index, &apply(0..7)).expect_success();
    }
    cluster.restart_replicas(0..7);
    assert_eq!(cluster.read_balance(2), "1000000010.00");
}

/// Returns a stopped cluster in which only replicas 5 and 6 have data, with all that `Load` has saved.
fn build_survivors() -> (TestCluster, Load) {
    let mut cluster = TestCluster::start_cluster("");
    let load = Load::start_load(&cluster);
    load.wait_for_transfers(8192);
    load.stop_transfers();
    cluster.wait_for_new_checkpoint();
    let number = cluster.fetch_report().replicas[5].stable_checkpoint;
    for index in [5, 6] {
        wait_until("the stored checkpoint covers every transfer", || {
            run_audit(&cluster, index).expect_success()["checkpoint"].as_u64() >= number
        });
    }
    cluster.processes.kill_all_replicas();
    remove_data(&cluster, 0..5);
    (cluster, load)
}

/// For each replica index and prefix, damages the files of its state whose names have that prefix.
fn damage_files<const N: usize>(cluster: &TestCluster, prefixes: [(usize, &str); N]) {
    for (index, prefix) in prefixes {
        damage_state_files(&cluster.directory.get_data_directory(index), prefix);
    }
}

pub fn damage_state_files(data_directory: &std::path::Path, prefix: &str) {
    let state_path = data_directory.join("state");
    let names = OsFileSystem.list_directory(&state_path).unwrap();
    let is_selected = |name: &&String| name.starts_with(prefix) && !name.ends_with(".tmp");
    for name in names.iter().filter(is_selected) {
        // The replicas share the files of the opening state through hard links.
        let (path, copy_path) = (state_path.join(name), state_path.join("copy"));
        fs::copy(&path, &copy_path).unwrap();
        flip_bit(&copy_path);
        fs::rename(copy_path, path).unwrap();
    }
}

fn run_audit(cluster: &TestCluster, index: usize) -> CommandResult {
    cluster.run_command(&format!("audit --config replica-{index}/replica.toml"))
}

#[test]
fn keep_states_that_the_survivors_repair_before_their_reports() {
    let (mut cluster, _) = build_survivors();
    damage_files(&cluster, [(5, FIRST_SEGMENT), (6, SECOND_SEGMENT)]);
    cluster.start_replicas([5, 6]);
    wait_until("the survivors have repaired each other", || {
        (5..7).all(|index| run_audit(&cluster, index).exit_code == Some(0))
    });
    cluster.kill_replicas([5, 6]);
    let reports = write_reports(&cluster);
    let plan = run_step(&cluster, 0, &format!("plan {reports}")).expect_success();
    assert_ne!(plan["checkpoint_holders"], json!([]));
    assert_eq!(plan["is_state_split"], false);
}

/// Resets the view of `cluster`, whose survivors hold a state only together, and starts it.
fn resume_from_split_state(cluster: &mut TestCluster, load: Load, options: &str) {
    let reports = format!("{} {options}", write_reports(cluster));
    for index in 0..7 {
        let plan = approve_reset(cluster, index, &reports);
        assert_eq!(plan["checkpoint_holders"], json!([5, 6]));
        assert_eq!(plan["is_state_split"], true);
    }
    let apply = |indexes| format!("apply {} --accept-loss", list_names("approval-N", indexes));
    run_step(cluster, 0, &apply(0..6)).expect_failure("together they lack a file");
    for index in 0..7 {
        run_step(cluster, index, &apply(0..7)).expect_success();
    }
    cluster.restart_replicas(0..7);
    load.verify_ledger();
}

#[test]
fn plan_from_states_that_are_intact_only_together() {
    let (mut cluster, load) = build_survivors();
    damage_files(&cluster, [(5, FIRST_SEGMENT), (6, SECOND_SEGMENT)]);
    resume_from_split_state(&mut cluster, load, "--accept-loss");
}

#[test]
fn report_a_split_state_again_after_an_abandoned_approval() {
    let (mut cluster, load) = build_survivors();
    let segment_path = cluster
        .directory
        .get_data_directory(5)
        .join(format!("state/{FIRST_SEGMENT}.v1"));
    let intact_bytes = fs::read(&segment_path).unwrap();
    damage_files(&cluster, [(5, FIRST_SEGMENT), (6, SECOND_SEGMENT)]);
    let reports = write_reports(&cluster);
    for index in [5, 6] {
        let step = format!("approve {reports} --accept-loss --output abandoned-{index}");
        run_step(&cluster, index, &step).expect_success();
    }
    for name in reports.split(' ') {
        fs::remove_file(cluster.directory.get_root().join(name)).unwrap();
    }
    // No start loads a withdrawn checkpoint, even if all of its files are intact.
    fs::write(&segment_path, intact_bytes).unwrap();
    let report = run_step(&cluster, 5, "report --output repaired").expect_success();
    assert_eq!(report["checkpoint"], Value::Null);
    damage_files(&cluster, [(5, FIRST_SEGMENT)]);
    resume_from_split_state(&mut cluster, load, "--reset-number 2 --accept-loss");
}

#[test]
fn resume_from_survivors_without_images_roots_or_a_checkpoint_file() {
    let (mut cluster, load) = build_survivors();
    let files = [
        (5, "image-"),
        (5, "segment-roots"),
        (6, "checkpoint"),
        (6, FIRST_SEGMENT),
    ];
    damage_files(&cluster, files);
    resume_from_split_state(&mut cluster, load, "--accept-loss");
}

#[test]
fn resume_with_the_open_segment_of_a_survivor_without_a_checkpoint_file() {
    let (mut cluster, load) = build_survivors();
    damage_files(&cluster, [(6, "checkpoint")]);
    let state_path = cluster.directory.get_data_directory(5).join("state");
    let names = OsFileSystem.list_directory(&state_path).unwrap();
    for name in names.iter().filter(|name| name.starts_with("segment-0")) {
        fs::remove_file(state_path.join(name)).unwrap();
    }
    resume_from_split_state(&mut cluster, load, "--accept-loss");
}

#[test]
fn refuse_a_plan_from_a_state_with_a_file_that_no_survivor_has() {
    let (cluster, _) = build_survivors();
    damage_files(&cluster, [(5, FIRST_SEGMENT), (6, FIRST_SEGMENT)]);
    let reports = write_reports(&cluster);
    run_step(&cluster, 0, &format!("plan {reports}")).expect_failure("restore a backup");
}
