//! `replica.toml`: the local settings of one replica. None of them affects replicated state.

use std::collections::BTreeSet;
use std::io;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use heronfield_consensus_stage::{ConsensusConfig, InvalidSetting};
use heronfield_files::{Access, replace_file};
use heronfield_membership::{Location, read_saved_committee};
use heronfield_protocol::{Committee, Epoch, Genesis, ReplicaIndex, SigningKey};
use heronfield_state_files::epochs::read_committee;
use heronfield_storage::{DataDirectory, OsFileSystem};
use heronfield_transport::MAX_INJECTED_DELAY;
use serde::{Deserialize, Serialize};

use crate::{StateTuning, WalTuning};

/// The content of `replica.toml`. In the file, relative paths start at the file's directory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaConfig {
    /// The index at which this replica was set up. A promoted observer keeps it here, and finds its present one by its keys.
    pub index: ReplicaIndex,
    /// The genesis file.
    pub genesis_file: PathBuf,
    /// The private key that signs votes.
    pub consensus_key_file: PathBuf,
    /// The private key that authenticates connections.
    pub tls_key_file: PathBuf,
    /// Holds the WAL, the state and the archive.
    pub data_directory: PathBuf,
    /// Receives the process id once the data directory is locked.
    pub pid_file: PathBuf,
    /// The `host:port` for peers, banks and status queries.
    pub listen_address: String,
    /// The `host:port` of the metrics, health and status page. It has no authentication.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub monitoring_address: Option<String>,
    /// What happens to history that leaves the state.
    #[serde(default)]
    pub archive: ArchivePolicy,
    /// The number of threads that serve banks. The default follows the number of cores.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bank_thread_count: Option<NonZeroUsize>,
    /// The upper limit of the pause between two reads of a follower's bank connections, which makes
    /// signature batches larger. The default is 2,000; 0 reads at once. See `journal/decisions/transport.md`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_input_interval_us: Option<u16>,
    /// How long ordering polls before it sleeps, while commits are fast and frequent. That saves about
    /// 0.5 ms for up to half a core. The default is 300, or 0 with fewer than 16 cores, where other
    /// threads need that core; set it there if one is spare. See `journal/decisions/latency.md`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub busy_poll_us: Option<u16>,
    /// Observers and up to f voters, such as one whose keys are stolen, with which this replica exchanges nothing but its status.
    #[serde(default, skip_serializing_if = "is_default")]
    pub blocked_peers: BTreeSet<ReplicaIndex>,
    /// Every replica of the genesis file in index order. An address that governance has set replaces its entry.
    pub replicas: Vec<ReplicaAddress>,
    /// The limits of the ordering stage.
    #[serde(default, skip_serializing_if = "is_default")]
    pub consensus: ConsensusConfig,
    /// The sizes of the WAL.
    #[serde(default, skip_serializing_if = "is_default")]
    pub wal: WalTuning,
    /// The rates and sizes of the state stages.
    #[serde(default, skip_serializing_if = "is_default")]
    pub state: StateTuning,
    /// The file that [`Self::read_file`] has read, in which a running replica follows `replicas` and `blocked_peers`.
    #[serde(skip)]
    pub file_path: Option<PathBuf>,
}

/// How to reach one replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaAddress {
    /// `host:port`.
    pub address: String,
    /// The one-way delay added in both directions, for test networks. The lower index dials, so its
    /// value applies to the pair.
    #[serde(default, skip_serializing_if = "is_default")]
    pub injected_delay_us: u64,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// What happens to history that leaves the state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ArchivePolicy {
    /// Move it to the archive directory.
    #[default]
    Keep,
    /// Delete it. For test networks.
    Discard,
}

/// Why a configuration cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ConfigError {
    #[error("replica configuration {}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
    #[error(
        "the configuration lists {actual_count} replicas, but the genesis file has {expected_count}"
    )]
    ReplicaCount {
        actual_count: usize,
        expected_count: usize,
    },
    #[error("index={index} must be below replica_count={replica_count}")]
    Index {
        index: ReplicaIndex,
        replica_count: usize,
    },
    #[error("blocked_peers has index={0}, which is not that of another replica")]
    BlockedPeer(ReplicaIndex),
    #[error(transparent)]
    Consensus(#[from] InvalidSetting),
    #[error("blocked_peers has {peer_count} indexes, but a quorum allows at most {fault_limit}")]
    BlockedPeerCount {
        peer_count: usize,
        fault_limit: usize,
    },
    #[error("injected_delay_us={0} exceeds the limit of {MAX_INJECTED_DELAY:?}")]
    InjectedDelay(u64),
    #[error("key file {} does not hold the key that the genesis file or an epoch proof lists for replica {index}; a newly admitted key needs its proof, from a running peer at a configured address or from a present epochs.json beside the keys", path.display())]
    KeyMismatch { path: PathBuf, index: ReplicaIndex },
    #[error(transparent)]
    KeyFile(io::Error),
}

/// The private keys of a replica.
pub struct ReplicaKeys {
    /// Signs votes.
    pub consensus_key: SigningKey,
    /// Authenticates connections.
    pub tls_key: SigningKey,
    /// The newest known committee in which the replica has these keys.
    pub committee: Committee,
    /// Its index in that committee.
    pub index: ReplicaIndex,
}

impl ReplicaConfig {
    /// Returns the standard layout, with every file beside `replica.toml`.
    pub fn new(
        index: ReplicaIndex,
        genesis_file: PathBuf,
        listen_address: String,
        replicas: Vec<ReplicaAddress>,
    ) -> Self {
        Self {
            index,
            genesis_file,
            consensus_key_file: "consensus.key".into(),
            tls_key_file: "tls.key".into(),
            data_directory: "data".into(),
            pid_file: "replica.pid".into(),
            listen_address,
            monitoring_address: None,
            archive: ArchivePolicy::default(),
            bank_thread_count: None,
            max_input_interval_us: None,
            busy_poll_us: None,
            blocked_peers: BTreeSet::new(),
            replicas,
            consensus: ConsensusConfig::default(),
            wal: WalTuning::default(),
            state: StateTuning::default(),
            file_path: None,
        }
    }

    /// Reads the file `path` and resolves its relative paths against the file's directory.
    pub fn read_file(path: &Path) -> Result<Self, ConfigError> {
        let config: Self = std::fs::read_to_string(path)
            .and_then(|text| toml::from_str(&text).map_err(io::Error::other))
            .map_err(|cause| ConfigError::File {
                path: path.to_owned(),
                cause,
            })?;
        Ok(config.resolve_paths(path))
    }

    /// Returns the configuration as it would be read from the file `path`.
    pub fn resolve_paths(mut self, path: &Path) -> Self {
        let directory = path.parent().unwrap_or(Path::new(""));
        for field in [
            &mut self.genesis_file,
            &mut self.consensus_key_file,
            &mut self.tls_key_file,
            &mut self.data_directory,
            &mut self.pid_file,
        ] {
            *field = directory.join(&field);
        }
        self.file_path = Some(path.to_owned());
        self
    }

    /// Writes the file `path`, with the paths exactly as they are.
    pub fn write_file(&self, path: &Path) -> Result<(), ConfigError> {
        toml::to_string(self)
            .map_err(io::Error::other)
            .and_then(|text| replace_file(path, Access::Public, text))
            .map_err(|cause| ConfigError::File {
                path: path.to_owned(),
                cause,
            })
    }

    /// Checks `replicas` and `blocked_peers` for the network of `committee`.
    pub(crate) fn check_peers(&self, committee: &Committee) -> Result<(), ConfigError> {
        // No proposal may make an unchanged file invalid, so `blocked_peers` need only fit the largest epoch.
        let counts = committee
            .list_committees()
            .map(Committee::get_replica_count);
        let replica_count = counts.max().unwrap_or_default();
        let expected_count = committee
            .find_committee(Epoch(0))
            .map_or(replica_count, Committee::get_replica_count);
        if self.replicas.len() != expected_count {
            return Err(ConfigError::ReplicaCount {
                actual_count: self.replicas.len(),
                expected_count,
            });
        }
        if let Some(replica) = self
            .replicas
            .iter()
            .find(|replica| replica.get_injected_delay() > MAX_INJECTED_DELAY)
        {
            return Err(ConfigError::InjectedDelay(replica.injected_delay_us));
        }
        let blocked_voters = self.blocked_peers.iter().filter(|peer| !peer.is_observer());
        let is_invalid =
            |peer: &&ReplicaIndex| **peer == self.index || usize::from(**peer) >= replica_count;
        if let Some(&peer) = blocked_voters.clone().find(is_invalid) {
            return Err(ConfigError::BlockedPeer(peer));
        }
        let (peer_count, fault_limit) = (blocked_voters.count(), replica_count / 3);
        if peer_count > fault_limit {
            return Err(ConfigError::BlockedPeerCount {
                peer_count,
                fault_limit,
            });
        }
        Ok(())
    }

    /// Returns the newest committee whose proofs are saved beside the TLS key or in the state directory.
    pub fn read_committee(&self, genesis: &Genesis) -> Committee {
        let saved = read_saved_committee(&self.tls_key_file, &genesis.build_committee());
        // Whatever opens the state reports its errors.
        let state_path = DataDirectory::locate_state(&self.data_directory);
        read_committee(&OsFileSystem, &state_path, &saved).unwrap_or(saved)
    }

    /// Returns the configured locations of the replicas.
    pub fn list_locations(&self) -> Vec<Location> {
        self.replicas.iter().map(Location::from).collect()
    }

    /// Checks the configuration against the newest saved committee, then reads the key files and checks that they
    /// are this replica's in that epoch or an earlier one.
    pub fn load_keys(&self, genesis: &Genesis) -> Result<ReplicaKeys, ConfigError> {
        self.load_keys_for(&self.read_committee(genesis))
    }

    pub(crate) fn load_keys_for(&self, newest: &Committee) -> Result<ReplicaKeys, ConfigError> {
        let (index, replica_count) = (self.index, newest.get_replica_count());
        self.check_peers(newest)?;
        self.consensus.validate_settings()?;
        let members = Vec::from_iter(newest.list_committees().flat_map(|committee| {
            let participants = committee.list_participants();
            participants
                .filter(|&(other, _)| other == index || index.is_observer())
                .map(move |(index, member)| ((committee, index), member))
        }));
        if members.is_empty() {
            return Err(ConfigError::Index {
                index,
                replica_count,
            });
        }
        let read_key = |path| SigningKey::read_file(path).map_err(ConfigError::KeyFile);
        let report_mismatch = |path: &Path| ConfigError::KeyMismatch {
            path: path.to_owned(),
            index,
        };
        let consensus_key = read_key(&self.consensus_key_file)?;
        let mut candidates = members
            .into_iter()
            .filter(|(_, member)| member.consensus_key == consensus_key.get_public_key())
            .peekable();
        candidates
            .peek()
            .ok_or_else(|| report_mismatch(&self.consensus_key_file))?;
        let tls_key = read_key(&self.tls_key_file)?;
        let ((committee, index), _) = candidates
            .find(|(_, member)| member.tls_key == tls_key.get_public_key())
            .ok_or_else(|| report_mismatch(&self.tls_key_file))?;
        Ok(ReplicaKeys {
            consensus_key,
            tls_key,
            committee: committee.clone(),
            index,
        })
    }

    /// Returns whether any entry of `replicas` has an injected delay, which only a test network does.
    /// The matrix of delays is symmetric, so this holds for every replica to which a link is delayed.
    pub(crate) fn has_injected_delay(&self) -> bool {
        self.replicas
            .iter()
            .any(|replica| replica.injected_delay_us > 0)
    }
}

impl ReplicaAddress {
    /// Returns the injected one-way delay.
    pub fn get_injected_delay(&self) -> Duration {
        Duration::from_micros(self.injected_delay_us)
    }
}

impl From<&ReplicaAddress> for Location {
    fn from(replica: &ReplicaAddress) -> Self {
        Self {
            address: replica.address.clone(),
            delay: replica.get_injected_delay(),
        }
    }
}

impl From<Location> for ReplicaAddress {
    fn from(location: Location) -> Self {
        Self {
            address: location.address,
            injected_delay_us: location.delay.as_micros() as u64,
        }
    }
}
