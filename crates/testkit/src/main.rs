//! The `heronfield-testkit` binary.

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use heronfield::GlobalOptions;
use heronfield_testkit::check::{CheckOptions, run_check};
use heronfield_testkit::simulation::command::SimulateOptions;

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
    /// Check a recorded client history and recorded signed messages against the promises
    #[command(after_help = "Example:\n  heronfield-testkit check \
        --accounts-file network/accounts.csv --history history.csv")]
    Check(CheckOptions),
    Simulate(SimulateOptions),
}

fn main() -> ExitCode {
    let CommandLine { options, command } = CommandLine::parse();
    options.run_main(|output| match command {
        Command::Check(options) => run_check(&options, output),
        Command::Simulate(options) => options.run_command(output),
    })
}
