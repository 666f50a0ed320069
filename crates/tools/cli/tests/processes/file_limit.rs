//! No number of connections takes the descriptors that a replica needs for its files and its peers.

use std::fs;
use std::net::TcpStream;
use std::process::Command;

use heronfield_replica::ReplicaConfig;

use crate::support::{BackgroundCommand, Load, PROGRAM, TestCluster, run_command, wait_until};

const BANK_COUNT: usize = 300;
/// The documented minimum.
const FILE_LIMIT: usize = 512 + BANK_COUNT;
const LIMITED_INDEX: usize = 3;

#[test]
fn keep_voting_with_more_connections_than_descriptors() {
    let mut cluster = TestCluster::build_cluster(|directory, base_port| {
        let options = format!(
            "--replicas 4 --banks {BANK_COUNT} --accounts {}",
            2 * BANK_COUNT
        );
        let init = format!("cluster init . --base-port {base_port} {options}");
        run_command(directory.get_root(), &init).expect_success();
    });
    let root = cluster.directory.get_root().to_owned();
    let config_path = cluster.directory.get_replica_config_path(LIMITED_INDEX);
    let script = format!(r#"ulimit -n {FILE_LIMIT} && exec "$0" replica run --config "$1""#);
    let mut command = Command::new("sh");
    command.args(["-c", &script, PROGRAM]).arg(&config_path);
    let mut replica = BackgroundCommand::start_command(&mut command);
    cluster.restart_replicas(0..LIMITED_INDEX);

    // Each load generator is one more client of every bank.
    let _clients = [(); 3].map(|()| {
        BackgroundCommand::start_program(&root, "bench --cluster . --rate 10 --duration 600")
    });
    replica.wait_for_message("open files");
    heronfield_console::system::raise_file_limit(2 * FILE_LIMIT as u64).unwrap();
    let address = ReplicaConfig::read_file(&config_path)
        .unwrap()
        .listen_address;
    let _idle = Vec::from_iter((0..FILE_LIMIT).map(|_| TcpStream::connect(&address).unwrap()));

    // Replica 0 dials the limited replica again, and the quorum needs both.
    cluster.kill_replicas(0..2);
    cluster.restart_replicas([0]);
    let checkpoint_path = cluster
        .directory
        .get_data_directory(LIMITED_INDEX)
        .join("state/checkpoint");
    for _ in 0..2 {
        let checkpoint = fs::read(&checkpoint_path).unwrap();
        wait_until("the limited replica stores a checkpoint", || {
            replica.expect_running();
            fs::read(&checkpoint_path).unwrap() != checkpoint
        });
    }
}

#[cfg(target_os = "linux")]
#[test]
fn keep_running_while_no_file_can_be_opened() {
    use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

    let mut cluster = TestCluster::init_cluster("");
    let root = cluster.directory.get_root().to_owned();
    let mut replica =
        BackgroundCommand::start_program(&root, "replica run --config replica-6/replica.toml");
    cluster.restart_replicas(0..6);
    let load = Load::start_load(&cluster);
    let checkpoint_path = cluster
        .directory
        .get_data_directory(6)
        .join("state/checkpoint");
    let wait_for_checkpoint = |replica: &mut BackgroundCommand| {
        let checkpoint = fs::read(&checkpoint_path).unwrap();
        wait_until("replica 6 stores a checkpoint", || {
            replica.expect_running();
            fs::read(&checkpoint_path).unwrap() != checkpoint
        });
    };
    wait_for_checkpoint(&mut replica);

    let process_id = Pid::from_raw(replica.get_process_id() as i32);
    let no_files = Rlimit {
        current: Some(0),
        ..getrlimit(Resource::Nofile)
    };
    let limit = prlimit(process_id, Resource::Nofile, no_files).unwrap();
    replica.wait_for_message("Too many open files");
    // That fills a segment, so the replica has to create a file.
    load.wait_for_transfers(5000);
    prlimit(process_id, Resource::Nofile, limit).unwrap();
    for _ in 0..2 {
        wait_for_checkpoint(&mut replica);
    }
    load.verify_ledger();
}
