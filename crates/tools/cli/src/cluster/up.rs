//! `cluster up`: runs every replica of a test network until interrupted.

use std::time::Duration;

use anyhow::{Result, ensure};
use heronfield_console::Output;
use heronfield_console::system::TerminationFlag;
use heronfield_replica::ReplicaConfig;
use heronfield_setup::cluster::{ClusterDirectory, ReplicaProcesses};
use serde_json::json;

use crate::status::ClusterMonitor;

const SUPERVISION_INTERVAL: Duration = Duration::from_millis(100);
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

/// Starts the replicas, reports each exit, and stops the rest on SIGINT, SIGTERM or SIGHUP.
///
/// It keeps running when replicas exit, even all of them, unless they all fail by themselves.
pub(super) fn run_cluster(directory: &ClusterDirectory, output: &Output) -> Result<()> {
    let termination = TerminationFlag::install_handlers()?;
    let monitor = ClusterMonitor::open_cluster(directory)?;
    let mut processes = ReplicaProcesses::with_current_program(directory.clone())?;
    processes.start_all_replicas()?;
    let replica_count = processes.get_replica_count();
    output.print_message(format!(
        "Started {replica_count} replicas; each logs to {}. Press Ctrl-C to stop them.",
        directory.get_root().join("replica-N/replica.log").display()
    ));
    print_status_page(directory, output)?;

    let mut exit_statuses = vec![None; replica_count];
    let mut was_ready = false;
    while !termination.is_set() {
        std::thread::sleep(SUPERVISION_INTERVAL);
        for (index, exit_status) in exit_statuses.iter_mut().enumerate() {
            if let (None, Some(status)) = (&exit_status, processes.get_exit_status(index)?) {
                output.print_message(processes.describe_exit(index, status));
                *exit_status = Some(status);
            }
        }
        let have_all_failed = exit_statuses
            .iter()
            .all(|status| status.and_then(|status| status.code()) > Some(0));
        ensure!(
            !have_all_failed,
            "all {replica_count} replicas have exited with an error"
        );
        if !was_ready && monitor.fetch_report()?.is_all_ready() {
            was_ready = true;
            output.print_message(format!("All {replica_count} replicas are ready."));
        }
    }
    processes.stop_all_replicas(STOP_TIMEOUT);
    let stopped_count = exit_statuses
        .iter()
        .filter(|status| status.is_none())
        .count();
    output.print_result(
        &json!({ "stopped_count": stopped_count }),
        format!("Stopped {stopped_count} replicas."),
    )
}

/// Prints the address of replica 0's status page, if it has one.
pub fn print_status_page(directory: &ClusterDirectory, output: &Output) -> Result<()> {
    if let Some(address) =
        ReplicaConfig::read_file(&directory.get_replica_config_path(0))?.monitoring_address
    {
        output.print_message(format!("Status page: http://{address}/"));
    }
    Ok(())
}
