//! `replica join`: sets up a voter or an observer that the operators have admitted to a running network.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use heronfield_console::Output;
use heronfield_membership::{
    Location, fetch_committee, read_saved_committee, resolve_locations, save_committee,
};
use heronfield_protocol::{ReplicaIndex, SigningKey};
use heronfield_replica::{ReplicaConfig, claim_first_use};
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
    save_committee(&key_file, &committee)?;
    let config = write_replica_configs(directory, &config, &genesis)?;
    // An unwritable data directory must not prevent a repetition.
    let is_record_intact = claim_first_use(&config, &config.load_keys(&genesis)?)
        .inspect_err(|_| _ = std::fs::remove_file(&config_path))?;
    if !is_record_intact && !index.is_observer() {
        output.print_message(
            "Too few voters have attested that the consensus key has never signed. Unless they do at its start, \
             the replica starts with a lost voting record, and votes once 2f+1 others commit.",
        );
    }
    let (epoch, fingerprint) = (committee.get_epoch(), committee.get_fingerprint());
    let role = if index.is_observer() {
        "observer"
    } else {
        "voter"
    };
    output.print_result(
        &json!({ "index": index, "epoch": epoch, "epoch_fingerprint": fingerprint, "role": role, "is_record_intact": is_record_intact, "config_file": config_path }),
        format!(
            "Joined as {role} {index} of epoch {epoch}, with fingerprint {fingerprint}. Start it with:\n  heronfield replica run --config {}",
            config_path.display()
        ),
    )
}
