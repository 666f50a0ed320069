//! `bank`: a bank's configuration and keys, and the directory of members.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::{Args, Subcommand};
use heronfield_client::BankConfig;
use heronfield_console::Output;
use heronfield_console::parsers::{parse_public_key, parse_seconds};
use heronfield_gateway::http::MemberStatus;
use heronfield_protocol::time::convert_to_microseconds;
use heronfield_protocol::{
    Amount, AmountLimit, BankName, Command, Currency, Detail, Genesis, KeyGrant, NewKey, Operation,
    Permissions, PublicKey, Roles,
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
    /// Find a member, its status and its settlement account, as an ISO 20022 payment does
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
    /// Add a key to the bank, for a rotation or with fewer permissions
    #[command(
        after_help = "Example:\n  heronfield bank add-key new/bank.key --config bank.toml\n  \
        heronfield bank add-key instant/bank.key --roles pay --max-amount 100000 --currency EUR --config bank.toml"
    )]
    AddKey {
        /// The new private key, which signs the proof of possession
        key_file: PathBuf,
        /// What the key may do.
        #[command(flatten)]
        permissions: PermissionOptions,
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
    /// End one of the bank's keys; one with all roles and no limit must remain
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

/// The roles and the limit of a new key.
#[derive(Debug, Args)]
pub struct PermissionOptions {
    /// A comma-separated list of read, answer, pay and administer. Each includes read [default: all]
    #[arg(long)]
    roles: Option<Roles>,
    /// The most that one write of the key may move or reserve, in major units
    #[arg(long, value_name = "AMOUNT", requires = "currency")]
    max_amount: Option<String>,
    /// The currency of --max-amount. The key pays in no other
    #[arg(long, value_name = "CODE", requires = "max_amount")]
    currency: Option<Currency>,
}

impl PermissionOptions {
    fn parse_permissions(self) -> Result<Permissions> {
        let parse_limit = |(text, currency): (String, Currency)| {
            let amount = Amount::parse_decimal(&text, currency)?;
            ensure!(amount.0 > 0, "--max-amount must be positive, but is {text}");
            Ok(AmountLimit { amount, currency })
        };
        Ok(Permissions {
            roles: self.roles.unwrap_or(Roles::ALL),
            max_amount: self
                .max_amount
                .zip(self.currency)
                .map(parse_limit)
                .transpose()?,
        })
    }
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
                let connection = connection.open_connection()?;
                let outcome = connection.execute_read(read)?;
                let Detail::Bank(entry) = outcome.detail else {
                    bail!("bank {name}: {}", outcome.result)
                };
                let status = pollster::block_on(connection.client.get_bank_status(entry.bank_id))?
                    .unwrap_or_default();
                output.print_fields(&json!({
                    "bank_id": entry.bank_id,
                    "bic": entry.bic,
                    "settlement_account": entry.settlement_account,
                    "status": match output.is_json() {
                        true => json!(MemberStatus::from(status)),
                        false => json!(super::scheme::format_status(status)),
                    },
                }))
            }
            Self::ListKeys(connection) => super::lists::print_keys(&connection, output),
            Self::AddKey {
                key_file,
                permissions,
                options,
            } => {
                let permissions = permissions.parse_permissions()?;
                let new_key = prove_key(&key_file, &options.connection.config)?;
                options.execute_command(
                    KeyGrant {
                        new_key,
                        permissions,
                    }
                    .into(),
                    output,
                )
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
