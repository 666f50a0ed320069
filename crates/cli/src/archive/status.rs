//! `archive status`: whether the running replica's archive has a gap.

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
    /// Wait up to this long for the replica to refill its archive
    #[arg(long, value_name = "SECONDS", default_value = "0", value_parser = parse_seconds)]
    wait: Duration,
}

pub fn run_status(arguments: &StatusArguments, output: &Output) -> Result<()> {
    let config = ReplicaConfig::read_file(&arguments.config)?;
    if config.archive == ArchivePolicy::Discard {
        return output.print_result(&ArchiveStatus::default(), "The replica keeps no archive.");
    }
    let index = usize::from(config.index);
    let (progress, mut max_missing_count) = (start_item_progress("Refilling segments", 0), 0);
    let is_complete = |report: &StatusReport| {
        report.replicas[index]
            .get_current_archive()
            .is_some_and(|status| {
                max_missing_count = status.missing_count.max(max_missing_count);
                progress.set_length(max_missing_count);
                progress.set_position(max_missing_count - status.missing_count);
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
        status.is_complete(),
        "the archive of replica {index} is incomplete (missing_segments={:?}); `archive fetch STORE` supplies what no peer has",
        status.missing_segments
    );
    Ok(())
}
