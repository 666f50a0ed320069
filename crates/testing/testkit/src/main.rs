//! The `heronfield-testkit` binary. Never linked into `heronfield`.

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use heronfield_chaos::faulty_replica::{ReplicaCommand, run_faulty_replica};
use heronfield_chaos::flood::{FloodOptions, run_flood};
use heronfield_chaos::payment_command::{PaymentsOptions, run_payments};
use heronfield_chaos::queue_command::{QueueOptions, run_queue};
use heronfield_chaos::{ChaosOptions, run_chaos};
use heronfield_checker::report::{ReportOptions, run_report};
use heronfield_checker::{CheckOptions, run_check};
use heronfield_console::{GlobalOptions, parse_command_line};
use heronfield_simulator::command::SimulateOptions;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Checks the promises of the Heronfield ledger under injected faults.
#[derive(Parser)]
#[command(name = "heronfield-testkit", version)]
struct CommandLine {
    #[command(flatten)]
    options: GlobalOptions,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run real replica processes under load and faults, then check the promises
    #[command(after_help = "Example:\n  heronfield-testkit chaos \
        --banks 50 --accounts 10000 --rate 5000 --duration 60 --seed 7")]
    Chaos(Box<ChaosOptions>),
    /// Check a recorded client history and recorded signed messages against the promises
    #[command(after_help = "Example:\n  heronfield-testkit check \
        --accounts-file network/accounts.csv --history history.csv")]
    Check(CheckOptions),
    /// Measure latency, stalls and each bank's share during periods of a recorded run
    #[command(after_help = "Example:\n  heronfield-testkit report \
        --history run/history.csv --period 2-5 --period 7-11")]
    Report(ReportOptions),
    /// Flood the replicas of a running test network as a bank, a peer or an unauthenticated host
    #[command(
        after_help = "Example:\n  heronfield-testkit flood lookups --cluster network --sources 48,49,50"
    )]
    Flood(FloodOptions),
    /// Send, decrypt, answer and return customer payments on a running test network, and check each one's life
    #[command(
        after_help = "Example:\n  heronfield-testkit payments --cluster network --rate 70000 --duration 60 --answer"
    )]
    Payments(PaymentsOptions),
    /// Queue the transfers of a file on a running test network, and report what has settled
    #[command(
        after_help = "Example:\n  heronfield-testkit queue --cluster network --transfers transfers.csv"
    )]
    Queue(QueueOptions),
    Simulate(SimulateOptions),
    /// The replica that `chaos` starts
    #[command(subcommand, hide = true)]
    Replica(ReplicaCommand),
}

fn main() -> ExitCode {
    let CommandLine { options, command } = parse_command_line();
    options.run_main(|output| match command {
        Command::Chaos(options) => run_chaos(&options, output),
        Command::Replica(ReplicaCommand::Run { config }) => run_faulty_replica(&config, false),
        Command::Check(options) => run_check(&options, output),
        Command::Report(options) => run_report(&options, output),
        Command::Flood(options) => run_flood(&options, output),
        Command::Payments(options) => run_payments(&options, output),
        Command::Queue(options) => run_queue(&options, output),
        Command::Simulate(options) => options.run_command(output),
    })
}
