//! Status queries to all replicas of one cluster.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result};
use heronfield_client::BankConfig;
use heronfield_console::progress::start_spinner;
use heronfield_membership::{
    Location, fetch_committee, list_complete_replicas, read_saved_committee, resolve_locations,
    save_committee, search_conflict,
};
use heronfield_protocol::status::Phase;
use heronfield_protocol::{
    Committee, EpochConflict, Genesis, PublicKey, ReplicaIndex, ReplicaStatus, SigningKey,
};
use heronfield_replica::{
    ReplicaConfig, STATUS_TIMEOUT, StatusQueryError, describe_retirement, find_leader_index,
    query_observers, query_statuses,
};
use heronfield_setup::cluster::ClusterDirectory;
use heronfield_signer::Signer;

use super::{ReplicaReport, StatusReport};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The replicas of a cluster, and a member's key with which to query them. It follows the changes of the replicas.
#[derive(Debug)]
pub struct ClusterMonitor {
    committee: Mutex<Committee>,
    configured: Vec<Location>,
    key: Signer,
    key_file: PathBuf,
    /// Used once `key` has retired.
    fallback_key: Option<Signer>,
    /// That of a replica's configuration, unless it is unreadable. A successor may keep the TLS key.
    consensus_key: Option<PublicKey>,
}

impl ClusterMonitor {
    /// Monitors a test network.
    pub fn open_cluster(directory: &ClusterDirectory) -> Result<Self> {
        let bank = BankConfig::load_file(directory.get_bank_config_path(1)).ok();
        Ok(Self {
            fallback_key: bank.and_then(|bank| Signer::open_file(&bank.key_file).ok()),
            ..Self::open_config(&directory.get_replica_config_path(0))?
        })
    }

    /// Monitors the cluster of the `replica.toml` or `bank.toml` at `path`.
    pub fn open_config(path: &Path) -> Result<Self> {
        let read_table = || anyhow::Ok(fs::read_to_string(path)?.parse::<toml::Table>()?);
        let table = read_table().with_context(|| format!("configuration {}", path.display()))?;
        if !table.contains_key("bank_id") {
            return Self::open_replica(&ReplicaConfig::read_file(path)?);
        }
        let config = BankConfig::load_file(path)?;
        Self::read_files(
            &config.genesis_file,
            &config.key_file,
            config.list_locations(),
        )
    }

    /// Monitors the cluster of the replica `config`.
    pub fn open_replica(config: &ReplicaConfig) -> Result<Self> {
        let consensus_key = SigningKey::read_file(&config.consensus_key_file);
        Ok(Self {
            consensus_key: consensus_key.ok().map(|key| key.get_public_key()),
            ..Self::read_files(
                &config.genesis_file,
                &config.tls_key_file,
                config.list_locations(),
            )?
        })
    }

    fn read_files(genesis_path: &Path, key_file: &Path, configured: Vec<Location>) -> Result<Self> {
        let genesis = Genesis::read_file(genesis_path)?;
        anyhow::ensure!(
            configured.len() == genesis.replicas.len(),
            "the configuration lists {} replicas, but the genesis file has {}",
            configured.len(),
            genesis.replicas.len()
        );
        Ok(Self {
            committee: read_saved_committee(key_file, &genesis.build_committee()).into(),
            configured,
            key: Signer::open_file(key_file)?,
            key_file: key_file.to_owned(),
            fallback_key: None,
            consensus_key: None,
        })
    }

    /// Returns the newest known committee.
    pub fn get_committee(&self) -> Committee {
        self.committee
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .clone()
    }

    /// Returns the index that has the key as its TLS key in the newest known epoch.
    pub fn find_own_index(&self) -> Option<ReplicaIndex> {
        self.get_committee()
            .find_participant(self.key.get_public_key())
    }

    /// Returns whether the TLS key or the consensus key has been a replica's, and is not one in the newest known epoch.
    pub fn is_key_retired(&self) -> bool {
        let (committee, tls_key) = (self.get_committee(), self.key.get_public_key());
        let has_keys = |committee: &Committee| {
            committee.list_participants().any(|(_, member)| {
                member.tls_key == tls_key
                    && self
                        .consensus_key
                        .is_none_or(|key| key == member.consensus_key)
            })
        };
        !has_keys(&committee) && committee.list_committees().any(has_keys)
    }

    /// Returns the present replicas that are ready and have no gap that `is_needed`. A retired key may ask for that.
    pub fn list_successors(&self, is_needed: impl Fn(Range<u64>) -> bool) -> Vec<ReplicaIndex> {
        self.fetch_later_committee();
        list_complete_replicas(
            &self.get_committee(),
            &self.configured,
            &self.key,
            is_needed,
        )
    }

    /// Returns whether the replicas have proven a later epoch.
    fn fetch_later_committee(&self) -> bool {
        let committee = self.get_committee();
        let newest = fetch_committee(&committee, &self.configured, &self.key);
        let is_later = newest.get_epoch() > committee.get_epoch();
        // A diagnosis must work on a machine whose disk is full or read-only.
        if is_later && let Err(error) = save_committee(&self.key_file, &newest) {
            tracing::warn!("{error}");
        }
        *self
            .committee
            .lock()
            .unwrap_or_else(PoisonError::into_inner) = newest;
        is_later
    }

    /// Compares the replicas' proofs with those of the newest known committee.
    pub fn search_conflict(&self) -> Option<EpochConflict> {
        search_conflict(&self.get_committee(), &self.configured, &self.key)
    }

    fn get_query_key(&self) -> &Signer {
        let fallback_key = self.fallback_key.as_ref();
        fallback_key
            .filter(|_| self.is_key_retired())
            .unwrap_or(&self.key)
    }

    /// Queries the observers whose index satisfies `is_selected`.
    pub fn fetch_observers(
        &self,
        is_selected: impl Fn(ReplicaIndex) -> bool,
    ) -> Result<Vec<ReplicaReport>> {
        let committee = self.get_committee();
        let mut observers = committee.get_observers().clone();
        observers.retain(|&index, _| is_selected(index));
        if observers.is_empty() {
            return Ok(Vec::new());
        }
        let answers = query_observers(
            committee.get_cluster_id(),
            observers.values(),
            self.get_query_key(),
            STATUS_TIMEOUT,
        )?;
        let reports = observers
            .into_iter()
            .zip(answers)
            .map(|((index, observer), answer)| {
                let address = observer.address.map(String::from).unwrap_or_default();
                match answer {
                    Ok(status) => ReplicaReport {
                        is_leader: false,
                        ..ReplicaReport::from_status(index.into(), &address, status, &committee)
                    },
                    Err(error) => ReplicaReport::from_error(index.into(), &address, error),
                }
            });
        Ok(reports.collect())
    }

    /// Queries every voter once, in parallel, and again if they have changed. Of the observers it asks only the key's
    /// own, so that no other can delay or fail an operator's procedure.
    pub fn fetch_report(&self) -> Result<StatusReport> {
        let committee = self.get_committee();
        let locations = resolve_locations(&committee, &self.configured);
        let key = self.get_query_key();
        let answers = query_statuses(&committee, locations.clone(), key, STATUS_TIMEOUT)?;
        let suggests_change = |answer: &Result<ReplicaStatus, StatusQueryError>| match answer {
            Ok(status) => {
                status.height.get_epoch() > committee.get_epoch()
                    || status.progress.phase == Phase::Retired
            }
            Err(error) => error.may_follow_key_change(),
        };
        if answers.iter().any(suggests_change) && self.fetch_later_committee() {
            return self.fetch_report();
        }
        let statuses = Vec::from_iter(answers.iter().map(|answer| answer.as_ref().ok()));
        let leader_index = find_leader_index(&statuses, &committee);
        let replicas = answers.into_iter().zip(&locations).enumerate().map(
            |(index, (answer, Location { address, .. }))| match answer {
                Ok(status) => ReplicaReport {
                    is_leader: leader_index == Some(index),
                    ..ReplicaReport::from_status(index, address, status, &committee)
                },
                Err(error) => ReplicaReport::from_error(index, address, error),
            },
        );
        Ok(StatusReport {
            replicas: replicas.collect(),
            epoch_conflict: None,
            retirement: (self.fallback_key.is_none() && self.is_key_retired())
                .then(|| describe_retirement(&committee)),
            observers: self.fetch_observers(|index| Some(index) == self.find_own_index())?,
        })
    }

    /// Queries until `is_done` holds or `timeout` passes, and returns the last report either way.
    pub fn poll_until(
        &self,
        timeout: Duration,
        mut is_done: impl FnMut(&StatusReport) -> bool,
    ) -> Result<StatusReport> {
        let deadline = Instant::now() + timeout;
        let spinner = start_spinner("Querying the replicas");
        loop {
            let report = self.fetch_report()?;
            if is_done(&report) || Instant::now() >= deadline {
                return Ok(report);
            }
            spinner.set_message(report.summarize_readiness());
            thread::sleep(POLL_INTERVAL);
        }
    }
}
