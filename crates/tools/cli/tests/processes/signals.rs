//! The signals that terminals, log rotation and operators send.

use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use crate::gateway_bodies::RawGateway;
use crate::support::{BackgroundCommand, PROGRAM, TestCluster};

#[test]
fn keep_services_running_after_reload_signals() {
    let mut cluster = TestCluster::start_cluster("");
    let gateway = RawGateway::start_gateway(&cluster);
    let mut exporter = BackgroundCommand::start_program(
        cluster.directory.get_root(),
        "archive export store --config replica-0/replica.toml --follow 1",
    );
    exporter.wait_for_message("copied_count");
    for signal in [Signal::HUP, Signal::USR1, Signal::USR2] {
        (0..7).for_each(|index| cluster.processes.send_signal(index, signal).unwrap());
        gateway.command.send_signal(signal);
        exporter.send_signal(signal);
    }
    cluster.wait_for_new_checkpoint();
    assert_eq!(gateway.post_chunked_transfers(1, 0), [200]);
    exporter.expect_running();
}

#[test]
fn keep_replica_running_after_its_log_is_closed() {
    let mut cluster = TestCluster::init_cluster("");
    cluster.restart_replicas(1..7);
    let mut replica = Command::new(PROGRAM)
        .args(["replica", "run", "--config"])
        .arg(cluster.directory.get_replica_config_path(0))
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    drop(replica.stderr.take());
    let status = cluster.run_command("status --cluster . --wait-ready 30");
    kill_process(Pid::from_child(&replica), Signal::TERM).unwrap();
    assert_eq!(replica.wait().unwrap().code(), Some(0));
    status.expect_success();
}

/// Starts `cluster up` with SIGHUP ignored, as under `nohup`, or with its default action.
fn start_supervisor(cluster: &TestCluster, disposition: &str) -> BackgroundCommand {
    let mut command = Command::new("env");
    command.args([
        &format!("--{disposition}-signal=HUP"),
        PROGRAM,
        "--json",
        "cluster",
        "up",
    ]);
    let mut supervisor =
        BackgroundCommand::start_command(command.arg(cluster.directory.get_root()));
    supervisor.wait_for_message("All 7 replicas are ready");
    supervisor
}

#[test]
#[cfg(target_os = "linux")]
fn stop_test_network_cleanly_on_hangup_unless_it_is_ignored() {
    let mut cluster = TestCluster::init_cluster("");
    let supervisor = start_supervisor(&cluster, "default");
    supervisor.send_signal(Signal::HUP);
    supervisor.send_signal(Signal::HUP);
    assert_eq!(
        supervisor.wait_for_exit().expect_success()["stopped_count"],
        7
    );
    assert!(
        !cluster
            .directory
            .get_root()
            .join("replica-0/replica.pid")
            .exists()
    );

    let mut supervisor = start_supervisor(&cluster, "ignore");
    supervisor.send_signal(Signal::HUP);
    cluster.wait_for_new_checkpoint();
    supervisor.expect_running();
}
