//! `archive status`: whether the running replica's archive and payment details are verified and have no gap.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use heronfield_console::Output;
use heronfield_console::parsers::parse_seconds;
use heronfield_console::progress::start_item_progress;
use heronfield_replica::ReplicaConfig;

use crate::status::{ClusterMonitor, ReplicaReport, StatusReport};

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
    let monitor = ClusterMonitor::open_replica(&config)?;
    let find_own = |report: &StatusReport| {
        let index = monitor.find_own_index().unwrap_or(config.index).into();
        let own = report
            .list_all_replicas()
            .find(|replica| replica.index == index);
        own.cloned().unwrap_or(ReplicaReport {
            index,
            ..ReplicaReport::default()
        })
    };
    let (progress, mut max_pending_count) = (
        start_item_progress("Verifying and refilling segments", 0),
        0,
    );
    let is_complete = |report: &StatusReport| {
        find_own(report)
            .get_holdings()
            .merge_statuses()
            .is_some_and(|status| {
                let pending_count = status.missing_count.saturating_add(status.unverified_count);
                max_pending_count = pending_count.max(max_pending_count);
                progress.set_length(max_pending_count);
                progress.set_position(max_pending_count - pending_count);
                status.is_complete()
            })
    };
    let report = monitor.poll_until(arguments.wait, is_complete)?;
    let own = find_own(&report);
    let index = own.index;
    progress.finish_and_clear();
    let status = own.get_holdings().merge_statuses().with_context(|| {
        format!(
            "replica {index} is not ready or has not listed its archive: {}",
            report.summarize_readiness()
        )
    })?;
    let counts = format!(
        "{} segments or their payment details are missing, and {} await verification.",
        status.missing_count, status.unverified_count
    );
    let text = match own.is_archive_discarded {
        true => format!("The replica keeps no archive. {counts}"),
        false => counts,
    };
    output.print_result(&status, text)?;
    ensure!(
        status.missing_count == 0,
        "the archive of replica {index} is incomplete (missing_segments={:?}); pass --wait, and `archive fetch STORE` supplies what no peer has; \
         if the peers have pruned those segments, copy one of their stores into yours, without its store-id-N, and run `archive export --prune-above`",
        status.missing_segments
    );
    ensure!(
        status.is_complete(),
        "replica {index} has not verified its whole archive since it started (unverified_count={}); pass --wait",
        status.unverified_count
    );
    Ok(())
}
