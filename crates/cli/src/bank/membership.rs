//! `bank`: a bank's configuration and keys, and the directory of members.

use std::time::Duration;

use anyhow::{Result, bail};
use clap::Subcommand;
use heronfield_protocol::time::convert_to_microseconds;
use heronfield_protocol::{BankName, Command, Currency, Detail, Operation, PublicKey};
use serde_json::json;

use super::ConnectionOptions;
use super::write::WriteOptions;
use crate::parsers::{parse_public_key, parse_seconds};
use crate::{Output, setup};

/// The subcommands of `bank`.
#[derive(Debug, Subcommand)]
pub enum BankCommand {
    /// Write a bank's configuration for an agreed genesis file
    #[command(
        after_help = "Example:\n  heronfield bank init my-bank --genesis genesis.json --fingerprint 5f1c... \\\n    \
        --addresses a.example:7400,b.example:7400,c.example:7400,d.example:7400"
    )]
    Init(setup::BankInitArguments),
    /// Find a member and its settlement account, as an ISO 20022 payment does
    #[command(
        after_help = "Example:\n  heronfield bank find DEUTDEFF --currency EUR --config bank.toml"
    )]
    Find {
        /// A member id or a BIC
        name: BankName,
        /// The currency of the settlement account
        #[arg(long, value_name = "CODE")]
        currency: Currency,
        /// The bank that asks.
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// Add a key to the bank, the first step of a rotation
    #[command(
        after_help = "Example:\n  heronfield bank add-key $(heronfield keys show new/bank.key) --config bank.toml"
    )]
    AddKey {
        /// The new key, as `keys show` prints it
        #[arg(value_parser = parse_public_key)]
        public_key: PublicKey,
        /// The identity of this write.
        #[command(flatten)]
        options: WriteOptions,
    },
    /// End one of the bank's keys; another must remain
    #[command(
        after_help = "Example:\n  heronfield bank retire-key $(heronfield keys show old/bank.key) --overlap 3600 --config bank.toml"
    )]
    RetireKey {
        /// The old key
        #[arg(value_parser = parse_public_key)]
        public_key: PublicKey,
        /// How long the key stays valid
        #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
        overlap: Duration,
        /// The identity of this write.
        #[command(flatten)]
        options: WriteOptions,
    },
}

impl BankCommand {
    /// Runs the subcommand and prints its result to `output`.
    pub fn run_command(self, output: &Output) -> Result<()> {
        match self {
            Self::Init(arguments) => setup::run_bank_init(&arguments, output),
            Self::Find {
                name,
                currency,
                connection,
            } => {
                let read = Operation::FindBank { name, currency };
                let outcome = connection.open_connection()?.execute_read(read)?;
                let Detail::Bank(entry) = outcome.detail else {
                    bail!("bank {name}: {}", outcome.result)
                };
                output.print_fields(&json!({
                    "bank_id": entry.bank_id,
                    "bic": entry.bic,
                    "settlement_account": entry.settlement_account,
                }))
            }
            Self::AddKey {
                public_key,
                options,
            } => options.execute_command(Command::AddKey(public_key), output),
            Self::RetireKey {
                public_key,
                overlap,
                options,
            } => {
                let overlap_us = convert_to_microseconds(overlap);
                options.execute_command(
                    Command::RetireKey {
                        public_key,
                        overlap_us,
                    },
                    output,
                )
            }
        }
    }
}
