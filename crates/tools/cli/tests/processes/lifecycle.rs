//! Starting and stopping replicas, and what they refuse at start.

use std::fs;
use std::net::{Ipv4Addr, TcpListener};

use heronfield::status::ReplicaState;
use heronfield_setup::cluster::Signal;
use rustix::process::{Pid, kill_process};
use serde_json::json;

use crate::support::{BackgroundCommand, Load, TestCluster, is_process_alive, wait_until};

const RUN_REPLICA_0: &str = "replica run --config replica-0/replica.toml";

fn read_process_id(cluster: &TestCluster, index: usize) -> i32 {
    let path = cluster
        .directory
        .get_replica_directory(index)
        .join("replica.pid");
    fs::read_to_string(path).unwrap().trim().parse().unwrap()
}

#[test]
fn start_in_any_order() {
    let mut cluster = TestCluster::init_cluster("");
    for index in [6, 2, 5, 3] {
        cluster.start_replicas([index]);
        cluster.wait_for_status("the replica answers", |report| {
            report.replicas[index].state != ReplicaState::Unreachable
        });
    }
    let status = cluster.run_command("status --cluster . --wait-ready 1");
    let report = status
        .expect_failure("0 of 7 replicas are ready")
        .parse_json();
    let states = [0, 2].map(|index| &report["replicas"][index]["state"]);
    assert_eq!(json!(states), json!(["unreachable", "not_ready"]));
    cluster
        .run_command("account get 1 --config bank-1/bank.toml --timeout 1")
        .expect_failure("not_ready");

    // The fifth replica completes a quorum that lacks the leaders of the first two views.
    let load = Load::start_load(&cluster);
    cluster.restart_replicas([4]);
    load.wait_for_transfers(1000);
    cluster.restart_replicas([1]);
    cluster.restart_replicas([0]);
    load.verify_ledger();
    cluster.wait_for_new_checkpoint();
}

#[test]
fn hand_over_on_sigterm() {
    let mut cluster = TestCluster::start_cluster("--rtt-ms 4");
    let load = Load::start_load(&cluster);
    for _ in 0..7 {
        load.wait_for_transfers(500);
        let leader = cluster.wait_for_leader();
        let can_stop = format!(
            "replica can-stop --config replica-{}/replica.toml --spare 1 --wait 30",
            leader.index
        );
        cluster.run_command(&can_stop).expect_success();
        cluster.stop_replica(leader.index);
        assert!(
            !cluster
                .directory
                .get_replica_directory(leader.index)
                .join("replica.pid")
                .exists()
        );
        load.wait_for_transfers(500);
        assert!(cluster.wait_for_leader().view > leader.view);
        cluster.restart_replicas([leader.index]);
    }
    // The peers would also replace a leader that just exits, so look for the leader's own suspect.
    let logs =
        (0..7).map(|index| fs::read_to_string(cluster.directory.get_log_path(index)).unwrap());
    assert!(String::from_iter(logs).contains("this replica is stopping"));
    load.verify_ledger();
}

#[test]
fn deny_stop_that_costs_quorum() {
    let mut cluster = TestCluster::start_cluster("");
    let can_stop = "replica can-stop --config replica-0/replica.toml";
    cluster.kill_replicas([6]);
    assert_eq!(
        cluster
            .run_command(&format!("{can_stop} --wait 30"))
            .expect_success()["can_stop"],
        true
    );
    cluster
        .run_command(&format!("{can_stop} --spare 1"))
        .expect_failure("must keep running");
    cluster.kill_replicas([5]);
    assert_eq!(
        cluster
            .run_command(can_stop)
            .expect_failure("replica 5")
            .parse_json()["can_stop"],
        false
    );
}

#[test]
fn refuse_second_process_on_data_directory() {
    let mut cluster = TestCluster::start_cluster("");
    cluster
        .run_command(RUN_REPLICA_0)
        .expect_failure("is in use by another process");
    assert_eq!(
        u32::try_from(read_process_id(&cluster, 0)).ok(),
        cluster.processes.get_process_id(0)
    );
    cluster.wait_for_new_checkpoint();
}

#[test]
fn refuse_data_directory_of_other_replica_or_cluster() {
    let cluster = TestCluster::init_cluster("");
    let own_data = cluster.directory.get_data_directory(0);
    cluster.init_other_cluster();
    for (foreign_data, expected_message) in [
        ("replica-1/data", "belongs to replica 1 of cluster"),
        ("other/replica-0/data", "belongs to replica 0 of cluster"),
    ] {
        fs::remove_dir_all(&own_data).unwrap();
        fs::rename(cluster.directory.get_root().join(foreign_data), &own_data).unwrap();
        // The second attempt shows that the first one did not adopt the directory.
        for _ in 0..2 {
            cluster
                .run_command(RUN_REPLICA_0)
                .expect_failure(expected_message);
        }
    }
}

#[test]
fn name_cause_of_failed_start() {
    let cluster = TestCluster::init_cluster("");
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, cluster.base_port)).unwrap();
    cluster
        .run_command(RUN_REPLICA_0)
        .expect_failure(&format!("127.0.0.1:{}", cluster.base_port));
    drop(listener);
    let get_key_path = |index| {
        cluster
            .directory
            .get_replica_directory(index)
            .join("consensus.key")
    };
    fs::copy(get_key_path(1), get_key_path(0)).unwrap();
    cluster
        .run_command(RUN_REPLICA_0)
        .expect_failure("consensus.key does not hold the key");
}

#[test]
fn run_cluster_until_interrupted() {
    let cluster = TestCluster::init_cluster("");
    let mut supervisor =
        BackgroundCommand::start_program(cluster.directory.get_root(), "cluster up .");
    supervisor.wait_for_message("All 7 replicas are ready");
    cluster
        .run_command("cluster up .")
        .expect_failure("is in use by another process");
    let process_ids = Vec::from_iter((0..7).map(|index| read_process_id(&cluster, index)));

    kill_process(Pid::from_raw(process_ids[3]).unwrap(), Signal::KILL).unwrap();
    supervisor.wait_for_message("replica 3 exited");
    cluster
        .run_command("transfer --config bank-1/bank.toml --from 1 --to 2 --amount 1")
        .expect_success();
    for source in [
        "--cluster .",
        "--config bank-2/bank.toml",
        "--config replica-3/replica.toml",
    ] {
        let report = cluster
            .run_command(&format!("status {source}"))
            .expect_success();
        assert_eq!(
            json!([2, 3].map(|index| &report["replicas"][index]["state"])),
            json!(["ready", "unreachable"])
        );
    }

    supervisor.send_signal(Signal::INT);
    assert_eq!(
        supervisor.wait_for_exit().expect_success()["stopped_count"],
        6
    );
    assert!(!process_ids.into_iter().any(is_process_alive));
}

#[test]
#[cfg(target_os = "linux")]
fn end_replicas_with_killed_supervisor() {
    let cluster = TestCluster::init_cluster("");
    let mut supervisor =
        BackgroundCommand::start_program(cluster.directory.get_root(), "cluster up .");
    supervisor.wait_for_message("All 7 replicas are ready");
    supervisor.send_signal(Signal::KILL);
    wait_until("no replica answers", || {
        cluster
            .fetch_report()
            .replicas
            .iter()
            .all(|replica| replica.state == ReplicaState::Unreachable)
    });
}
