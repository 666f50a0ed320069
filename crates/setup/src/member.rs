//! `replica init` and `bank init`: joining the network of an agreed genesis file.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use heronfield_client::{BankConfig, ReplicaEndpoint};
use heronfield_console::Output;
use heronfield_console::TextFormat;
use heronfield_console::parsers::parse_bank_id;
use heronfield_protocol::{BankId, Genesis, ReplicaIndex};
use heronfield_replica::{ReplicaAddress, ReplicaConfig, initialize_data_directory};
use serde_json::json;

use super::genesis::{assign_settlement_accounts, refuse_existing_file};
use super::genesis_entry::{verify_bank_entry, verify_replica_entry};
use super::keys::{BANK_KEY_NAME, OPERATOR_KEY_NAME};
use super::opening_state::write_opening_state;
use crate::accounts_file::read_accounts;

const GENESIS_NAME: &str = "genesis.json";
const REPLICA_CONFIG_NAME: &str = "replica.toml";
const OPERATOR_CONFIG_NAME: &str = "operator.toml";
const BANK_CONFIG_NAME: &str = "bank.toml";

/// What every member needs to join.
#[derive(Debug, Args)]
struct JoinOptions {
    /// The directory into which `keys` wrote this member's keys
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The genesis file, which is copied into DIR
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The fingerprint on which the members agreed
    #[arg(long, value_name = "HEX")]
    fingerprint: String,
    /// Every replica's address, in index order
    #[arg(long, value_name = "HOST:PORT,...", required = true, value_delimiter = ',', value_parser = parse_address)]
    addresses: Vec<String>,
}

/// The arguments of `replica init`.
#[derive(Debug, Args)]
pub struct ReplicaInitArguments {
    #[command(flatten)]
    join: JoinOptions,
    /// The opening accounts from which the genesis file was assembled
    #[arg(long, value_name = "FILE")]
    accounts_file: PathBuf,
    #[command(flatten)]
    accounts_format: TextFormat,
    /// The address to listen on [default: this replica's entry in --addresses]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    listen: Option<String>,
    /// The address of the metrics, health and status page, which has no authentication
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    monitoring: Option<String>,
}

/// The arguments of `bank init`.
#[derive(Debug, Args)]
pub struct BankInitArguments {
    #[command(flatten)]
    join: JoinOptions,
    /// The id of a bank admitted after genesis [default: the founding bank with this key]
    #[arg(long, value_name = "ID", value_parser = parse_bank_id)]
    bank_id: Option<BankId>,
}

impl JoinOptions {
    fn read_genesis(&self) -> Result<Genesis> {
        let genesis = Genesis::read_file(&self.genesis)?;
        let fingerprint = genesis.compute_cluster_id().to_string();
        ensure!(
            fingerprint.eq_ignore_ascii_case(self.fingerprint.trim()),
            "{} has fingerprint {fingerprint}, expected {}",
            self.genesis.display(),
            self.fingerprint
        );
        let (address_count, replica_count) = (self.addresses.len(), genesis.replicas.len());
        ensure!(
            address_count == replica_count,
            "--addresses lists {address_count} replicas, but the genesis file has {replica_count}"
        );
        Ok(genesis)
    }

    fn list_endpoints(&self) -> Vec<ReplicaEndpoint> {
        Vec::from_iter(self.addresses.iter().map(|address| ReplicaEndpoint {
            address: address.clone(),
            delay_us: 0,
        }))
    }
}

/// Writes a replica's configuration, opening state and empty voting record.
pub fn run_replica_init(arguments: &ReplicaInitArguments, output: &Output) -> Result<()> {
    let JoinOptions {
        directory,
        addresses,
        ..
    } = &arguments.join;
    let config_path = directory.join(REPLICA_CONFIG_NAME);
    refuse_existing_file(&config_path)
        .context("a replica is initialized only once; one that lost its data directory recovers when started")?;
    let genesis = arguments.join.read_genesis()?;
    let index = verify_replica_entry(directory, &genesis)?;
    let replicas = addresses.iter().map(|address| ReplicaAddress {
        address: address.clone(),
        injected_delay_us: 0,
    });
    let listen_address = arguments
        .listen
        .as_ref()
        .unwrap_or(&addresses[index])
        .clone();
    let mut config = ReplicaConfig::new(
        ReplicaIndex(index.try_into()?),
        GENESIS_NAME.into(),
        listen_address,
        replicas.collect(),
    );
    config.monitoring_address.clone_from(&arguments.monitoring);

    // The state is built apart, so that a wrong accounts file leaves nothing to clean up.
    let accounts = read_accounts(
        &arguments.accounts_file,
        arguments.accounts_format.to_table_options(),
    )?;
    assign_settlement_accounts(&mut genesis.banks.clone(), &accounts)
        .context("the genesis file was assembled from other accounts, or altered")?;
    let opening_state = write_opening_state(directory, &genesis, accounts, 0)?;
    ensure!(
        opening_state.root == genesis.state_root,
        "{} gives state root {}, but the genesis file has {}: it was assembled from other accounts",
        arguments.accounts_file.display(),
        opening_state.root,
        genesis.state_root
    );
    genesis.write_file(&directory.join(GENESIS_NAME))?;
    let resolved_config = write_replica_configs(directory, &config, &genesis)?;
    opening_state.link_into(
        &initialize_data_directory(&resolved_config, &genesis.build_committee())?.get_state_path(),
    )?;
    output.print_result(
        &json!({ "index": index, "config_file": config_path }),
        format!(
            "Initialized replica {index}. Start it with:\n  heronfield replica run --config {}",
            config_path.display()
        ),
    )
}

/// Writes a bank's configuration.
pub fn run_bank_init(arguments: &BankInitArguments, output: &Output) -> Result<()> {
    let directory = &arguments.join.directory;
    let config_path = directory.join(BANK_CONFIG_NAME);
    refuse_existing_file(&config_path)?;
    let genesis = arguments.join.read_genesis()?;
    let bank_id = verify_bank_entry(directory, &genesis, arguments.bank_id)?;
    genesis.write_file(&directory.join(GENESIS_NAME))?;
    write_bank_config(
        directory,
        bank_id,
        GENESIS_NAME.as_ref(),
        arguments.join.list_endpoints(),
    )?;
    output.print_result(
        &json!({ "bank_id": bank_id, "config_file": config_path }),
        format!(
            "Initialized bank {bank_id}. Check the network with:\n  heronfield status --config {}",
            config_path.display()
        ),
    )
}

/// Writes `replica.toml`, and `operator.toml` for governance, into `directory`.
///
/// Returns the configuration with resolved paths, checked against `genesis` and the key files.
pub fn write_replica_configs(
    directory: &Path,
    config: &ReplicaConfig,
    genesis: &Genesis,
) -> Result<ReplicaConfig> {
    let endpoints = (config.replicas.iter()).map(|replica| ReplicaEndpoint {
        address: replica.address.clone(),
        delay_us: replica.injected_delay_us,
    });
    let operator_config = BankConfig {
        bank_id: BankId::OPERATORS,
        key_file: OPERATOR_KEY_NAME.into(),
        genesis_file: config.genesis_file.clone(),
        spare_feed_replica_count: 0,
        time_zone: None,
        replicas: endpoints.collect(),
    };
    operator_config.write_file(&directory.join(OPERATOR_CONFIG_NAME))?;
    let path = directory.join(REPLICA_CONFIG_NAME);
    config.write_file(&path)?;
    let resolved_config = ReplicaConfig::read_file(&path)?;
    resolved_config.load_keys(genesis)?;
    Ok(resolved_config)
}

/// Writes `bank.toml` into `directory`. `genesis_file` is relative to that directory.
pub fn write_bank_config(
    directory: &Path,
    bank_id: BankId,
    genesis_file: &Path,
    replicas: Vec<ReplicaEndpoint>,
) -> Result<()> {
    let config = BankConfig {
        bank_id,
        key_file: BANK_KEY_NAME.into(),
        genesis_file: genesis_file.into(),
        spare_feed_replica_count: 0,
        time_zone: None,
        replicas,
    };
    Ok(config.write_file(&directory.join(BANK_CONFIG_NAME))?)
}

fn parse_address(text: &str) -> Result<String> {
    let address = text.trim();
    let is_valid = address
        .rsplit_once(':')
        .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
    ensure!(is_valid, "expected HOST:PORT");
    Ok(address.to_owned())
}
