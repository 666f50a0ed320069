//! The `heronfield-next` binary: the testkit's replica as an imaginary next release, to which `chaos` can upgrade.

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use heronfield_chaos::faulty_replica::{ReplicaCommand, run_faulty_replica};
use heronfield_console::{GlobalOptions, parse_command_line};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A test replica with the next version of the rules and of the wire format.
#[derive(Parser)]
#[command(name = "heronfield-next", version)]
struct CommandLine {
    #[command(flatten)]
    options: GlobalOptions,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// The replica that `chaos` starts
    #[command(subcommand)]
    Replica(ReplicaCommand),
}

fn main() -> ExitCode {
    let CommandLine { options, command } = parse_command_line();
    let Command::Replica(ReplicaCommand::Run { config }) = command;
    options.run_main(|_| run_faulty_replica(&config, true))
}
