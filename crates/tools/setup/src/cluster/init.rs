//! `cluster init`: writes a test network with fresh keys.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use heronfield_console::TextFormat;
use heronfield_console::progress::start_spinner;
use heronfield_files::{defer_syncs, sync_file_system};
use heronfield_membership::Confirmation;
use heronfield_protocol::genesis::MAX_REPLICA_COUNT;
use heronfield_protocol::{BankId, Digest, Epoch, Genesis, Parameters, ReplicaIndex, Timestamp};
use heronfield_replica::{ArchivePolicy, ReplicaConfig, initialize_data_directory};
use heronfield_storage::OsFileSystem;
use rayon::prelude::*;

use super::ClusterDirectory;
use super::topology::{Topology, TopologyOptions};
use crate::accounts_file::{OpeningAccount, generate_accounts, read_accounts, write_accounts};
use crate::unfinished_run::UnfinishedRun;
use crate::{
    ParameterOptions, Prefill, apply_overrides, assemble_genesis, generate_bank_keys,
    generate_replica_keys, parse_override, write_bank_config, write_opening_state,
    write_replica_configs,
};

const DEFAULT_BANK_COUNT: u32 = 1800;
const MAX_BANK_COUNT: u32 = 100_000;
/// A bank's files take five syncs. With more banks, one sync of the whole file system is faster.
const MAX_SEPARATELY_SYNCED_BANK_COUNT: u32 = 100;
const MAX_ACCOUNT_COUNT: u64 = 1_000_000_000;
/// Four segments of records of about 100 bytes.
const RETENTION_BYTES_PER_SEGMENT_RECORD: u64 = 400;
const MIN_SEGMENT_RECORD_COUNT: u64 = 256;
/// Relative to a member's directory, so that the network can be moved or copied to other machines.
const GENESIS_PATH: &str = "../genesis.json";

/// The options of `cluster init`.
#[derive(Clone, Debug, Args)]
pub struct InitOptions {
    /// The number of replicas, 3f+1
    #[arg(long = "replicas", value_name = "COUNT", default_value_t = 7, value_parser = parse_replica_count)]
    pub replica_count: usize,
    /// The number of banks [default: 1800, or the highest bank_id in --accounts-file]
    #[arg(long = "banks", value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_BANK_COUNT)))]
    pub bank_count: Option<u32>,
    /// The number of funded accounts to generate; account K belongs to bank (K - 1) % banks + 1
    #[arg(long = "accounts", value_name = "COUNT", default_value_t = 2_000_000, value_parser = clap::value_parser!(u64).range(1..=MAX_ACCOUNT_COUNT))]
    pub account_count: u64,
    /// The opening accounts: account_id,bank_id,currency,balance,credit_limit
    #[arg(long, value_name = "FILE", conflicts_with = "account_count")]
    pub accounts_file: Option<PathBuf>,
    /// How to read --accounts-file.
    #[command(flatten)]
    pub accounts_format: TextFormat,
    /// Addresses and injected delay.
    #[command(flatten)]
    pub topology: TopologyOptions,
    /// Prefill this much history, such as 4GB, by executing transfers
    #[arg(long, value_name = "SIZE")]
    pub history_size: Option<ByteSize>,
    /// Prefill further records after the base image, until the next image is COUNT records away: the slowest state to load
    #[arg(long, value_name = "COUNT")]
    pub records_until_image: Option<u64>,
    /// Derive every private key and prefilled transfer from TEXT, so that equal commands write equal networks on several machines
    #[arg(long, value_name = "TEXT")]
    pub network_seed: Option<String>,
    /// Keep this much history whatever its age, and discard the rest [default: 60GB and one hour, then archive]
    #[arg(long, value_name = "SIZE")]
    pub retention: Option<ByteSize>,
    /// The date of the genesis file; a write dated earlier is too_old
    #[arg(long, value_name = "TIME", default_value = "2000-01-01T00:00:00Z", value_parser = heronfield_console::parsers::parse_timestamp)]
    pub genesis_time: Timestamp,
    /// Genesis parameters.
    #[command(flatten)]
    pub parameters: ParameterOptions,
    /// Set a field of every replica.toml, such as bank_thread_count=2; repeatable
    #[arg(long = "replica-setting", value_name = "NAME=VALUE", value_parser = parse_override)]
    pub replica_settings: Vec<toml::Table>,
}

impl InitOptions {
    /// Parses options as `cluster init` does, without the directory.
    pub fn parse_options<'a>(arguments: impl IntoIterator<Item = &'a str>) -> Result<Self> {
        heronfield_console::parsers::parse_arguments(arguments)
    }

    fn build_parameters(&self) -> Result<Parameters> {
        let defaults = Parameters::default();
        self.parameters.apply_to(match self.retention {
            Some(ByteSize(retention_bytes)) => Parameters {
                retention_bytes,
                min_retention_us: 0,
                segment_record_count: choose_segment_size(
                    retention_bytes,
                    defaults.segment_record_count,
                ),
                ..defaults
            },
            None => defaults,
        })
    }

    /// Returns the opening accounts and the number of banks.
    fn load_accounts(&self) -> Result<(Vec<OpeningAccount>, u32)> {
        let Some(path) = &self.accounts_file else {
            let bank_count = self.bank_count.unwrap_or(DEFAULT_BANK_COUNT);
            return Ok((
                generate_accounts(self.account_count, bank_count),
                bank_count,
            ));
        };
        let accounts = read_accounts(path, self.accounts_format.to_table_options())?;
        let highest_bank_id = accounts
            .iter()
            .map(|account| account.bank_id.0)
            .max()
            .unwrap_or(1);
        let limit = self.bank_count.unwrap_or(MAX_BANK_COUNT);
        ensure!(
            highest_bank_id <= limit,
            "{} has bank_id {highest_bank_id}, but the network has at most {limit} banks",
            path.display()
        );
        Ok((accounts, self.bank_count.unwrap_or(highest_bank_id)))
    }

    fn build_replica_config(&self, topology: &Topology<'_>, index: usize) -> Result<ReplicaConfig> {
        let mut config = ReplicaConfig::new(
            ReplicaIndex(index.try_into()?),
            GENESIS_PATH.into(),
            topology.get_listen_address(index),
            topology.list_peer_addresses(index),
        );
        config.monitoring_address = Some(topology.get_monitoring_address(index));
        if self.retention.is_some() {
            config.archive = ArchivePolicy::Discard;
        }
        apply_overrides(&config, &self.replica_settings).context("invalid --replica-setting")
    }
}

/// What a killed run may have left. The genesis file is not among these, because it completes the network.
const PARTIAL_ENTRY_PREFIXES: [&str; 4] = ["replica-", "bank-", "accounts.csv", ".tmp"];

/// Writes a test network into `root`, which must be missing, empty or that of a killed run, and is empty after an error.
pub fn init_cluster(root: &Path, options: &InitOptions) -> Result<ClusterDirectory> {
    let is_new = !root.exists();
    let message = format!("directory {} is not empty", root.display());
    let run = UnfinishedRun::start_run(root, "cluster-init", || {
        ensure!(fs::read_dir(root)?.next().is_none(), "{message}");
        Ok(())
    })?;
    let directory = ClusterDirectory::new(root);
    for entry in fs::read_dir(root)? {
        let (path, name) = entry.map(|entry| (entry.path(), entry.file_name()))?;
        let is_partial = PARTIAL_ENTRY_PREFIXES
            .iter()
            .any(|prefix| name.to_string_lossy().starts_with(prefix));
        ensure!(is_partial || path == run.get_marker_path(), "{message}");
    }
    remove_entries(root, &run)?;
    if let Err(error) = write_cluster(&directory, options) {
        // The original error matters more than a failure to clean up.
        if remove_entries(root, &run).is_ok() && run.finish_run().is_ok() && is_new {
            _ = fs::remove_dir(root);
        }
        return Err(error);
    }
    run.finish_run()?;
    Ok(directory)
}

fn write_cluster(directory: &ClusterDirectory, options: &InitOptions) -> Result<()> {
    let replica_indexes = 0..options.replica_count;
    let parameters = options.build_parameters()?;
    let topology = Topology::resolve_options(&options.topology, options.replica_count)?;
    let configs: Vec<_> = replica_indexes
        .clone()
        .map(|index| options.build_replica_config(&topology, index))
        .collect::<Result<_>>()?;
    let (accounts, bank_count) = options.load_accounts()?;

    let seed = options
        .network_seed
        .as_ref()
        .map(|text| Digest::hash_bytes("heronfield/network-seed", text.as_bytes()));
    let spinner = start_spinner("Generating keys");
    let replicas = replica_indexes
        .map(|index| generate_replica_keys(&directory.get_replica_directory(index), seed));
    let write_bank = |bank_id| {
        let bank_directory = directory.get_bank_directory(bank_id);
        let bank = generate_bank_keys(&bank_directory, BankId(bank_id), seed)?;
        write_bank_config(
            &bank_directory,
            bank.bank_id,
            GENESIS_PATH.as_ref(),
            topology.list_bank_endpoints(bank_id),
        )?;
        Ok(bank)
    };
    let is_sync_deferred = bank_count > MAX_SEPARATELY_SYNCED_BANK_COUNT;
    let banks = (1..=bank_count)
        .into_par_iter()
        .map(|bank_id| match is_sync_deferred {
            true => defer_syncs(|| write_bank(bank_id)),
            false => write_bank(bank_id),
        });
    let mut genesis = assemble_genesis(
        replicas.collect::<Result<_>>()?,
        banks.collect::<Result<_>>()?,
        parameters,
        &accounts,
    )?;
    options.parameters.configure_genesis(&mut genesis);
    genesis.timestamp = options.genesis_time;
    drop(spinner);

    let prefill = Prefill {
        history_bytes: options.history_size.map_or(0, |size| size.as_u64()),
        records_until_image: options.records_until_image,
        seed: seed.map_or_else(rand::random, |seed| {
            let digest = Digest::compute_encoded("heronfield/prefill-seed", &seed);
            u64::from_le_bytes(digest.0.as_chunks().0[0])
        }),
    };
    let opening_state = write_opening_state(directory.get_root(), &genesis, accounts, prefill)?;
    let genesis = Genesis {
        state_root: opening_state.root,
        ..genesis
    };
    let committee = genesis.build_committee();

    write_accounts(&directory.get_accounts_path(), &opening_state.accounts)?;
    let _spinner = start_spinner("Writing the replicas' files");
    configs
        .par_iter()
        .enumerate()
        .try_for_each(|(index, config)| {
            let config =
                write_replica_configs(&directory.get_replica_directory(index), config, &genesis)?;
            let data_directory = initialize_data_directory(&config, &committee, true)?;
            opening_state.link_into(&data_directory.get_state_path())?;
            anyhow::Ok(data_directory.finish_creation(&OsFileSystem)?)
        })?;
    if is_sync_deferred {
        let root = directory.get_root();
        sync_file_system(root).with_context(|| format!("cannot sync {}", root.display()))?;
    }
    // The genesis time may be long past, but no key of a new network has retired.
    let (epoch, time) = (Epoch(0), Timestamp::read_clock());
    Confirmation { epoch, time }.save_file(&directory.get_genesis_path());
    // Written last: an interrupted run does not leave a directory that looks complete.
    Ok(genesis.write_file(&directory.get_genesis_path())?)
}

/// Returns the records per segment, a power of 4, with which `retention_bytes` spans several
/// segments: history expires only in whole segments.
fn choose_segment_size(retention_bytes: u64, max_record_count: u64) -> u64 {
    let record_count = (retention_bytes / RETENTION_BYTES_PER_SEGMENT_RECORD)
        .clamp(MIN_SEGMENT_RECORD_COUNT, max_record_count);
    1 << (record_count.ilog2() & !1)
}

fn remove_entries(directory: &Path, run: &UnfinishedRun) -> std::io::Result<()> {
    fs::read_dir(directory)?.try_for_each(|entry| {
        let path = entry?.path();
        if path == run.get_marker_path() {
            Ok(())
        } else if path.is_dir() {
            fs::remove_dir_all(path)
        } else {
            fs::remove_file(path)
        }
    })
}

fn parse_replica_count(text: &str) -> Result<usize> {
    text.parse()
        .ok()
        .filter(|count| count % 3 == 1 && (4..=MAX_REPLICA_COUNT).contains(count))
        .with_context(|| format!("expected 3f+1 from 4 to {MAX_REPLICA_COUNT} (4, 7, 10, ...)"))
}
