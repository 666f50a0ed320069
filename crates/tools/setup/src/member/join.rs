//! `replica join`: sets up a voter or an observer that the operators have admitted to a running network.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use heronfield_console::Output;
use heronfield_membership::{
    Location, fetch_committee, read_saved_committee, resolve_locations, save_committee,
};
use heronfield_protocol::{Committee, ReplicaIndex, ReplicaStatus, SigningKey};
use heronfield_replica::{ReplicaConfig, claim_first_use, query_statuses};
use serde_json::json;

use super::{
    GENESIS_NAME, JoinOptions, PROBE_TIMEOUT, REPLICA_CONFIG_NAME, parse_address,
    write_replica_configs,
};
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
    if is_quorum_unreachable(&committee, index) {
        let statuses = query_statuses(&committee, locations.clone(), &key, PROBE_TIMEOUT)?;
        let statuses = Vec::from_iter(statuses.into_iter().map(Result::ok));
        ensure!(
            !has_never_committed(&committee, &statuses),
            "commits would not resume: under rules version {}, this release gives a new voter a lost voting record, which \
             needs {} intact voters, and only {} have stayed. If this key has never run, use `replica join` of release 0.4, \
             which has enacted the change, and then either release to run it. Otherwise repeat this command once commits resume",
            committee.get_rules_version(),
            committee.get_quorum_size(),
            committee.list_witnesses().count()
        );
    }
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
    let resolved_config = config.clone().resolve_paths(&config_path);
    let is_record_intact =
        claim_first_use(&resolved_config, &resolved_config.load_keys(&genesis)?)?;
    // `replica.toml` prevents a repetition, so it follows the claim, which may fail or be killed.
    write_replica_configs(directory, &config, &genesis)?;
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

/// Returns whether `index` is a new voter without witnesses, in an epoch whose staying voters are no quorum.
fn is_quorum_unreachable(committee: &Committee, index: ReplicaIndex) -> bool {
    committee.is_new_voter(index)
        && !committee.requires_first_use(index)
        && !committee.is_quorum(committee.list_witnesses().count())
}

/// Returns whether the voters' `statuses` show that the epoch has no commit: too few are left for a quorum beside the
/// staying voters that are intact at its start.
fn has_never_committed(committee: &Committee, statuses: &[Option<ReplicaStatus>]) -> bool {
    let start_height = committee.get_start_block().height;
    let waiting_count = committee
        .list_witnesses()
        .filter_map(|witness| statuses[usize::from(witness)].as_ref())
        .filter(|status| {
            status.height == start_height && !status.alarms.contains_key("voting_record_lost")
        })
        .count();
    !committee.is_quorum(committee.get_replica_count() - waiting_count)
        && statuses
            .iter()
            .flatten()
            .all(|status| status.height <= start_height)
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::ClusterId;

    use super::*;

    #[test]
    fn find_an_epoch_uncommitted_only_if_intact_voters_show_it() {
        let keys = (0..7).map(|seed| SigningKey::from_seed([seed; 32]).get_public_key());
        let committee = Committee::new(ClusterId::default(), keys.collect());
        let waiting = ReplicaStatus::default();
        let (mut lost, mut committed) = (waiting.clone(), waiting.clone());
        lost.alarms
            .insert("voting_record_lost".to_owned(), String::new());
        committed.height = waiting.height.get_next();
        let check_statuses = |others: &[&ReplicaStatus]| {
            let answers = [&waiting, &waiting]
                .into_iter()
                .chain(others.iter().copied());
            let mut statuses = Vec::from_iter(answers.cloned().map(Some));
            statuses.resize(7, None);
            has_never_committed(&committee, &statuses)
        };
        assert!(check_statuses(&[&waiting]));
        assert!(!check_statuses(&[]));
        assert!(!check_statuses(&[&lost]));
        assert!(!check_statuses(&[&waiting, &committed]));
    }
}
