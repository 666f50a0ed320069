//! `genesis`: assembling and inspecting the genesis file. It needs no private key.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use heronfield_console::Output;
use heronfield_console::TextFormat;
use heronfield_console::json_file::read_json_file;
use heronfield_formats::time::format_time;
use heronfield_formats::time_zone::BusinessTimeZone;
use heronfield_protocol::{
    Genesis, GenesisBank, GenesisReplica, Parameters, RulesVersion, Timestamp,
};
use serde_json::json;

use super::opening_state::compute_opening_root;
use super::{Descriptor, apply_overrides, parse_override};
use crate::accounts_file::{OpeningAccount, read_accounts};

/// The subcommands of `genesis`.
#[derive(Debug, Subcommand)]
pub enum GenesisCommand {
    /// Assemble the genesis file from the members' descriptors and the opening accounts
    #[command(
        after_help = "Example:\n  heronfield genesis create --accounts-file accounts.csv replicas/*.json banks/*.json"
    )]
    Create(CreateArguments),
    /// Show the fingerprint that all members compare, and the parameters
    #[command(after_help = "Example:\n  heronfield genesis show genesis.json")]
    Show {
        /// The genesis file
        #[arg(value_name = "FILE")]
        genesis_file: PathBuf,
    },
}

/// The arguments of `genesis create`.
#[derive(Debug, Args)]
pub struct CreateArguments {
    /// Every member's descriptor.json; replicas are numbered in the order given
    #[arg(value_name = "DESCRIPTOR", required = true)]
    descriptor_files: Vec<PathBuf>,
    /// The opening accounts: account_id,bank_id,currency,balance,credit_limit
    #[arg(long, value_name = "FILE")]
    accounts_file: PathBuf,
    #[command(flatten)]
    accounts_format: TextFormat,
    /// The file to create
    #[arg(long, value_name = "FILE", default_value = "genesis.json")]
    output: PathBuf,
    #[command(flatten)]
    parameters: ParameterOptions,
}

/// The options that set genesis parameters.
#[derive(Clone, Debug, Args)]
pub struct ParameterOptions {
    /// Set a genesis parameter, such as checkpoint_operation_count=256; repeatable
    #[arg(long = "parameter", value_name = "NAME=VALUE", value_parser = parse_override)]
    overrides: Vec<toml::Table>,
    /// The business time zone of ISO 20022 messages, such as Europe/Berlin; it cannot be changed later
    #[arg(long, value_name = "NAME", default_value = "UTC", value_parser = parse_time_zone)]
    time_zone: String,
    /// The ledger's rules at the start; choose 4 only while programs of release 0.4 must read the genesis file
    #[arg(long, value_name = "VERSION", default_value_t = RulesVersion::CURRENT.0,
        value_parser = clap::value_parser!(u32).range(i64::from(RulesVersion::V4.0)..=i64::from(RulesVersion::CURRENT.0)))]
    rules_version: u32,
}

fn parse_time_zone(name: &str) -> Result<String> {
    BusinessTimeZone::select_zone(Some(name), None)?;
    Ok(name.to_owned())
}

impl ParameterOptions {
    /// Returns `defaults` with the options applied.
    pub fn apply_to(&self, defaults: Parameters) -> Result<Parameters> {
        apply_overrides(&defaults, &self.overrides).context("invalid --parameter")
    }

    /// Gives `genesis` the time zone and the rules of these options.
    pub fn configure_genesis(&self, genesis: &mut Genesis) {
        genesis.set_time_zone(self.time_zone.clone());
        genesis.set_rules_version(RulesVersion(self.rules_version));
    }
}

impl GenesisCommand {
    /// Runs the subcommand and prints its result to `output`.
    pub fn run_command(self, output: &Output) -> Result<()> {
        let genesis = match self {
            Self::Create(arguments) => create_genesis_file(&arguments)?,
            Self::Show { genesis_file } => Genesis::read_file(&genesis_file)?,
        };
        output.print_fields(&json!({
            "fingerprint": genesis.compute_cluster_id(),
            "created_at": format_time(genesis.timestamp).to_string(),
            "time_zone": genesis.time_zone.as_deref().unwrap_or("UTC"),
            "rules_version": genesis.get_rules_version(),
            "replica_count": genesis.replicas.len(),
            "bank_count": genesis.banks.len(),
            "state_root": genesis.state_root,
            "retention": ByteSize(genesis.parameters.retention_bytes).display().si().to_string(),
            "parameters": genesis.parameters,
        }))
    }
}

fn create_genesis_file(arguments: &CreateArguments) -> Result<Genesis> {
    refuse_existing_file(&arguments.output)?;
    let parameters = arguments.parameters.apply_to(Parameters::default())?;
    let (mut replicas, mut banks) = (Vec::new(), Vec::new());
    for path in &arguments.descriptor_files {
        match read_json_file(path)? {
            Descriptor::Replica(replica) => replicas.push(replica.to_genesis_replica()),
            Descriptor::Bank(bank) => banks.push(bank),
        }
    }
    let accounts = read_accounts(
        &arguments.accounts_file,
        arguments.accounts_format.to_table_options(),
    )?;
    let mut genesis = assemble_genesis(replicas, banks, parameters, &accounts)?;
    arguments.parameters.configure_genesis(&mut genesis);
    genesis.state_root = compute_opening_root(&genesis, &accounts)?;
    genesis.write_file(&arguments.output)?;
    Ok(genesis)
}

/// Builds a valid genesis, dated now, whose `state_root` is still zero.
pub fn assemble_genesis(
    replicas: Vec<GenesisReplica>,
    mut banks: Vec<GenesisBank>,
    parameters: Parameters,
    accounts: &[OpeningAccount],
) -> Result<Genesis> {
    assign_settlement_accounts(&mut banks, accounts)?;
    let genesis = Genesis::new(Timestamp::read_clock(), parameters, replicas, banks);
    genesis.validate_fields()?;
    Ok(genesis)
}

/// Sorts `banks` by id, and checks that each owns its settlement accounts among `accounts`.
///
/// A bank that names no settlement account in a currency gets its lowest account in it.
pub(super) fn assign_settlement_accounts(
    banks: &mut [GenesisBank],
    accounts: &[OpeningAccount],
) -> Result<()> {
    banks.sort_by_key(|bank| bank.bank_id);
    let declared_accounts = Vec::from_iter(
        banks
            .iter_mut()
            .map(|bank| std::mem::take(&mut bank.settlement_accounts)),
    );
    let mut matched_counts = vec![0; banks.len()];
    for &OpeningAccount {
        account_id,
        bank_id,
        currency,
        ..
    } in accounts
    {
        let index = banks
            .binary_search_by_key(&bank_id, |bank| bank.bank_id)
            .ok()
            .with_context(|| {
                format!("account {account_id} belongs to bank_id {bank_id}, which is not a member")
            })?;
        let lowest_id = banks[index]
            .settlement_accounts
            .entry(currency)
            .or_insert(account_id);
        *lowest_id = account_id.min(*lowest_id);
        matched_counts[index] +=
            usize::from(declared_accounts[index].get(&currency) == Some(&account_id));
    }
    for ((bank, declared), matched_count) in
        banks.iter_mut().zip(declared_accounts).zip(matched_counts)
    {
        ensure!(
            matched_count == declared.len(),
            "the settlement_accounts {declared:?} of bank {} are not all its own accounts in those currencies",
            bank.bank_id
        );
        bank.settlement_accounts.extend(declared);
    }
    Ok(())
}

pub(super) fn refuse_existing_file(path: &Path) -> Result<()> {
    ensure!(!path.exists(), "{} already exists", path.display());
    Ok(())
}
