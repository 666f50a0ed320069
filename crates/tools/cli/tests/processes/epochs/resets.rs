//! View resets by replicas that lack the proof of a later epoch.

use super::*;
use crate::view_reset::{remove_data, run_step, write_reports};

const ERASED_DIRECTORIES: [&str; 3] = ["replica-1", "old-2", "old-3"];

/// Returns four replicas in epoch 2. Voter 1 and the two retired replicas are stopped, and have only their keys and a
/// backup of epoch 0. They are a quorum of that epoch.
fn lose_epoch_proofs() -> Network {
    let mut network = start_small_network();
    let cluster = &mut network.cluster;
    cluster.wait_for_new_checkpoint();
    wait_until("replica 0 has a checkpoint to back up", || {
        let backup = "backup create saved --config replica-0/replica.toml";
        cluster.run_command(backup).exit_code == Some(0)
    });
    for (epoch, index, approvers) in [(1, 3, "0 1 2"), (2, 2, "0 1 3")] {
        let address = network.format_address(50 + index as u16);
        let variables = format!("NEW=new INDEX={index} ADDRESS={address}");
        network.enact_section("Replace a replica", approvers, &variables);
        network.cluster.kill_replicas([index]);
        network.swap_replica(index);
        network.wait_for_epoch(epoch, 0..4);
    }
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
    let transfer = "transfer --config bank-1/bank.toml --from 1 --to 2 --amount 1";
    cluster.run_command(transfer).expect_success();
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
