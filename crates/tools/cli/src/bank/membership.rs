//! `bank`: a bank's configuration and keys, and the directory of members.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail};
use clap::Subcommand;
use heronfield_client::BankConfig;
use heronfield_console::Output;
use heronfield_console::parsers::{parse_public_key, parse_seconds};
use heronfield_protocol::time::convert_to_microseconds;
use heronfield_protocol::{
    BankName, Command, Currency, Detail, Genesis, NewKey, Operation, PublicKey,
};
use heronfield_signer::Signer;
use serde_json::json;

use super::ConnectionOptions;
use super::write::WriteOptions;

/// The subcommands of `bank`.
#[derive(Debug, Subcommand)]
pub enum BankCommand {
    /// Write a bank's configuration for an agreed genesis file
    #[command(
        after_help = "Example:\n  heronfield bank init my-bank --genesis genesis.json --fingerprint 5f1c... \\\n    \
        --addresses a.example:7400,b.example:7400,c.example:7400,d.example:7400"
    )]
    Init(heronfield_setup::BankInitArguments),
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
    /// List the bank's valid keys
    #[command(after_help = "Example:\n  heronfield bank list-keys --config bank.toml")]
    ListKeys(ConnectionOptions),
    /// Add a key to the bank, the first step of a rotation
    #[command(after_help = "Example:\n  heronfield bank add-key new/bank.key --config bank.toml")]
    AddKey {
        /// The new private key, which signs the proof of possession
        key_file: PathBuf,
        /// The identity of this write.
        #[command(flatten)]
        options: WriteOptions,
    },
    /// Print a new key with its proof of possession, for the gateway; needs no connection
    #[command(after_help = "Example:\n  heronfield bank prove-key new/bank.key --config bank.toml")]
    ProveKey {
        /// The new private key
        key_file: PathBuf,
        /// The bank.toml of the bank that will add the key
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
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
            Self::Init(arguments) => heronfield_setup::run_bank_init(&arguments, output),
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
            Self::ListKeys(connection) => super::lists::print_keys(&connection, output),
            Self::AddKey { key_file, options } => {
                let new_key = prove_key(&key_file, &options.connection.config)?;
                options.execute_command(Command::AddKey(new_key.into()), output)
            }
            Self::ProveKey { key_file, config } => {
                output.print_fields(&json!(prove_key(&key_file, &config)?))
            }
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

fn prove_key(key_file: &Path, config_file: &Path) -> Result<NewKey> {
    let config = BankConfig::load_file(config_file)?;
    let cluster_id = Genesis::read_file(&config.genesis_file)?.compute_cluster_id();
    let key = Signer::open_file(key_file)?;
    let public_key = key.get_public_key();
    let proof = key.sign_message(&NewKey::build_message(
        cluster_id,
        config.bank_id,
        public_key,
    ))?;
    Ok(NewKey { public_key, proof })
}
