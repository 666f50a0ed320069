//! `replica init` and `bank init`: joining the network of an agreed genesis file.

mod join;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use heronfield_client::{BankConfig, ReplicaEndpoint};
use heronfield_console::Output;
use heronfield_console::TextFormat;
use heronfield_console::parsers::parse_bank_id;
use heronfield_membership::FoundingMarker;
use heronfield_protocol::{BankId, Committee, Digest, Genesis, ReplicaIndex, SigningKey};
use heronfield_replica::{
    ReplicaAddress, ReplicaConfig, initialize_data_directory, query_statuses,
    verify_unused_directory,
};
use heronfield_storage::OsFileSystem;
use serde_json::json;

pub use self::join::{ReplicaJoinArguments, run_replica_join};
use super::genesis::refuse_existing_file;
use super::genesis_entry::{
    read_bank_descriptor, verify_bank_entry, verify_replica_entry, verify_settlement_accounts,
};
use super::keys::{BANK_KEY_NAME, OPERATOR_KEY_NAME, TLS_KEY_NAME};
use super::opening_state::{Prefill, compute_opening_root, write_opening_state};
use crate::accounts_file::read_accounts;

const GENESIS_NAME: &str = "genesis.json";
const ACCOUNTS_NAME: &str = "accounts.csv";
const REPLICA_CONFIG_NAME: &str = "replica.toml";
const OPERATOR_CONFIG_NAME: &str = "operator.toml";
const BANK_CONFIG_NAME: &str = "bank.toml";
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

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
    /// The founding bank --bank-id has since replaced the key that the genesis file gives it
    #[arg(long, requires = "bank_id")]
    rotated_key: bool,
    /// The opening accounts, to check a founding bank's settlement accounts [default: accounts.csv beside the genesis file]
    #[arg(long, value_name = "FILE")]
    accounts_file: Option<PathBuf>,
    #[command(flatten)]
    accounts_format: TextFormat,
}

impl JoinOptions {
    fn read_agreed_genesis(&self) -> Result<Genesis> {
        let genesis = Genesis::read_file(&self.genesis)?;
        let fingerprint = genesis.compute_cluster_id().to_string();
        ensure!(
            fingerprint.eq_ignore_ascii_case(self.fingerprint.trim()),
            "{} has fingerprint {fingerprint}, expected {}",
            self.genesis.display(),
            self.fingerprint
        );
        Ok(genesis)
    }

    fn read_genesis(&self) -> Result<Genesis> {
        let genesis = self.read_agreed_genesis()?;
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

/// Writes a replica's configuration, opening state and voting record, which is lost without the marker of an unused key.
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
    let index = verify_replica_entry(directory, &genesis.build_committee())?;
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
    let data_path = directory.join(&config.data_directory);
    let (committee, cluster_id) = (genesis.build_committee(), genesis.compute_cluster_id());
    let was_key_unused = verify_unused_directory(&data_path, &committee)?;
    let marker =
        FoundingMarker::find_unused(directory, genesis.replicas[index].consensus_key, cluster_id)?;

    let accounts_path = &arguments.accounts_file;
    let accounts = read_accounts(accounts_path, arguments.accounts_format.to_table_options())?;
    verify_settlement_accounts(&genesis, &accounts, None)?;
    // The state is built apart, so that a wrong accounts file leaves nothing to clean up.
    let opening_state = write_opening_state(directory, &genesis, accounts, Prefill::default())?;
    verify_opening_root(opening_state.root, &genesis, accounts_path)?;
    genesis.write_file(&directory.join(GENESIS_NAME))?;
    let data_config = ReplicaConfig {
        data_directory: data_path,
        consensus_key_file: directory.join(&config.consensus_key_file),
        ..config.clone()
    };
    let is_key_unused = match was_key_unused {
        Some(is_key_unused) => is_key_unused,
        None => marker.is_some() && !has_network_started(&arguments.join, &committee)?,
    };
    let data_directory = initialize_data_directory(&data_config, &committee, is_key_unused)?;
    opening_state.link_into(&data_directory.get_state_path())?;
    if let Some(marker) = marker {
        marker.record_use(directory, cluster_id)?;
    }
    // `replica.toml` prevents a repetition, so it follows the data directory, which may be unwritable.
    write_replica_configs(directory, &config, &genesis)?;
    data_directory.finish_creation(&OsFileSystem)?;
    if !is_key_unused {
        output.print_message(
            "Nothing shows that the consensus key has never signed in this network, so the replica starts with a lost \
             voting record, and votes once 2f+1 others commit. A network that has never committed needs 2f+1 intact founders. \
             To found it, assemble the genesis file again and initialize each member once, with the `consensus.uses` that `keys replica` \
             of this release has written. Without that file, generate new keys first.",
        );
    }
    output.print_result(
        &json!({ "index": index, "is_record_intact": is_key_unused, "config_file": config_path }),
        format!(
            "Initialized replica {index}. Start it with:\n  heronfield replica run --config {}",
            config_path.display()
        ),
    )
}

/// Returns whether a founder shows a committed block. The marker may then be a copy, and the network does not need it.
fn has_network_started(options: &JoinOptions, committee: &Committee) -> Result<bool> {
    let key = SigningKey::read_file(&options.directory.join(TLS_KEY_NAME))?;
    let addresses = options.addresses.iter().map(String::as_str);
    let statuses = query_statuses(committee, addresses, &key, PROBE_TIMEOUT)?;
    Ok(statuses.iter().flatten().any(|status| status.height.0 > 0))
}

/// Checks that the `root` which `accounts_path` gives is that of `genesis`.
fn verify_opening_root(root: Digest, genesis: &Genesis, accounts_path: &Path) -> Result<()> {
    ensure!(
        root == genesis.state_root,
        "{} gives state root {root}, but the genesis file has {}: it was assembled from other accounts",
        accounts_path.display(),
        genesis.state_root
    );
    Ok(())
}

/// Checks the settlement accounts that a founding bank has not declared. Only the bank knows which
/// those are, and only the opening accounts show their default.
fn verify_default_accounts(
    arguments: &BankInitArguments,
    genesis: &Genesis,
    output: &Output,
) -> Result<()> {
    let directory = &arguments.join.directory;
    let Some(descriptor) = read_bank_descriptor(directory)? else {
        return Ok(());
    };
    let Some(entry) = genesis
        .banks
        .iter()
        .find(|bank| bank.public_key == descriptor.public_key)
    else {
        return Ok(());
    };
    let default_path = arguments.join.genesis.with_file_name(ACCOUNTS_NAME);
    let path = arguments.accounts_file.as_ref().unwrap_or(&default_path);
    let result =
        read_accounts(path, arguments.accounts_format.to_table_options()).and_then(|accounts| {
            verify_opening_root(compute_opening_root(genesis, &accounts)?, genesis, path)?;
            Ok(accounts)
        });
    match result {
        Err(error) if arguments.accounts_file.is_none() => {
            output.print_message(format!(
                "Confirm that this bank's settlement accounts are {}. They were not checked against \
                 the opening accounts (--accounts-file): {error:#}",
                json!(entry.settlement_accounts)
            ));
            Ok(())
        }
        result => verify_settlement_accounts(genesis, &result?, Some(&descriptor)),
    }
}

/// Writes a bank's configuration.
pub fn run_bank_init(arguments: &BankInitArguments, output: &Output) -> Result<()> {
    let directory = &arguments.join.directory;
    let config_path = directory.join(BANK_CONFIG_NAME);
    refuse_existing_file(&config_path)?;
    let genesis = arguments.join.read_genesis()?;
    let bank_id = verify_bank_entry(
        directory,
        &genesis,
        arguments.bank_id,
        arguments.rotated_key,
    )?;
    verify_default_accounts(arguments, &genesis, output)?;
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
    let endpoints = config.replicas.iter().map(|replica| ReplicaEndpoint {
        address: replica.address.clone(),
        delay_us: replica.injected_delay_us,
    });
    let operator_config = BankConfig {
        bank_id: BankId::OPERATORS,
        key_file: OPERATOR_KEY_NAME.into(),
        genesis_file: config.genesis_file.clone(),
        spare_feed_replica_count: 0,
        csv: Default::default(),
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
        csv: Default::default(),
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
