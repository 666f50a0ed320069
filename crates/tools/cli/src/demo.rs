//! `demo`: one payment and its return, then the main job with a leader failure, on seven processes in a temporary directory.

mod payment;

use std::fmt::{self, Display};
use std::num::NonZeroU64;
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use heronfield_bench::{BenchReport, LoadOptions, RunControl, run_bench};
use heronfield_console::Output;
use heronfield_console::parsers::parse_seconds;
use heronfield_console::system::TerminationFlag;
use heronfield_protocol::OperationId;
use heronfield_setup::cluster::{
    ClusterDirectory, InitOptions, PortReservation, ReplicaProcesses, init_cluster,
};
use serde::Serialize;

use crate::cluster::print_status_page;
use crate::status::{ClusterMonitor, StatusReport};

/// Their 140 connections fit under a limit of 1,024 open files.
const BANK_COUNT: u32 = 20;
const ACCOUNT_COUNT: u64 = 10_000;
const READY_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The arguments of `demo`.
#[derive(Debug, Args)]
pub struct DemoArguments {
    /// Transfers per second
    #[arg(long, value_name = "N", default_value = "2000")]
    rate: NonZeroU64,
    /// How long the load runs before the kill, before the restart and after it
    #[arg(long, value_name = "SECONDS", default_value = "3", value_parser = parse_seconds)]
    step_duration: Duration,
}

#[derive(Serialize)]
struct DemoReport {
    returned_payment_id: OperationId,
    killed_index: usize,
    new_leader_index: usize,
    ready_after_ms: u128,
    #[serde(flatten)]
    load: BenchReport,
}

/// The fields drop in this order, so the processes exit before their directory is removed.
struct Demo<'a> {
    processes: ReplicaProcesses,
    monitor: ClusterMonitor,
    directory: ClusterDirectory,
    termination: TerminationFlag,
    output: &'a Output,
    _ports: PortReservation,
    _temporary_directory: tempfile::TempDir,
}

/// Runs the demo, which fails unless every balance is verified.
pub fn run_demo(arguments: &DemoArguments, output: &Output) -> Result<()> {
    let mut demo = Demo::start_cluster(output)?;
    let payment = pollster::block_on(payment::show_payment(&demo.directory, output))?;
    let (load, control) = demo.start_load(arguments.rate)?;
    demo.wait_under_load(arguments.step_duration)?;

    let killed_index = demo.find_leader()?;
    demo.processes.kill_replica(killed_index)?;
    output.print_message(format!(
        "Killed the leader, replica {killed_index}, with SIGKILL."
    ));
    let new_leader_index = demo.find_leader()?;
    output.print_message(format!("Replica {new_leader_index} leads now."));
    demo.wait_under_load(arguments.step_duration)?;

    let restarted_at = Instant::now();
    demo.processes.start_replica(killed_index)?;
    demo.wait_for_status(StatusReport::is_all_ready)?;
    let ready_after_ms = restarted_at.elapsed().as_millis();
    output.print_message(format!(
        "Restarted replica {killed_index}: it verified its state, caught up and was ready after {ready_after_ms} ms."
    ));
    demo.wait_under_load(arguments.step_duration)?;

    control.stop_load();
    let report = DemoReport {
        returned_payment_id: payment.id,
        killed_index,
        new_leader_index,
        ready_after_ms,
        load: demo.join_load(load)?,
    };
    output.print_result(&report, &report)?;
    match report.load.verification_error {
        Some(error) => bail!("verification failed: {error}"),
        None => Ok(()),
    }
}

impl<'a> Demo<'a> {
    fn start_cluster(output: &'a Output) -> Result<Self> {
        let termination = TerminationFlag::install_handlers()?;
        let temporary_directory =
            heronfield_files::create_temporary_directory(&std::env::temp_dir(), "heronfield-demo-")
                .context("cannot create a temporary directory")?;
        let ports = PortReservation::reserve_ports()?;
        let mut options = InitOptions::parse_options([])?;
        options.bank_count = Some(BANK_COUNT);
        options.account_count = ACCOUNT_COUNT;
        options.topology.base_port = ports.get_base_port();
        let directory = init_cluster(temporary_directory.path(), &options)?;
        let mut demo = Self {
            processes: ReplicaProcesses::with_current_program(directory.clone())?,
            monitor: ClusterMonitor::open_cluster(&directory)?,
            directory,
            termination,
            output,
            _ports: ports,
            _temporary_directory: temporary_directory,
        };
        demo.processes.start_all_replicas()?;
        demo.wait_for_status(StatusReport::is_all_ready)?;
        output.print_message(format!(
            "Started {} replica processes with {BANK_COUNT} banks and {ACCOUNT_COUNT} accounts.",
            options.replica_count
        ));
        print_status_page(&demo.directory, output)?;
        Ok(demo)
    }

    /// Starts load that runs until it is stopped through the returned control.
    fn start_load(
        &self,
        rate: NonZeroU64,
    ) -> Result<(JoinHandle<Result<BenchReport>>, RunControl)> {
        let options = LoadOptions {
            rate,
            duration: Some(Duration::from_secs(86_400)),
            ..LoadOptions::default()
        };
        let root = self.directory.get_root().to_owned();
        let (sender, controls) = mpsc::channel();
        let load =
            thread::spawn(move || run_bench(&root, &options, |control| drop(sender.send(control))));
        let Ok(control) = controls.recv() else {
            self.join_load(load)?;
            bail!("the load ended before it started");
        };
        self.output
            .print_message(format!("Sending {rate} signed transfers per second."));
        Ok((load, control))
    }

    fn join_load(&self, load: JoinHandle<Result<BenchReport>>) -> Result<BenchReport> {
        while !load.is_finished() {
            self.sleep_briefly()?;
        }
        load.join()
            .map_err(|_| anyhow!("the load generator panicked"))?
    }

    fn find_leader(&mut self) -> Result<usize> {
        let report = self.wait_for_status(|report| report.find_leader().is_some())?;
        Ok(report.find_leader().context("no replica leads")?.index)
    }

    fn wait_for_status(&mut self, is_done: impl Fn(&StatusReport) -> bool) -> Result<StatusReport> {
        let deadline = Instant::now() + READY_TIMEOUT;
        loop {
            let report = self.monitor.fetch_report()?;
            if is_done(&report) {
                return Ok(report);
            }
            self.processes.check_for_failure()?;
            ensure!(
                Instant::now() < deadline,
                "after {READY_TIMEOUT:?}: {}",
                report.summarize_readiness()
            );
            self.sleep_briefly()?;
        }
    }

    fn wait_under_load(&self, duration: Duration) -> Result<()> {
        let deadline = Instant::now() + duration;
        while Instant::now() < deadline {
            self.sleep_briefly()?;
        }
        Ok(())
    }

    fn sleep_briefly(&self) -> Result<()> {
        thread::sleep(POLL_INTERVAL);
        ensure!(!self.termination.is_set(), "interrupted by a signal");
        Ok(())
    }
}

impl Display for DemoReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "\n{}", self.load)
    }
}
