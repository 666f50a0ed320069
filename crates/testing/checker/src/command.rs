//! `heronfield-testkit check`.

use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use heronfield_console::Output;
use heronfield_console::progress::start_spinner;
use serde::Serialize;

use super::{HistoryReport, LivenessOptions, MessageLog, SignatureReport, files};

/// The records to check.
#[derive(Debug, Args)]
pub struct CheckOptions {
    /// The balances before the first call (accounts.csv)
    #[arg(long, value_name = "FILE")]
    pub accounts_file: PathBuf,
    /// Every call as its client saw it (history.csv)
    #[arg(long, value_name = "FILE")]
    pub history: PathBuf,
    /// The signed messages that `chaos` recorded
    #[arg(long, value_name = "DIR")]
    pub messages: Option<PathBuf>,
    /// The times in which more than f replicas were faulty, as `chaos` recorded them (outages.csv)
    #[arg(long, value_name = "FILE")]
    pub outages: Option<PathBuf>,
    /// Require 90% of the offered rate outside the outages
    #[arg(long)]
    pub require_throughput: bool,
    /// The time of the history before which no record can have expired, so that too_old is wrong
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 0)]
    pub retained_until_us: u64,
}

/// The result of all checks.
#[derive(Debug, Serialize)]
pub struct CheckReport {
    /// The findings in the client history. Its violations include those in the signed messages.
    #[serde(flatten)]
    pub history: HistoryReport,
    /// The findings in the signed messages.
    #[serde(flatten)]
    pub signatures: SignatureReport,
}

impl CheckReport {
    /// Fails if any promise was broken.
    pub fn require_no_violation(&self) -> Result<()> {
        let violations = &self.history.violations;
        ensure!(violations.is_empty(), "{violations}");
        Ok(())
    }
}

impl fmt::Display for CheckReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let history = &self.history;
        writeln!(
            formatter,
            "checked {} calls ({} transfers saved, {} unresolved) and {} signed messages",
            history.calls_checked,
            history.saved_transfer_count,
            history.unresolved_transfer_count,
            self.signatures.signed_messages_checked
        )?;
        write!(
            formatter,
            "longest stall outside an outage: {} ms, of one bank: {} ms",
            history.longest_stall_us / 1000,
            history.longest_bank_stall_us / 1000
        )?;
        if history.violations.is_empty() {
            write!(formatter, "\nno violation")?;
        }
        Ok(())
    }
}

/// Checks the records that `options` names.
pub fn check_records(options: &CheckOptions) -> Result<CheckReport> {
    let _spinner = start_spinner("checking the records");
    let mut liveness = LivenessOptions::default();
    if let Some(path) = &options.outages {
        liveness.outages_us = files::read_outages(path)?;
    }
    let check_history = || -> Result<_> {
        let mut checker = files::read_history(&options.accounts_file, &options.history)?;
        checker.requires_throughput = options.require_throughput;
        checker.retained_until_us = options.retained_until_us;
        Ok(checker.check_calls(&liveness))
    };
    let check_messages = || match &options.messages {
        Some(directory) => MessageLog::new(directory)
            .check_signatures()
            .with_context(|| format!("cannot check the messages in {}", directory.display())),
        None => Ok(SignatureReport::default()),
    };
    let (history, signatures) = rayon::join(check_history, check_messages);
    let (mut history, mut signatures) = (history?, signatures?);
    history
        .violations
        .merge_violations(std::mem::take(&mut signatures.violations));
    Ok(CheckReport {
        history,
        signatures,
    })
}

/// Prints the result of [`check_records`], and fails if a promise was broken.
pub fn run_check(options: &CheckOptions, output: &Output) -> Result<()> {
    let report = check_records(options)?;
    output.print_result(&report, &report)?;
    report.require_no_violation()
}
