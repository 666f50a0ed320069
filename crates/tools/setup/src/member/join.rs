//! `replica join`: sets up a voter or an observer that the operators have admitted to a running network.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use heronfield_console::Output;
use heronfield_membership::{
    Location, fetch_committee, get_saved_path, read_saved_committee, resolve_locations,
    save_committee,
};
use heronfield_protocol::{Committee, ReplicaIndex, SigningKey};
use heronfield_replica::{ReplicaConfig, initialize_data_directory};
use heronfield_storage::OsFileSystem;
use serde_json::json;

use super::{GENESIS_NAME, JoinOptions, REPLICA_CONFIG_NAME, parse_address, write_replica_configs};
use crate::genesis::refuse_existing_file;
use crate::genesis_entry::verify_replica_entry;
use crate::keys::TLS_KEY_NAME;

/// The replicas answer a proposal before they have its proof, and accept the admitted key only with that.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The arguments of `replica join`.
#[derive(Debug, Args)]
pub struct ReplicaJoinArguments {
    #[command(flatten)]
    join: JoinOptions,
    /// The address to listen on [default: the one in the proposal that has admitted this replica]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    listen: Option<String>,
    /// The address of the metrics, health and status page, which has no authentication
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    monitoring: Option<String>,
}

/// Fetches the epoch proofs, and writes the configuration of the replica that has the keys in the directory.
/// It takes its state from its peers when it runs.
pub fn run_replica_join(arguments: &ReplicaJoinArguments, output: &Output) -> Result<()> {
    let directory = &arguments.join.directory;
    let (config_path, key_file) = (
        directory.join(REPLICA_CONFIG_NAME),
        directory.join(TLS_KEY_NAME),
    );
    refuse_existing_file(&config_path).context(
        "a replica joins only once; one that lost its data directory recovers when started",
    )?;
    let genesis = arguments.join.read_agreed_genesis()?;
    let configured = Vec::from_iter(arguments.join.addresses.iter().map(|address| Location {
        address: address.clone(),
        ..Location::default()
    }));
    let mut committee = read_saved_committee(&key_file, &genesis.build_committee());
    let (key, deadline) = (
        SigningKey::read_file(&key_file)?,
        Instant::now() + ADMISSION_TIMEOUT,
    );
    loop {
        committee = fetch_committee(&committee, &configured, &key);
        if committee.find_participant(key.get_public_key()).is_some() || Instant::now() >= deadline
        {
            break;
        }
        std::thread::sleep(RETRY_INTERVAL);
    }
    let index = verify_replica_entry(directory, &committee)
        .context("the operators have not yet enacted the proposal that admits these keys, or no replica at --addresses has answered")?;
    let (address_count, replica_count) = (configured.len(), committee.get_replica_count());
    ensure!(
        [replica_count, genesis.replicas.len()].contains(&address_count),
        "--addresses lists {address_count} replicas, but the network has {replica_count}"
    );
    let mut locations = resolve_locations(&committee, &configured);
    let index = ReplicaIndex(index.try_into()?);
    let observer_address = committee
        .get_observers()
        .get(&index)
        .and_then(|observer| observer.address);
    let own_address =
        observer_address.map_or_else(|| locations[usize::from(index)].address.clone(), Into::into);
    let listen_address = arguments.listen.clone().unwrap_or(own_address);
    // Every replica beyond those of the genesis file has its address in a proof.
    locations.resize(genesis.replicas.len(), locations[0].clone());
    let mut config = ReplicaConfig::new(
        index,
        GENESIS_NAME.into(),
        listen_address,
        locations.into_iter().map(Into::into).collect(),
    );
    config.monitoring_address.clone_from(&arguments.monitoring);
    genesis.write_file(&directory.join(GENESIS_NAME))?;
    save_committee(&key_file, &committee);
    let data_config = ReplicaConfig {
        data_directory: directory.join(&config.data_directory),
        consensus_key_file: directory.join(&config.consensus_key_file),
        ..config.clone()
    };
    // An older key may have voted. Without a voting record it starts as after the loss of its disk.
    let data_directory = (index.is_observer() || has_new_consensus_key(&committee, index))
        .then(|| initialize_data_directory(&data_config, &committee))
        .transpose()?;
    write_replica_configs(directory, &config, &genesis).with_context(|| {
        format!(
            "the proofs must be in {}",
            get_saved_path(&key_file).display()
        )
    })?;
    data_directory
        .iter()
        .try_for_each(|data_directory| data_directory.finish_creation(&OsFileSystem))?;
    let (epoch, fingerprint) = (committee.get_epoch(), committee.get_fingerprint());
    let role = if index.is_observer() {
        "observer"
    } else {
        "voter"
    };
    output.print_result(
        &json!({ "index": index, "epoch": epoch, "epoch_fingerprint": fingerprint, "role": role, "config_file": config_path }),
        format!(
            "Joined as {role} {index} of epoch {epoch}, with fingerprint {fingerprint}. Start it with:\n  heronfield replica run --config {}",
            config_path.display()
        ),
    )
}

fn has_new_consensus_key(committee: &Committee, index: ReplicaIndex) -> bool {
    let previous = committee.list_committees().nth(1);
    previous.is_some_and(|previous| previous.get_key(index) != committee.get_key(index))
}
