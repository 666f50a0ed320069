//! Status queries to all replicas of one cluster.

use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result};
use heronfield_client::BankConfig;
use heronfield_console::progress::start_spinner;
use heronfield_protocol::{Committee, Genesis, SigningKey};
use heronfield_replica::{
    ReplicaAddress, ReplicaConfig, STATUS_TIMEOUT, find_leader_index, query_statuses,
};
use heronfield_setup::cluster::ClusterDirectory;

use super::{ReplicaReport, StatusReport};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The addresses of a cluster's replicas, and a member's key with which to query them.
#[derive(Debug)]
pub struct ClusterMonitor {
    genesis: Genesis,
    committee: Committee,
    addresses: Vec<ReplicaAddress>,
    key: SigningKey,
}

impl ClusterMonitor {
    /// Monitors a test network.
    pub fn open_cluster(directory: &ClusterDirectory) -> Result<Self> {
        Self::open_config(&directory.get_replica_config_path(0))
    }

    /// Monitors the cluster of the `replica.toml` or `bank.toml` at `path`.
    pub fn open_config(path: &Path) -> Result<Self> {
        let read_table = || anyhow::Ok(fs::read_to_string(path)?.parse::<toml::Table>()?);
        let table = read_table().with_context(|| format!("configuration {}", path.display()))?;
        if !table.contains_key("bank_id") {
            return Self::open_replica(&ReplicaConfig::read_file(path)?);
        }
        let config = BankConfig::load_file(path)?;
        let addresses = config.replicas.into_iter().map(|replica| ReplicaAddress {
            address: replica.address,
            injected_delay_us: replica.delay_us,
        });
        Self::read_files(&config.genesis_file, &config.key_file, addresses.collect())
    }

    /// Monitors the cluster of the replica `config`.
    pub fn open_replica(config: &ReplicaConfig) -> Result<Self> {
        Self::read_files(
            &config.genesis_file,
            &config.tls_key_file,
            config.replicas.clone(),
        )
    }

    fn read_files(
        genesis_path: &Path,
        key_path: &Path,
        addresses: Vec<ReplicaAddress>,
    ) -> Result<Self> {
        let genesis = Genesis::read_file(genesis_path)?;
        anyhow::ensure!(
            addresses.len() == genesis.replicas.len(),
            "the configuration lists {} replicas, but the genesis file has {}",
            addresses.len(),
            genesis.replicas.len()
        );
        let key = SigningKey::read_file(key_path)?;
        Ok(Self {
            committee: genesis.build_committee(),
            genesis,
            addresses,
            key,
        })
    }

    /// Returns the replica set.
    pub fn get_committee(&self) -> &Committee {
        &self.committee
    }

    /// Queries every replica once, in parallel.
    pub fn fetch_report(&self) -> Result<StatusReport> {
        let answers = query_statuses(
            &self.genesis,
            &self.committee,
            self.addresses.clone(),
            &self.key,
            STATUS_TIMEOUT,
        )?;
        let statuses = Vec::from_iter(answers.iter().map(|answer| answer.as_ref().ok()));
        let leader_index = find_leader_index(&statuses, &self.committee);
        let replicas = answers.into_iter().zip(&self.addresses).enumerate().map(
            |(index, (answer, ReplicaAddress { address, .. }))| match answer {
                Ok(status) => ReplicaReport {
                    is_leader: leader_index == Some(index),
                    ..ReplicaReport::from_status(index, address, status, &self.committee)
                },
                Err(error) => ReplicaReport::from_error(index, address, error),
            },
        );
        Ok(StatusReport {
            replicas: replicas.collect(),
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
