//! The command tree and its dispatch.

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};
use heronfield_console::system::run_async;
use heronfield_console::{GlobalOptions, Output};

use crate::{
    archive, audit, backup, bank, cluster, demo, gateway, governance, replica, status, submit,
    token, view_reset,
};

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
    /// Show the state of every replica
    #[command(after_help = "Example:\n  heronfield status --cluster network --wait-ready 30")]
    Status(status::StatusArguments),
    /// Send open-loop load to a test network, measure latency and verify every balance
    #[command(
        after_help = "Example:\n  heronfield bench --cluster network --profile month-end --rate 70000 --duration 60"
    )]
    Bench(heronfield_bench::BenchArguments),
    /// Send one transfer and wait until it is saved
    #[command(
        after_help = "Example:\n  heronfield transfer --config network/bank-1/bank.toml --from 1 --to 2 --amount 12.50\n  \
        heronfield transfer --config network/bank-1/bank.toml --from 1 --to 2 --amount 12.50 --to-bank 2 \\\n    \
        --creditor-name 'Jean Dupont' --creditor-iban FR1420041010050500013M02606 --remittance 'Invoice 2291'"
    )]
    Transfer(Box<bank::SendArguments>),
    /// Send transfers that take effect together or not at all
    #[command(
        after_help = "Example:\n  heronfield transfer-group legs.csv --config network/bank-1/bank.toml"
    )]
    TransferGroup(bank::GroupArguments),
    /// Send a CSV or ISO 20022 file of transfers; safe to run again after any interruption
    #[command(
        after_help = "Example:\n  heronfield submit payments.csv --config network/bank-1/bank.toml"
    )]
    Submit(submit::SubmitArguments),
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
    /// Read, answer, return or recall a payment between two banks
    #[command(
        subcommand,
        after_help = "Example:\n  heronfield payment get 01a2b3c4-d5e6-7f80-9a1b-2c3d4e5f6071 --from-bank 1 --config network/bank-2/bank.toml"
    )]
    Payment(bank::PaymentCommand),
    /// List, cancel and prioritize the transfers that wait for funds or for a date
    #[command(
        subcommand,
        after_help = "Example:\n  heronfield queue list --config bank.toml"
    )]
    Queue(bank::QueueCommand),
    /// Reserve money, then post or void it
    #[command(
        subcommand,
        after_help = "Example:\n  heronfield hold create --from 1 --to 2 --amount 100 --expires-in 3600 --config bank.toml"
    )]
    Hold(bank::HoldCommand),
    /// Export the movements of an account as CSV or camt.053
    #[command(
        after_help = "Example:\n  heronfield statement 1 --from 2027-01-31T00:00:00Z --output january.csv --config bank.toml"
    )]
    Statement(bank::StatementArguments),
    /// Export a business day of all of a bank's accounts, with balances and totals
    #[command(
        after_help = "Example:\n  heronfield day-statement --date 2027-01-31 --output 2027-01-31.xml --config bank.toml"
    )]
    DayStatement(bank::DayStatementArguments),
    /// Print everything that touches a bank, as one JSON object per line
    #[command(after_help = "Example:\n  heronfield feed --cursor 0 --follow --config bank.toml")]
    Feed(bank::FeedArguments),
    /// Print or save the ISO 20022 messages that a bank has received
    #[command(
        after_help = "Example:\n  heronfield inbox --cursor 0 --types pacs.008,pacs.004 --output-directory inbox --config bank.toml"
    )]
    Inbox(bank::InboxArguments),
    /// Fetch or verify the proof of one record
    #[command(
        subcommand,
        after_help = "Example:\n  heronfield receipt verify receipt.json --genesis genesis.json"
    )]
    Receipt(bank::ReceiptCommand),
    /// Serve a bank's HTTP API
    #[command(
        after_help = "Example:\n  heronfield gateway --config network/bank-1/bank.toml --listen 127.0.0.1:8400"
    )]
    Gateway(gateway::GatewayArguments),
    /// Create and revoke the named tokens of a gateway
    #[command(
        subcommand,
        after_help = "Example:\n  heronfield token create reporting --roles read --tokens tokens.toml"
    )]
    Token(token::TokenCommand),
    /// Set up a member bank and rotate its keys
    #[command(
        subcommand,
        after_help = "Example:\n  heronfield bank add-key new/bank.key --config bank.toml"
    )]
    Bank(bank::BankCommand),
    /// Generate a member's private keys and public descriptor
    #[command(
        subcommand,
        after_help = "Example:\n  heronfield keys bank my-bank --bank-id 17"
    )]
    Keys(heronfield_setup::KeysCommand),
    /// Assemble or inspect the genesis file
    #[command(
        subcommand,
        after_help = "Example:\n  heronfield genesis show genesis.json"
    )]
    Genesis(heronfield_setup::GenesisCommand),
    /// Initialize, run and stop one replica
    #[command(
        subcommand,
        after_help = "Example:\n  heronfield replica run --config network/replica-0/replica.toml"
    )]
    Replica(replica::ReplicaCommand),
    /// Propose, approve and enact an action of the operators
    #[command(
        subcommand,
        after_help = "Example:\n  heronfield governance propose fund.json fund --account 1 --amount 5000 --currency EUR"
    )]
    Governance(governance::GovernanceCommand),
    /// Supervise, restrict and fund the members, as a delegate of the operators
    #[command(
        subcommand,
        after_help = "Example:\n  heronfield scheme positions EUR --config supervisor/bank.toml"
    )]
    Scheme(bank::SchemeCommand),
    /// Back up and restore a replica's state
    #[command(
        subcommand,
        after_help = "Example:\n  heronfield backup create /mnt/backup --config replica.toml"
    )]
    Backup(backup::BackupCommand),
    /// Resume commits after more than f voting records are lost; needs 2f+1 operators
    #[command(
        subcommand,
        after_help = "Example:\n  heronfield view-reset report --config replica.toml --output report-2.bin"
    )]
    ViewReset(view_reset::ViewResetCommand),
    /// Copy expired history to and from a directory or an S3 store
    #[command(
        subcommand,
        after_help = "Example:\n  heronfield archive export /mnt/archive --config replica.toml --prune-above 1TB"
    )]
    Archive(archive::ArchiveCommand),
    /// Recompute the certified state from a data directory or a backup, and sum each currency
    ///
    /// Without --accounts-file, missing archive segments are only listed. Missing or damaged payment details
    /// fail the audit.
    #[command(
        after_help = "Example:\n  heronfield audit /mnt/backup --genesis genesis.json --archive /mnt/archive"
    )]
    Audit(audit::AuditArguments),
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
            Self::Status(arguments) => status::run_status(&arguments, output),
            Self::Bench(arguments) => heronfield_bench::run_bench_command(arguments, output),
            Self::Transfer(arguments) => bank::run_transfer(&arguments, output),
            Self::TransferGroup(arguments) => bank::run_transfer_group(&arguments, output),
            Self::Submit(arguments) => submit::run_submit(arguments, output),
            Self::Lookup(arguments) => bank::run_lookup(&arguments, output),
            Self::Account(command) => command.run_command(output),
            Self::Payment(command) => command.run_command(output),
            Self::Queue(command) => command.run_command(output),
            Self::Hold(command) => command.run_command(output),
            Self::Statement(arguments) => run_async(bank::run_statement(&arguments, output)),
            Self::DayStatement(arguments) => run_async(bank::run_day_statement(&arguments, output)),
            Self::Feed(arguments) => run_async(bank::run_feed(&arguments, output)),
            Self::Inbox(arguments) => run_async(bank::run_inbox(&arguments, output)),
            Self::Receipt(command) => command.run_command(output),
            Self::Gateway(arguments) => gateway::run_gateway(arguments, output),
            Self::Token(command) => command.run_command(output),
            Self::Bank(command) => command.run_command(output),
            Self::Keys(command) => command.run_command(output),
            Self::Genesis(command) => command.run_command(output),
            Self::Replica(command) => command.run_command(output),
            Self::Governance(command) => command.run_command(output),
            Self::Scheme(command) => command.run_command(output),
            Self::Backup(command) => command.run_command(output),
            Self::ViewReset(command) => command.run_command(output),
            Self::Archive(command) => command.run_command(output),
            Self::Audit(arguments) => audit::run_audit(&arguments, output),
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
