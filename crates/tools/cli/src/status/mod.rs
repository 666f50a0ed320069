//! `status` and `replica can-stop`: what the replicas report about themselves.

mod can_stop;
mod handover;
mod monitor;
mod report;
mod table;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
pub use can_stop::{CanStopArguments, run_can_stop};
use clap::Args;
use heronfield_console::Output;
use heronfield_console::parsers::parse_seconds;
use heronfield_setup::cluster::ClusterDirectory;
pub use monitor::ClusterMonitor;
pub use report::{ReplicaReport, ReplicaState, StatusReport};

/// The arguments of `status`.
#[derive(Debug, Args)]
pub struct StatusArguments {
    /// The directory of a test network
    #[arg(
        long,
        value_name = "DIR",
        required_unless_present = "config",
        conflicts_with = "config"
    )]
    cluster: Option<PathBuf>,
    /// A replica.toml or a bank.toml
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Wait until every voter is ready, and the observer of --config if it is one; fail after this time
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    wait_ready: Option<Duration>,
}

/// Prints the status of every replica. Only `--wait-ready` fails for a replica that is not ready.
pub fn run_status(arguments: &StatusArguments, output: &Output) -> Result<()> {
    let monitor = match (&arguments.cluster, &arguments.config) {
        (Some(root), _) => ClusterMonitor::open_cluster(&ClusterDirectory::open_existing(root)?)?,
        (None, Some(path)) => ClusterMonitor::open_config(path)?,
        (None, None) => unreachable!("clap requires --cluster or --config"),
    };
    let report = monitor.poll_until(
        arguments.wait_ready.unwrap_or_default(),
        StatusReport::is_settled,
    )?;
    let mut full_report = report.clone();
    full_report
        .observers
        .extend(monitor.fetch_observers(|index| Some(index) != monitor.find_own_index())?);
    full_report.observers.sort_by_key(|observer| observer.index);
    full_report.epoch_conflict = monitor.search_conflict();
    output.print_result(&full_report, &full_report)?;
    if let Some(timeout) = arguments.wait_ready {
        ensure!(
            report.is_all_ready(),
            "after {timeout:?}: {}",
            report.summarize_readiness()
        );
    }
    Ok(())
}
