//! SIGKILL under load loses no saved transfer, and commits resume.

use std::thread;
use std::time::Duration;

use heronfield_setup::cluster::Signal;

use crate::support::{Load, TestCluster};

/// Several checkpoints, and far more than can be in flight when a fault begins.
const STEP_TRANSFER_COUNT: u64 = 1000;

fn start_loaded_cluster(extra_options: &str) -> (TestCluster, Load) {
    let cluster = TestCluster::start_cluster(extra_options);
    let load = Load::start_load(&cluster);
    load.wait_for_transfers(STEP_TRANSFER_COUNT);
    (cluster, load)
}

#[test]
fn survive_kill_of_each_replica() {
    let (mut cluster, load) = start_loaded_cluster("");
    // In descending order, the leadership does not just follow the kills.
    for index in (0..7).rev() {
        cluster.kill_replicas([index]);
        load.wait_for_transfers(STEP_TRANSFER_COUNT);
        cluster.restart_replicas([index]);
    }
    load.verify_ledger();
    cluster.wait_for_new_checkpoint();
}

#[test]
fn survive_kill_of_leader_and_successor() {
    let (mut cluster, load) = start_loaded_cluster("--rtt-ms 4");
    // From the second round on, the quorum of five includes the two that were just restarted.
    for _ in 0..3 {
        let leader_index = cluster.wait_for_leader().index;
        let indexes = [leader_index, (leader_index + 1) % 7];
        cluster.kill_replicas(indexes);
        load.wait_for_transfers(STEP_TRANSFER_COUNT);
        cluster.restart_replicas(indexes);
    }
    load.verify_ledger();
    cluster.wait_for_new_checkpoint();
}

#[test]
fn survive_kill_of_all_replicas() {
    let (mut cluster, load) = start_loaded_cluster("");
    for _ in 0..3 {
        cluster.processes.kill_all_replicas();
        cluster.restart_replicas(0..7);
        load.wait_for_transfers(STEP_TRANSFER_COUNT);
    }
    load.verify_ledger();
    cluster.wait_for_new_checkpoint();
}

#[test]
fn resume_with_five_replicas_after_kill_of_all() {
    let (mut cluster, load) = start_loaded_cluster("");
    let leader_index = cluster.wait_for_leader().index;
    let indexes: [usize; 7] = std::array::from_fn(|offset| (leader_index + offset) % 7);
    cluster.processes.kill_all_replicas();
    cluster.restart_replicas(indexes[2..].to_vec());
    load.wait_for_transfers(STEP_TRANSFER_COUNT);
    load.verify_ledger();
    cluster.restart_replicas(indexes[..2].to_vec());
    cluster.wait_for_new_checkpoint();
}

#[test]
fn survive_repeated_kills_during_start_up() {
    let (mut cluster, load) = start_loaded_cluster("");
    for uptime_ms in [0, 10, 20, 40, 80, 160, 320] {
        thread::sleep(Duration::from_millis(uptime_ms));
        cluster.processes.check_for_failure().unwrap();
        cluster.processes.kill_all_replicas();
        cluster.start_replicas(0..7);
    }
    load.wait_for_transfers(STEP_TRANSFER_COUNT);
    load.verify_ledger();
    cluster.wait_for_new_checkpoint();
}

#[test]
fn replace_paused_leader_and_readmit_it() {
    let (mut cluster, load) = start_loaded_cluster("");
    let leader_index = cluster.wait_for_leader().index;
    cluster
        .processes
        .send_signal(leader_index, Signal::STOP)
        .unwrap();
    load.wait_for_transfers(STEP_TRANSFER_COUNT);
    cluster
        .processes
        .send_signal(leader_index, Signal::CONT)
        .unwrap();
    // The quorum now needs the replica that was paused.
    cluster.kill_replicas([(leader_index + 3) % 7, (leader_index + 4) % 7]);
    load.wait_for_transfers(STEP_TRANSFER_COUNT);
    load.verify_ledger();
}
