//! One run: start the replicas, apply load while a scenario injects faults, restore, check.

use std::fmt::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{fs, panic, thread};

use anyhow::Result;
use heronfield_bench::{BenchReport, LoadOptions, RunControl, run_bench};
use heronfield_checker::report::CommitSample;
use heronfield_checker::{CheckOptions, CheckReport, ViolationKind, check_records};
use heronfield_protocol::{Epoch, Genesis, RulesVersion};
use heronfield_setup::cluster::ClusterDirectory;
use serde::Serialize;

use super::cluster::{ChaosCluster, Observations, Recovery};
use super::flood::FloodWrite;
use super::operators::ProposalOutcome;

/// Everything about a run except its faults.
#[derive(Clone, Debug)]
pub struct ChaosSetup {
    /// A test network that has never run.
    pub directory: ClusterDirectory,
    /// The executable of the replicas.
    pub program: PathBuf,
    /// The load. Its seed also decides what a power loss or damage affects.
    pub load: LoadOptions,
    /// How long a replica may take to vote again once nothing prevents it.
    pub recovery_timeout: Duration,
    /// Whether the cluster must keep up with the load outside outages.
    pub requires_throughput: bool,
    /// Setting this ends the run with an error.
    pub is_interrupted: Arc<AtomicBool>,
}

impl ChaosSetup {
    /// Returns the file in which the load records its calls.
    pub(super) fn get_history_path(&self) -> PathBuf {
        self.load
            .history
            .clone()
            .unwrap_or_else(|| self.directory.get_root().join("history.csv"))
    }
}

/// The result of a run.
#[derive(Debug, Serialize)]
pub struct ChaosReport {
    /// What the load generator measured.
    #[serde(flatten)]
    pub bench: BenchReport,
    /// What the checks found, with the harness's own findings among the violations.
    #[serde(flatten)]
    pub check: CheckReport,
    /// The number of views that ended during the run.
    pub view_changes: u64,
    /// The restarts that ended with the replica ready.
    pub recoveries: Vec<Recovery>,
    /// The epoch at the end.
    pub epoch: Epoch,
    /// The rules of that epoch.
    pub rules_version: RulesVersion,
}

impl fmt::Display for ChaosReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}", self.bench)?;
        writeln!(formatter, "view changes {}", self.view_changes)?;
        if self.epoch > Epoch(0) {
            writeln!(
                formatter,
                "epoch        {}, with rules version {}",
                self.epoch, self.rules_version
            )?;
        }
        if let Some(slowest_ms) = self
            .recoveries
            .iter()
            .map(|recovery| recovery.ready_after_ms)
            .max()
        {
            writeln!(
                formatter,
                "recoveries   {}, the slowest in {slowest_ms} ms",
                self.recoveries.len()
            )?;
        }
        write!(formatter, "{}", self.check)
    }
}

/// Runs `scenario` under load, then ends every fault, requires every replica to vote again and
/// checks the records. The load ends when `scenario` returns, if it has not ended before.
pub fn run_scenario(
    setup: &ChaosSetup,
    scenario: impl FnOnce(&mut ChaosCluster, &LoadHandle) -> Result<()>,
) -> Result<ChaosReport> {
    let root = setup.directory.get_root();
    let mut load = setup.load.clone();
    let history_path = load.history.insert(setup.get_history_path()).clone();
    let mut cluster = ChaosCluster::new(setup)?;
    cluster.restore_replicas()?;
    cluster.observations.view_change_count = 0;
    cluster.observations.recoveries.clear();

    let (bench, start) = apply_load(&mut cluster, load, scenario)?;
    let message_directory = cluster.get_harness_paths(0).message_directory;
    let Observations {
        recoveries,
        outages,
        operation_counts,
        view_change_count,
        clock_advanced_at,
        proposals,
        flood_writes,
        mut violations,
        ..
    } = std::mem::take(&mut cluster.observations);
    let (epoch, rules_version) = (
        cluster.committee.get_epoch(),
        cluster.committee.get_rules_version(),
    );
    drop(cluster);

    append_rows(&history_path, &proposals, &flood_writes, start)?;
    write_commits(&root.join("commits.csv"), &operation_counts, start)?;
    let outages_path = root.join("outages.csv");
    write_outages(&outages_path, &outages, start)?;
    let genesis = Genesis::read_file(&setup.directory.get_genesis_path())?;
    // Half leaves room for a block time that lags. A clock that is ahead may expire anything.
    let retained_until_us = (genesis.parameters.min_retention_us / 2)
        .min(clock_advanced_at.map_or(u64::MAX, |time| (time - start).as_micros() as u64));
    let mut check = check_records(&CheckOptions {
        accounts_file: setup.directory.get_accounts_path(),
        history: history_path,
        messages: Some(message_directory),
        outages: Some(outages_path),
        require_throughput: setup.requires_throughput,
        retained_until_us,
    })?;
    if let Some(error) = &bench.verification_error {
        violations.add_violation(ViolationKind::LoadNotVerified, error);
    }
    check.history.violations.merge_violations(violations);
    Ok(ChaosReport {
        bench,
        check,
        view_changes: view_change_count,
        recoveries,
        epoch,
        rules_version,
    })
}

/// The running load generator. Dropping it ends the load.
pub struct LoadHandle {
    /// The file in which it records its calls.
    pub(super) history_path: PathBuf,
    control: RunControl,
    thread: Option<thread::JoinHandle<Result<BenchReport>>>,
}

impl LoadHandle {
    /// Returns time 0 of the load and of `history.csv`.
    pub fn get_start(&self) -> Instant {
        self.control.start
    }

    /// Returns whether the load has ended and its balances have been verified.
    pub fn is_finished(&self) -> bool {
        self.thread
            .as_ref()
            .is_none_or(thread::JoinHandle::is_finished)
    }

    /// Ends the load early, so that the ledger becomes idle.
    pub fn stop_load(&self) {
        self.control.stop_load();
    }
}

impl Drop for LoadHandle {
    fn drop(&mut self) {
        self.stop_load();
    }
}

fn join_load(thread: thread::JoinHandle<Result<BenchReport>>) -> Result<BenchReport> {
    thread
        .join()
        .unwrap_or_else(|payload| panic::resume_unwind(payload))
}

fn apply_load(
    cluster: &mut ChaosCluster,
    options: LoadOptions,
    scenario: impl FnOnce(&mut ChaosCluster, &LoadHandle) -> Result<()>,
) -> Result<(BenchReport, Instant)> {
    let root = cluster.get_directory().get_root().to_owned();
    let history_path = options.history.clone().expect("run_scenario sets it");
    let (sender, controls) = mpsc::channel();
    let thread = thread::spawn(move || {
        run_bench(&root, &options, move |control| drop(sender.send(control)))
    });
    let Ok(control) = controls.recv() else {
        return Err(join_load(thread).expect_err("a load that never started has failed"));
    };
    let mut load = LoadHandle {
        history_path,
        control,
        thread: Some(thread),
    };
    let outcome = scenario(cluster, &load).and_then(|()| cluster.restore_replicas());
    load.stop_load();
    match outcome {
        // The records still need checking, and the violation says more than the error.
        Err(error) if !cluster.observations.violations.is_empty() => tracing::error!("{error:#}"),
        outcome => outcome?,
    }
    cluster.wait_until(Duration::MAX, |_| load.is_finished())?;
    let report = join_load(load.thread.take().expect("the load is joined once"))?;
    Ok((report, load.get_start()))
}

/// Appends the writes that the load has not sent.
fn append_rows(
    history_path: &Path,
    proposals: &[(Range<Instant>, ProposalOutcome)],
    flood_writes: &[FloodWrite],
    start: Instant,
) -> Result<()> {
    let mut rows = String::new();
    for (
        times,
        ProposalOutcome {
            id,
            result,
            sequence,
        },
    ) in proposals
    {
        let [invoke_us, complete_us] =
            [times.start, times.end].map(|time| (time - start).as_micros());
        writeln!(
            rows,
            "{invoke_us},{complete_us},0,govern,{id},,,,{result},{sequence},"
        )?;
    }
    for FloodWrite {
        bank_id,
        id,
        account_id,
    } in flood_writes
    {
        writeln!(
            rows,
            "0,,{bank_id},transfer,{id},{account_id},{account_id},0.01,,,"
        )?;
    }
    let mut file = fs::File::options().append(true).open(history_path)?;
    Ok(std::io::Write::write_all(&mut file, rows.as_bytes())?)
}

fn write_commits(path: &Path, counts: &[(Instant, usize, u64)], start: Instant) -> Result<()> {
    let mut writer = csv::Writer::from_path(path)?;
    for &(time, replica_index, operation_count) in counts {
        writer.serialize(CommitSample {
            time_us: (time - start).as_micros() as u64,
            replica_index,
            operation_count,
        })?;
    }
    Ok(writer.flush()?)
}

fn write_outages(path: &Path, outages: &[Range<Instant>], start: Instant) -> Result<()> {
    let mut text = "start_us,end_us\n".to_owned();
    for outage in outages.iter().filter(|outage| outage.end > start) {
        let [start_us, end_us] = [outage.start, outage.end].map(|time| (time - start).as_micros());
        writeln!(text, "{start_us},{end_us}")?;
    }
    Ok(fs::write(path, text)?)
}
