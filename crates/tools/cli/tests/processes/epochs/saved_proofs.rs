//! No program runs without a directory for the epoch proofs, and a replica fetches those that it has lost.

use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use super::*;

fn admit_observer(network: &mut Network) {
    let variables = format!(
        "NEW=observer INDEX=100 ADDRESS={}",
        network.format_address(57)
    );
    network.enact_section("Admit an observer", "0 1 2", &variables);
    network.wait_for_epoch(1, 0..4);
}

/// Runs the program while `key_directory` is read-only, also for root.
fn run_read_only(
    root: &Path,
    key_directory: &str,
    state_directory: &str,
    arguments: &str,
) -> CommandResult {
    let set_mode = |mode| {
        fs::set_permissions(root.join(key_directory), fs::Permissions::from_mode(mode)).unwrap()
    };
    let mut command = Command::new("setpriv");
    if rustix::process::geteuid().is_root() {
        command.arg("--bounding-set=-dac_override");
    }
    command
        .current_dir(root)
        .env("STATE_DIRECTORY", state_directory)
        .args([PROGRAM, "--json"])
        .args(arguments.split_whitespace());
    set_mode(0o500);
    let result = BackgroundCommand::start_command(&mut command).wait_for_exit();
    set_mode(0o700);
    result
}

#[test]
#[cfg(target_os = "linux")]
fn save_the_proofs_of_a_read_only_key_in_the_state_directory_or_refuse_to_start() {
    let mut network = start_small_network();
    admit_observer(&mut network);
    network.cluster.stop_replica(3);
    let root = network.cluster.directory.get_root();
    let transfer = "transfer --config bank-1/bank.toml --from 1 --to 2 --amount 1";
    for (key_directory, arguments) in [
        ("bank-1", transfer),
        (
            "bank-1",
            "gateway --config bank-1/bank.toml --listen 127.0.0.1:0 --token-file token",
        ),
        ("replica-3", "replica run --config replica-3/replica.toml"),
    ] {
        run_read_only(root, key_directory, "", arguments).expect_failure("set STATE_DIRECTORY");
    }

    fs::create_dir(root.join("saved")).unwrap();
    run_read_only(root, "bank-1", "saved", transfer).expect_success();
    let saved: Vec<Value> =
        serde_json::from_str(&network.cluster.read_file("saved/epochs.json")).unwrap();
    assert_eq!(saved.len(), 1);
    let rotation = "payment key rotate --config bank-1/bank.toml";
    run_read_only(root, "bank-1", "saved", rotation).expect_success();
    run_read_only(
        root,
        "bank-1",
        "saved",
        "payment key setup --config bank-1/bank.toml",
    )
    .expect_success();
}

#[test]
fn fetch_the_proof_of_the_voting_records_epoch_when_both_copies_are_lost() {
    let mut network = start_small_network();
    admit_observer(&mut network);
    let cluster = &mut network.cluster;
    cluster.kill_replicas([3]);
    let data_directory = cluster.directory.get_data_directory(3);
    flip_bit(&data_directory.join("state/epochs"));
    fs::remove_file(data_directory.with_file_name("epochs.json")).unwrap();
    cluster.restart_replicas([3]);
}

#[test]
fn find_peers_that_have_all_moved_after_the_loss_of_the_disk_and_the_proofs() {
    let mut network = start_small_network();
    for index in 1..4 {
        let (directory, address) = (
            format!("replica-{index}"),
            network.format_address(50 + index as u16),
        );
        network.write_descriptor(&directory, index);
        fs::remove_dir_all(network.cluster.directory.get_root().join("template")).unwrap();
        let variables = format!("OLD={directory} INDEX={index} ADDRESS={address}");
        network.enact_section("Move a replica", "0 1 2", &variables);
        network.cluster.stop_replica(index);
        let path = network.cluster.directory.get_replica_config_path(index);
        let mut config = ReplicaConfig::read_file(&path).unwrap();
        config.listen_address = address;
        config.write_file(&path).unwrap();
        network.cluster.start_replicas([index]);
        network.wait_for_epoch(index as u32, 0..4);
    }
    let cluster = &mut network.cluster;
    cluster.kill_replicas([0]);
    let data_directory = cluster.directory.get_data_directory(0);
    let proof_path = data_directory.with_file_name("epochs.json");
    fs::remove_dir_all(&data_directory).unwrap();
    fs::remove_file(&proof_path).unwrap();
    cluster.start_replicas([0]);
    wait_until("the replica has fetched the proofs", || proof_path.exists());
    network.wait_for_epoch(3, 0..4);
}

/// Returns replica 3 while it retries saving the proof of epoch 1, and the directory that has the path of its proof file.
fn start_failing_save(network: &mut Network) -> (BackgroundCommand, PathBuf) {
    network.cluster.stop_replica(3);
    let root = network.cluster.directory.get_root().to_owned();
    let mut replica =
        BackgroundCommand::start_program(&root, "replica run --config replica-3/replica.toml");
    network.wait_for_epoch(0, 0..4);
    let proof_path = root.join("replica-3/epochs.json");
    fs::create_dir(&proof_path).unwrap();
    let variables = format!(
        "NEW=observer INDEX=100 ADDRESS={}",
        network.format_address(57)
    );
    network.enact_section("Admit an observer", "0 1 2", &variables);
    replica.wait_for_message("cannot save the epoch proofs");
    (replica, proof_path)
}

#[test]
fn keep_running_while_the_proofs_briefly_cannot_be_saved() {
    let mut network = start_small_network();
    let (mut replica, proof_path) = start_failing_save(&mut network);
    fs::remove_dir(&proof_path).unwrap();
    wait_until("the replica has saved the proofs", || {
        replica.expect_running();
        proof_path.exists()
    });
    network.wait_for_epoch(1, 0..4);
}

#[test]
fn exit_on_sigterm_while_the_proofs_cannot_be_saved() {
    let mut network = start_small_network();
    let (replica, proof_path) = start_failing_save(&mut network);
    let signaled_at = Instant::now();
    replica.send_signal(Signal::TERM);
    let result = replica.wait_for_exit();
    // Without a signal, the retries last 60 s.
    let elapsed = signaled_at.elapsed();
    assert!(elapsed < Duration::from_secs(45), "elapsed={elapsed:?}");
    assert!(matches!(result.exit_code, Some(0 | 1)), "{result:#?}");

    fs::remove_dir(&proof_path).unwrap();
    network.cluster.restart_replicas([3]);
    network.wait_for_epoch(1, 0..4);
    assert!(proof_path.is_file());
}

#[test]
fn name_the_proof_file_while_no_known_peer_is_reachable() {
    let cluster = TestCluster::init_cluster("--replicas 4");
    let arguments = "replica run --config replica-0/replica.toml";
    BackgroundCommand::start_program(cluster.directory.get_root(), arguments)
        .wait_for_message("copy a present voter's epochs.json");
}
