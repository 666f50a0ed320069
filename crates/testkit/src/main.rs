//! The `heronfield-testkit` binary.

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// Checks the promises of the Heronfield ledger under injected faults.
#[derive(Parser)]
#[command(name = "heronfield-testkit", version)]
struct Arguments {
    /// Print one JSON object as the last line of standard output.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {}

fn main() -> ExitCode {
    Arguments::parse();
    ExitCode::SUCCESS
}
