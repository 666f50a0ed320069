//! `archive status`: whether the running replica's archive is verified and has no gap.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use heronfield_console::Output;
use heronfield_console::parsers::parse_seconds;
use heronfield_console::progress::start_item_progress;
use heronfield_protocol::status::ArchiveStatus;
use heronfield_replica::{ArchivePolicy, ReplicaConfig};

use crate::status::{ClusterMonitor, StatusReport};

/// The arguments of `archive status`.
#[derive(Debug, Args)]
pub struct StatusArguments {
    /// The replica's replica.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Wait up to this long for the replica to verify and refill its archive
    #[arg(long, value_name = "SECONDS", default_value = "0", value_parser = parse_seconds)]
    wait: Duration,
}

pub fn run_status(arguments: &StatusArguments, output: &Output) -> Result<()> {
    let config = ReplicaConfig::read_file(&arguments.config)?;
    if config.archive == ArchivePolicy::Discard {
        return output.print_result(&ArchiveStatus::default(), "The replica keeps no archive.");
    }
    let index = usize::from(config.index);
    let (progress, mut max_pending_count) = (
        start_item_progress("Verifying and refilling segments", 0),
        0,
    );
    let is_complete = |report: &StatusReport| {
        report.replicas[index]
            .get_current_archive()
            .is_some_and(|status| {
                let pending_count = status.missing_count + status.unverified_count;
                max_pending_count = pending_count.max(max_pending_count);
                progress.set_length(max_pending_count);
                progress.set_position(max_pending_count - pending_count);
                status.is_complete()
            })
    };
    let report = ClusterMonitor::open_replica(&config)?.poll_until(arguments.wait, is_complete)?;
    progress.finish_and_clear();
    let status = report.replicas[index]
        .get_current_archive()
        .with_context(|| {
            format!(
                "replica {index} is not ready or has not listed its archive: {}",
                report.summarize_readiness()
            )
        })?;
    let text = format!(
        "{} segments are missing, and {} await verification.",
        status.missing_count, status.unverified_count
    );
    output.print_result(status, text)?;
    ensure!(
        status.missing_count == 0,
        "the archive of replica {index} is incomplete (missing_segments={:?}); `archive fetch STORE` supplies what no peer has",
        status.missing_segments
    );
    ensure!(
        status.is_complete(),
        "replica {index} has not verified its whole archive since it started (unverified_count={}); pass --wait",
        status.unverified_count
    );
    Ok(())
}
