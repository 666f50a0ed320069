//! View resets across epochs, and from the states of replicas that do not vote.

use super::*;
use crate::sdk_queries::send_transfers;
use crate::view_reset::{FIRST_SEGMENT, damage_state_files, remove_data, run_step, write_reports};

const ERASED_DIRECTORIES: [&str; 3] = ["replica-1", "old-2", "old-3"];

const TRANSFER: &str = "transfer --config bank-1/bank.toml --from 1 --to 2 --amount 1";

/// Waits until the replica in `directory` has stored all that is committed now.
fn wait_until_stored(cluster: &mut TestCluster, directory: &str) {
    cluster.wait_for_new_checkpoint();
    let number = cluster.fetch_report().replicas[0].stable_checkpoint;
    wait_until(&format!("{directory} stores a new checkpoint"), || {
        let result = cluster.run_command(&format!("audit --config {directory}/replica.toml"));
        result.exit_code == Some(0) && result.parse_json()["checkpoint"].as_u64() >= number
    });
}

/// Returns four replicas and their backup `saved`, which has one transfer.
fn start_saved_network() -> Network {
    save_network(start_small_network())
}

/// Returns four replicas and their backup `saved`, which has a sealed segment.
fn start_saved_network_with_sealed_segment() -> Network {
    let network = start_small_network();
    send_transfers(&network.cluster.connect_bank(1), 3, 5000);
    save_network(network)
}

fn save_network(mut network: Network) -> Network {
    network.cluster.run_command(TRANSFER).expect_success();
    wait_until_stored(&mut network.cluster, "replica-0");
    let backup = "backup create saved --config replica-0/replica.toml";
    network.cluster.run_command(backup).expect_success();
    network
}

/// Restores `saved` on the four emptied voters, resets the view with the reports of `sources` too, and returns the plan.
fn reset_from_backup(cluster: &mut TestCluster, sources: &[&str]) -> Value {
    let reports = report_from_backup(cluster, sources);
    complete_reset(cluster, &reports)
}

/// Restores `saved` on the four emptied voters, and returns the names of their reports and those of `sources`.
fn report_from_backup(cluster: &mut TestCluster, sources: &[&str]) -> String {
    cluster.kill_replicas(0..4);
    remove_data(cluster, 0..4);
    let mut names = Vec::from_iter((0..4).map(|index| format!("replica-{index}")));
    for name in &names {
        let restore = format!("backup restore saved --config {name}/replica.toml");
        cluster.run_command(&restore).expect_success();
    }
    names.extend(sources.iter().map(|&name| name.to_owned()));
    for name in &names {
        let report = format!("view-reset report --output {name}.bin --config {name}/replica.toml");
        cluster.run_command(&report).expect_success();
    }
    names.join(".bin ") + ".bin"
}

/// Approves and applies the plan of `reports` on the four voters, starts them, and returns the plan.
fn complete_reset(cluster: &mut TestCluster, reports: &str) -> Value {
    let [plan, ..] = [0, 1, 2, 3].map(|index| {
        let step = format!("approve {reports} --accept-loss --output approval-{index}");
        run_step(cluster, index, &step).expect_success()
    });
    for index in 0..4 {
        let step = "apply approval-0 approval-1 approval-2 approval-3 --accept-loss";
        run_step(cluster, index, step).expect_success();
    }
    cluster.restart_replicas(0..4);
    plan
}

/// Leaves the stopped observer `standby` with one more transfer, and returns that.
fn store_transfer_on_observer(network: &mut Network) -> Value {
    let variables = format!(
        "NEW=standby INDEX=100 ADDRESS={}",
        network.format_address(57)
    );
    network.enact_section("Admit an observer", "0 1 2", &variables);
    let observer = network.start_joined_replica("standby");
    let cluster = &mut network.cluster;
    let transfer = cluster.run_command(TRANSFER).expect_success();
    wait_until_stored(cluster, "standby");
    observer.send_signal(rustix::process::Signal::TERM);
    observer.wait_for_exit().expect_success();
    transfer
}

#[test]
fn keep_the_transfers_of_an_observer_with_a_damaged_segment() {
    let mut network = start_saved_network_with_sealed_segment();
    store_transfer_on_observer(&mut network);
    let cluster = &mut network.cluster;
    damage_state_files(
        &cluster.directory.get_root().join("standby/data"),
        FIRST_SEGMENT,
    );
    let plan = reset_from_backup(cluster, &["standby"]);
    assert_eq!(cluster.read_balance(2), "1000000002.00");
    assert_eq!(plan["is_state_split"], true);
}

/// The voters' backup has that segment.
#[test]
fn keep_the_transfers_of_a_retired_replica_with_a_damaged_segment() {
    let mut network = start_saved_network_with_sealed_segment();
    network.cluster.run_command(TRANSFER).expect_success();
    wait_until_stored(&mut network.cluster, "replica-3");
    replace_replica(&mut network, 1, 3, "0 1 2");
    let cluster = &mut network.cluster;
    damage_state_files(
        &cluster.directory.get_root().join("old-3/data"),
        FIRST_SEGMENT,
    );
    reset_from_backup(cluster, &["old-3"]);
    assert_eq!(cluster.read_balance(2), "1000000002.00");
}

#[test]
fn approve_again_once_the_state_of_a_retired_replica_has_arrived() {
    let mut network = start_saved_network();
    network.cluster.run_command(TRANSFER).expect_success();
    wait_until_stored(&mut network.cluster, "replica-3");
    replace_replica(&mut network, 1, 3, "0 1 2");
    let cluster = &mut network.cluster;
    let reports = report_from_backup(cluster, &["old-3"]);
    let [state_path, transit_path] =
        ["old-3.bin.state", "in-transit"].map(|name| cluster.directory.get_root().join(name));
    fs::rename(&state_path, &transit_path).unwrap();
    for index in 0..4 {
        let step = format!("approve {reports} --accept-loss --output early-{index}");
        run_step(cluster, index, &step).expect_success();
    }
    let step = "apply early-0 early-1 early-2 early-3 --accept-loss";
    run_step(cluster, 0, step).expect_failure("approve again");
    fs::rename(&transit_path, &state_path).unwrap();
    complete_reset(cluster, &reports);
    assert_eq!(cluster.read_balance(2), "1000000002.00");
}

/// The state of `old-3` does not end the previous epoch, so every approver completes it.
#[test]
fn complete_a_damaged_state_from_two_epochs_before() {
    let mut network = start_saved_network_with_sealed_segment();
    network.cluster.run_command(TRANSFER).expect_success();
    wait_until_stored(&mut network.cluster, "replica-3");
    replace_replica(&mut network, 1, 3, "0 1 2");
    replace_replica(&mut network, 2, 2, "0 1 3");
    let cluster = &mut network.cluster;
    damage_state_files(
        &cluster.directory.get_root().join("old-3/data"),
        FIRST_SEGMENT,
    );
    let plan = reset_from_backup(cluster, &["old-3"]);
    assert_eq!(plan["checkpoint_epoch"], 0);
    assert_eq!(cluster.read_balance(2), "1000000002.00");
}

/// Only one of the three approvers is still an operator.
#[test]
fn keep_a_suspension_that_the_operators_of_an_earlier_epoch_approved() {
    let mut network = start_saved_network();
    let script =
        "heronfield governance propose suspension.json set-suspended --bank-id 1 --suspended true
        enact_proposal suspension";
    let result = network.run_script(script, "1 2 3", "");
    assert_eq!(result.exit_code, Some(0), "{result:#?}");
    replace_replica(&mut network, 1, 3, "0 1 2");
    replace_replica(&mut network, 2, 2, "0 1 3");
    // The approvals that the retired operators have saved pass to their successors.
    for index in [2, 3] {
        network.rename_path(
            &format!("old-{index}/restrictions"),
            &format!("replica-{index}/restrictions"),
        );
    }
    let plan = reset_from_backup(&mut network.cluster, &[]);
    assert_eq!(plan["restrictions"][0]["type"], "suspend_bank", "{plan}");
    network
        .cluster
        .run_command(TRANSFER)
        .expect_failure("bank_suspended");
}

#[test]
fn repeat_a_report_that_was_killed_while_it_copied_a_damaged_state() {
    let mut network = start_saved_network_with_sealed_segment();
    store_transfer_on_observer(&mut network);
    let cluster = &mut network.cluster;
    let root = cluster.directory.get_root().to_owned();
    damage_state_files(&root.join("standby/data"), FIRST_SEGMENT);
    let report = "view-reset report --output standby.bin --config standby/replica.toml";
    let mut command = Command::new("strace");
    let injection = "inject=rename,renameat,renameat2:signal=KILL:when=1";
    command.args(["-f", "-qq", "-o", "/dev/null", "-e", injection, PROGRAM]);
    command
        .args(report.split(' '))
        .current_dir(&root)
        .output()
        .unwrap();
    assert!(root.join("standby.bin.state").exists() && !root.join("standby.bin").exists());
    reset_from_backup(cluster, &["standby"]);
    assert_eq!(cluster.read_balance(2), "1000000002.00");

    fs::remove_file(root.join("standby.bin")).unwrap();
    cluster
        .run_command(report)
        .expect_failure("has the files of an earlier report");
}

#[test]
fn keep_an_observer_until_the_voters_have_its_archive() {
    let mut cluster = TestCluster::init_cluster(
        "--replicas 4 --parameter segment_record_count=256 --parameter retention_bytes=50000 --parameter min_retention_us=0",
    );
    cluster.restart_replicas(0..4);
    let mut network = save_network(Network {
        cluster,
        sequences: Vec::new(),
    });
    let variables = format!(
        "NEW=standby INDEX=100 ADDRESS={}",
        network.format_address(57)
    );
    network.enact_section("Admit an observer", "0 1 2", &variables);
    let observer = network.start_joined_replica("standby");
    let cluster = &mut network.cluster;
    let first_segment = cluster
        .directory
        .get_root()
        .join("standby/data/archive")
        .join(format!("{FIRST_SEGMENT}.v1"));
    wait_until("the observer has archived the first segment", || {
        send_transfers(&cluster.connect_bank(1), 3, 500);
        first_segment.exists()
    });
    wait_until_stored(cluster, "standby");
    let config = "--config standby/replica.toml";
    cluster
        .run_command(&format!("archive status {config} --wait 50"))
        .expect_success();
    drop(observer);
    reset_from_backup(cluster, &["standby"]);
    let _observer = network.start_joined_replica("standby");
    let cluster = &network.cluster;
    cluster
        .run_command(&format!("archive status {config} --wait 50"))
        .expect_success();
    let can_stop = format!("replica can-stop {config}");
    cluster
        .run_command(&can_stop)
        .expect_failure("keep the data directory of this observer");
    network.expect_section_failure("Remove an observer", "INDEX=100", &["may have segment 0"]);

    cluster
        .run_command(&format!("archive export store {config}"))
        .expect_success();
    cluster
        .run_command("archive fetch store --config replica-0/replica.toml")
        .expect_success();
    cluster
        .run_command(&format!("{can_stop} --wait 50"))
        .expect_success();
    network.enact_section("Remove an observer", "0 1 2", "INDEX=100");
    let receipt = "receipt get --record-index 0 --config bank-1/bank.toml";
    network.cluster.run_command(receipt).expect_success();
}

#[test]
fn keep_the_transfers_that_only_an_observer_holds() {
    let mut network = start_saved_network();
    let transfer = store_transfer_on_observer(&mut network);
    let cluster = &mut network.cluster;
    let plan = reset_from_backup(cluster, &["standby"]);
    assert_eq!(plan["checkpoint_holders"], serde_json::json!([100]));
    assert_eq!(plan["last_sequence"], transfer["sequence"]);
    assert_eq!(cluster.read_balance(2), "1000000002.00");
}

/// The proposal afterwards needs the keys of both new operators, which the backup lacks.
#[test]
fn reset_from_a_backup_of_an_earlier_epoch() {
    let mut network = replace_two_replicas();
    network.cluster.run_command(TRANSFER).expect_success();
    let plan = reset_from_backup(&mut network.cluster, &[]);
    assert_eq!([&plan["checkpoint_epoch"], &plan["last_sequence"]], [0, 1]);
    assert_eq!(network.cluster.read_balance(2), "1000000001.00");
    let variables = format!(
        "NEW=standby INDEX=100 ADDRESS={}",
        network.format_address(57)
    );
    network.enact_section("Admit an observer", "1 2 3", &variables);
    network.wait_for_epoch(3, 0..4);
}

#[test]
fn keep_the_transfers_that_only_a_retired_replica_holds() {
    let mut network = start_saved_network();
    network.cluster.run_command(TRANSFER).expect_success();
    wait_until_stored(&mut network.cluster, "replica-3");
    replace_replica(&mut network, 1, 3, "0 1 2");
    reset_from_backup(&mut network.cluster, &["old-3"]);
    assert_eq!(network.cluster.read_balance(2), "1000000002.00");
}

/// Returns four replicas in epoch 2, with a backup of epoch 0.
fn replace_two_replicas() -> Network {
    let mut network = start_saved_network();
    replace_replica(&mut network, 1, 3, "0 1 2");
    replace_replica(&mut network, 2, 2, "0 1 3");
    network
}

/// Starts `epoch`, and leaves the stopped replica in `old-{index}`.
fn replace_replica(network: &mut Network, epoch: u32, index: usize, approvers: &str) {
    let address = network.format_address(50 + index as u16);
    let variables = format!("NEW=new INDEX={index} ADDRESS={address}");
    network.enact_section("Replace a replica", approvers, &variables);
    network.cluster.kill_replicas([index]);
    network.swap_replica(index);
    network.wait_for_epoch(epoch, 0..4);
}

/// Returns four replicas in epoch 2. Voter 1 and the two retired replicas are stopped, and have only their keys and a
/// backup of epoch 0. They are a quorum of that epoch.
fn lose_epoch_proofs() -> Network {
    let mut network = replace_two_replicas();
    network.cluster.kill_replicas([1]);
    for name in ERASED_DIRECTORIES {
        let directory = network.cluster.directory.get_root().join(name);
        fs::remove_dir_all(directory.join("data")).unwrap();
        let _ = fs::remove_file(directory.join("epochs.json"));
    }
    let restore = "backup restore saved --config replica-1/replica.toml";
    network.cluster.run_command(restore).expect_success();
    network
}

/// Asserts that none of [`ERASED_DIRECTORIES`] approves a reset of epoch 0, while epoch 2 commits.
fn expect_reset_refusals(cluster: &TestCluster) {
    let run_step = |name: &str, step: &str| {
        cluster.run_command(&format!("view-reset {step} --config {name}/replica.toml"))
    };
    cluster.run_command(TRANSFER).expect_success();
    for name in ERASED_DIRECTORIES {
        run_step(name, &format!("report --output {name}.report")).expect_success();
    }
    let reports = ERASED_DIRECTORIES.map(|name| format!("{name}.report"));
    for name in ERASED_DIRECTORIES {
        let approve = format!(
            "approve {} --accept-loss --output {name}.approval",
            reports.join(" ")
        );
        let result = run_step(name, &approve);
        assert_ne!(
            result.exit_code,
            Some(0),
            "{name} has approved the reset of an ended epoch"
        );
        result.expect_failure("a running replica proves that epoch 0 has ended");
    }
}

#[test]
fn refuse_to_reset_an_ended_epoch() {
    expect_reset_refusals(&lose_epoch_proofs().cluster);
}

#[test]
#[should_panic(expected = "replica-1 has approved the reset of an ended epoch")]
fn refuse_to_reset_an_ended_epoch_while_cut_off_from_its_successor() {
    let network = lose_epoch_proofs();
    for name in ERASED_DIRECTORIES {
        let path = network
            .cluster
            .directory
            .get_root()
            .join(name)
            .join("replica.toml");
        // Voter 0 alone still listens at an address of the genesis configuration.
        let text = fs::read_to_string(&path).unwrap();
        fs::write(
            path,
            text.replace(&network.format_address(0), &network.format_address(59)),
        )
        .unwrap();
    }
    expect_reset_refusals(&network.cluster);
}

/// Each replica that stores the sealed state fails to store its proof and exits, so none enters epoch 1.
#[test]
fn keep_a_sealed_change_through_a_lossy_reset() {
    let (mut network, load) = start_network();
    load.stop_transfers();
    let directory = network.cluster.directory.clone();
    let get_obstacle_path = |index| directory.get_data_directory(index).join("state/epochs.tmp");
    (0..7).for_each(|index| fs::create_dir(get_obstacle_path(index)).unwrap());
    let variables = format!(
        "NEW=observer INDEX=100 ADDRESS={}",
        network.format_address(57)
    );
    network
        .run_section("Admit an observer", "0 1 2 3 4", &variables)
        .expect_failure("its epoch has not begun");
    network.record_outcome("ok");
    let cluster = &mut network.cluster;
    let has_sealed = |&index: &usize| {
        let log = fs::read_to_string(directory.get_log_path(index)).unwrap();
        log.contains("entering an epoch")
    };
    wait_until("a replica has stored the sealed state", || {
        (0..7).any(|index| has_sealed(&index))
    });
    cluster.processes.kill_all_replicas();
    let survivor = (0..7).find(has_sealed).unwrap();
    fs::remove_dir(get_obstacle_path(survivor)).unwrap();
    remove_data(cluster, (0..7).filter(|&index| index != survivor));

    let plan = format!("plan {}", write_reports(cluster));
    run_step(cluster, 0, &plan)
        .expect_failure("run the replicas until `status` shows the next epoch");
    cluster.start_replicas(0..7);
    cluster.wait_for_status("every replica is in epoch 1", |report| {
        report
            .replicas
            .iter()
            .all(|replica| replica.epoch == Some(Epoch(1)))
    });
    for index in 0..7 {
        fs::remove_file(directory.get_root().join(format!("report-{index}"))).unwrap();
    }
    reset_view(cluster);
    load.verify_ledger_with(&network.sequences);
}
