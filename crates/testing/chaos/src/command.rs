//! The options of `chaos`, and the execution of a schedule.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use heronfield_bench::LoadOptions;
use heronfield_console::Output;
use heronfield_setup::accounts_file::read_accounts;
use heronfield_setup::cluster::{ClusterDirectory, InitOptions, PortReservation, init_cluster};
use signal_hook::consts::{SIGINT, SIGTERM};

use super::random_schedule::draw_schedule;
use super::run::{ChaosReport, ChaosSetup, LoadHandle, run_scenario};
use super::schedule::{Fault, read_schedule};
use super::{Action, Change, ChaosCluster};
use crate::redating::RedatingLoad;
use crate::settlement::{MAX_BANK_COUNT, SettlementLoad};

/// The length of a random schedule for a trace of unknown length. It ends with the load.
const TRACE_SCHEDULE_DURATION: Duration = Duration::from_secs(3600);

/// The options of a run.
#[derive(Debug, Args)]
#[command(mut_arg("base_port", |argument| argument
    .default_value("0")
    .value_parser(clap::value_parser!(u16))
    .help("Replica N listens on PORT + N; 0 reserves free ports")))]
pub struct ChaosOptions {
    /// Keep the test network and the records here [default: a temporary directory]
    #[arg(long, value_name = "DIR")]
    directory: Option<PathBuf>,
    /// The schedule of faults [default: a random one from --seed]
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// Also send payments, queued transfers, the scheme's controls and every other operation, and replay them on the model
    #[arg(long, requires = "faults")]
    settlement: bool,
    /// Run the `heronfield` binary beside this one, which cannot be Byzantine, be cut off or lose power
    #[arg(long)]
    shipped_binary: bool,
    /// How long a replica may take to vote again once its faults have ended
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    recovery_timeout: u64,
    #[command(flatten, next_help_heading = "Test network")]
    network: InitOptions,
    #[command(flatten, next_help_heading = "Load")]
    load: LoadOptions,
}

/// Runs `chaos`, and fails if a promise was broken.
pub fn run_chaos(options: &ChaosOptions, output: &Output) -> Result<()> {
    let report = match &options.directory {
        Some(directory) => run_in_directory(options, directory)?,
        None => {
            let directory = tempfile::Builder::new()
                .prefix("heronfield-chaos-")
                .tempdir()?;
            run_in_directory(options, directory.path())?
        }
    };
    output.print_result(&report, &report)?;
    report.check.require_no_violation()
}

fn run_in_directory(options: &ChaosOptions, root: &Path) -> Result<ChaosReport> {
    let is_interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, is_interrupted.clone())?;
        signal_hook::flag::register(signal, is_interrupted.clone())?;
    }
    let (replica_count, is_shipped_binary) =
        (options.network.replica_count, options.shipped_binary);
    let read_faults = |path: &Path| read_schedule(path, replica_count, is_shipped_binary);
    let given_faults = options.faults.as_deref().map(read_faults).transpose()?;
    ensure!(
        !options.settlement
            || options
                .network
                .bank_count
                .is_some_and(|count| count <= MAX_BANK_COUNT),
        "--settlement needs --banks {MAX_BANK_COUNT} or fewer"
    );
    for fault in given_faults.iter().flatten() {
        let is_modelled = !matches!(
            fault.action,
            Action::SetClockOffset(_) | Action::ResetView | Action::Change(_)
        );
        ensure!(
            is_modelled || !options.settlement,
            "--settlement cannot check a run with the action {:?}",
            fault.action
        );
        if let Action::Change(Change::Upgrade(path)) = &fault.action {
            ensure!(
                path.is_file(),
                "upgrade needs an executable, and {} is no file",
                path.display()
            );
        }
    }
    let setup = ChaosSetup {
        directory: ClusterDirectory::new(root),
        program: find_program(is_shipped_binary)?,
        load: options.load.clone(),
        recovery_timeout: Duration::from_secs(options.recovery_timeout),
        // A given schedule may be meant to overload the cluster.
        requires_throughput: given_faults.is_none(),
        is_interrupted,
    };
    let ports = PortReservation::reserve_ports()?;
    let mut network = options.network.clone();
    if network.topology.base_port == 0 {
        network.topology.base_port = ports.get_base_port();
    }
    init_cluster(root, &network)?;
    if let Some(faults) = given_faults {
        return run_scenario(&setup, |cluster, load| {
            if !options.settlement {
                return run_schedule(cluster, load, &faults, false);
            }
            let settlement_load = SettlementLoad::start_load(cluster, setup.load.seed)?;
            run_schedule(cluster, load, &faults, false)?;
            cluster.restore_replicas()?;
            let report = settlement_load.verify_load(cluster, load)?;
            tracing::info!("{report:?}");
            Ok(())
        });
    }
    let duration = options
        .load
        .get_duration()
        .unwrap_or(TRACE_SCHEDULE_DURATION);
    let path = root.join("faults.csv");
    fs::write(
        &path,
        draw_schedule(
            options.load.seed,
            duration,
            replica_count,
            is_shipped_binary,
            network.topology.one_way_delay_us.is_some() || network.topology.rtt_file.is_some(),
        ),
    )?;
    let faults = read_faults(&path)?;
    let account = read_accounts(&setup.directory.get_accounts_path(), Default::default())?[0];
    run_scenario(&setup, |cluster, load| {
        let accounts = (account, account.account_id);
        let redating_load =
            RedatingLoad::start_load(&setup.directory, load, accounts, setup.load.seed)?;
        run_schedule(cluster, load, &faults, true)?;
        redating_load.finish_load(cluster, load, &setup.get_history_path())
    })
}

pub(super) fn find_program(is_shipped_binary: bool) -> Result<PathBuf> {
    let mut path = std::env::current_exe().context("cannot locate this executable")?;
    if is_shipped_binary {
        // Cargo runs a test from a subdirectory of the one with the binaries.
        if path.parent().is_some_and(|parent| parent.ends_with("deps")) {
            path.pop();
        }
        path.set_file_name("heronfield");
        ensure!(
            path.is_file(),
            "{} is missing: build the package heronfield with the same profile",
            path.display()
        );
    }
    Ok(path)
}

/// Applies `faults` on time and returns when both they and the load have ended. With
/// `ends_with_load`, the faults that are still to come then are skipped.
fn run_schedule(
    cluster: &mut ChaosCluster,
    load: &LoadHandle,
    faults: &[Fault],
    ends_with_load: bool,
) -> Result<()> {
    let mut origin = load.get_start();
    for fault in faults {
        let delay = (origin + fault.offset).saturating_duration_since(Instant::now());
        if cluster.wait_until(delay, |_| ends_with_load && load.is_finished())? {
            break;
        }
        cluster.apply_action(&fault.action, fault.target)?;
        if fault.action == Action::WaitReady {
            origin = Instant::now() - fault.offset;
        }
    }
    cluster
        .wait_until(Duration::MAX, |_| load.is_finished())
        .map(drop)
}
