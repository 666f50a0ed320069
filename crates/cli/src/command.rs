//! The command tree and its dispatch.

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};

use crate::{GlobalOptions, Output, bank, cluster, demo, replica, setup, status};

/// A Byzantine fault tolerant settlement ledger.
#[derive(Debug, Parser)]
#[command(
    name = "heronfield",
    version,
    after_help = "Example:\n  heronfield demo"
)]
pub struct CommandLine {
    /// The options that every command accepts.
    #[command(flatten)]
    pub options: GlobalOptions,
    /// The command to run.
    #[command(subcommand)]
    pub command: Command,
}

/// The top-level commands. Every command has an example in `after_help`.
#[derive(Debug, Subcommand)]
pub enum Command {
    /// Run seven replicas under load, kill and restart the leader, and verify every balance
    #[command(after_help = "Example:\n  heronfield demo")]
    Demo(demo::DemoArguments),
    /// Write and run a test network
    #[command(
        subcommand,
        after_help = "Example:\n  heronfield cluster init network && heronfield cluster up network"
    )]
    Cluster(cluster::ClusterCommand),
    /// Initialize, run and stop one replica
    #[command(
        subcommand,
        after_help = "Example:\n  heronfield replica run --config network/replica-0/replica.toml"
    )]
    Replica(replica::ReplicaCommand),
    /// Send open-loop load to a test network, measure latency and verify every balance
    #[command(
        after_help = "Example:\n  heronfield bench --cluster network --profile month-end --rate 70000 --duration 60"
    )]
    Bench(crate::bench::BenchArguments),
    /// Send a CSV or ISO 20022 file of transfers; safe to run again after any interruption
    #[command(
        after_help = "Example:\n  heronfield submit payments.csv --config net/bank-1/bank.toml"
    )]
    Submit(crate::submit::SubmitArguments),
    /// Serve a bank's HTTP API
    #[command(
        after_help = "Example:\n  heronfield gateway --config net/bank-1/bank.toml --listen 127.0.0.1:8400"
    )]
    Gateway(crate::gateway::GatewayArguments),
    /// Show the state of every replica
    #[command(after_help = "Example:\n  heronfield status --cluster network --wait-ready 30")]
    Status(status::StatusArguments),
    /// Send one transfer and wait until it is saved
    #[command(
        after_help = "Example:\n  heronfield transfer --config network/bank-1/bank.toml --from 1 --to 2 --amount 12.50"
    )]
    Transfer(bank::TransferArguments),
    /// Show the outcome of an earlier transfer
    #[command(
        after_help = "Example:\n  heronfield lookup 01a2b3c4-d5e6-7f80-9a1b-2c3d4e5f6071 --config network/bank-1/bank.toml"
    )]
    Lookup(bank::LookupArguments),
    /// Read and manage a bank's accounts
    #[command(
        subcommand,
        after_help = "Example:\n  heronfield account get 1 --config network/bank-1/bank.toml"
    )]
    Account(bank::AccountCommand),
    /// Generate a member's private keys and public descriptor
    #[command(
        subcommand,
        after_help = "Example:\n  heronfield keys bank my-bank --bank-id 17"
    )]
    Keys(setup::KeysCommand),
    /// Assemble or inspect the genesis file
    #[command(
        subcommand,
        after_help = "Example:\n  heronfield genesis show genesis.json"
    )]
    Genesis(setup::GenesisCommand),
    /// Set up a member bank
    #[command(subcommand, after_help = "Example:\n  heronfield bank init --help")]
    Bank(setup::BankCommand),
    /// Print a shell completion script
    #[command(after_help = "Example:\n  source <(heronfield completions bash)")]
    Completions {
        /// The shell that loads the script
        shell: clap_complete::Shell,
    },
}

impl Command {
    /// Runs the command and prints its result to `output`.
    pub fn run_command(self, output: &Output) -> Result<()> {
        match self {
            Self::Demo(arguments) => demo::run_demo(&arguments, output),
            Self::Cluster(command) => command.run_command(output),
            Self::Replica(command) => command.run_command(output),
            Self::Bench(arguments) => crate::bench::run_bench_command(arguments, output),
            Self::Submit(arguments) => crate::submit::run_submit(arguments, output),
            Self::Gateway(arguments) => crate::gateway::run_gateway(arguments, output),
            Self::Status(arguments) => status::run_status(&arguments, output),
            Self::Transfer(arguments) => bank::run_transfer(&arguments, output),
            Self::Lookup(arguments) => bank::run_lookup(&arguments, output),
            Self::Account(command) => command.run_command(output),
            Self::Keys(command) => command.run_command(output),
            Self::Genesis(command) => command.run_command(output),
            Self::Bank(setup::BankCommand::Init(arguments)) => {
                setup::run_bank_init(&arguments, output)
            }
            Self::Completions { shell } => print_completions(shell, output),
        }
    }
}

fn print_completions(shell: clap_complete::Shell, output: &Output) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(
        shell,
        &mut CommandLine::command(),
        "heronfield",
        &mut script,
    );
    let script = String::from_utf8(script)?;
    output.print_result(&serde_json::json!({ "script": script }), &script)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_has_example(command: &clap::Command) {
        let after_help = command
            .get_after_help()
            .map(ToString::to_string)
            .unwrap_or_default();
        assert!(
            after_help.contains("heronfield "),
            "command {} has no example",
            command.get_name()
        );
        command.get_subcommands().for_each(assert_has_example);
    }

    #[test]
    fn validate_command_tree() {
        assert_has_example(&CommandLine::command());
        CommandLine::command().debug_assert();
    }
}
