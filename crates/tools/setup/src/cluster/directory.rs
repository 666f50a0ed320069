//! The layout of a test network's directory.
//!
//! ```text
//! genesis.json
//! accounts.csv
//! replica-N/{replica.toml, *.key, replica.pid, replica.log, data/}    N from 0
//! bank-N/{bank.toml, bank.key}                                        N from 1
//! ```

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

/// The paths inside a directory that `cluster init` writes.
#[derive(Clone, Debug)]
pub struct ClusterDirectory {
    root: PathBuf,
}

impl ClusterDirectory {
    /// Names the directory at `root`, which need not exist yet.
    pub fn new(root: impl Into<PathBuf>) -> Self {
        Self { root: root.into() }
    }

    /// Names the directory at `root` and checks that it holds a test network.
    pub fn open_existing(root: impl Into<PathBuf>) -> Result<Self> {
        let directory = Self::new(root);
        let genesis_path = directory.get_genesis_path();
        ensure!(
            genesis_path.is_file(),
            "{} is not a cluster directory: {} does not exist (create it with `heronfield cluster init`)",
            directory.root.display(),
            genesis_path.display()
        );
        Ok(directory)
    }

    /// Returns the path of the directory itself.
    pub fn get_root(&self) -> &Path {
        &self.root
    }

    /// Returns the path of `genesis.json`.
    pub fn get_genesis_path(&self) -> PathBuf {
        self.root.join("genesis.json")
    }

    /// Returns the path of `accounts.csv`, which holds the opening balances.
    pub fn get_accounts_path(&self) -> PathBuf {
        self.root.join("accounts.csv")
    }

    /// Returns the directory with all files of replica `index`.
    pub fn get_replica_directory(&self, index: usize) -> PathBuf {
        self.root.join(format!("replica-{index}"))
    }

    /// Returns the path of `replica.toml` of replica `index`.
    pub fn get_replica_config_path(&self, index: usize) -> PathBuf {
        self.get_replica_directory(index).join("replica.toml")
    }

    /// Returns the file that holds the process id of replica `index`.
    pub fn get_pid_path(&self, index: usize) -> PathBuf {
        self.get_replica_directory(index).join("replica.pid")
    }

    /// Returns the data directory of replica `index`.
    pub fn get_data_directory(&self, index: usize) -> PathBuf {
        self.get_replica_directory(index).join("data")
    }

    /// Returns the file to which [`ReplicaProcesses`](super::ReplicaProcesses) appends the
    /// standard error of replica `index`.
    pub fn get_log_path(&self, index: usize) -> PathBuf {
        self.get_replica_directory(index).join("replica.log")
    }

    /// Returns the directory with all files of bank `bank_id`.
    pub fn get_bank_directory(&self, bank_id: u32) -> PathBuf {
        self.root.join(format!("bank-{bank_id}"))
    }

    /// Returns the path of `bank.toml` of bank `bank_id`.
    pub fn get_bank_config_path(&self, bank_id: u32) -> PathBuf {
        self.get_bank_directory(bank_id).join("bank.toml")
    }

    /// Counts the consecutive `replica-N` directories.
    pub fn count_replicas(&self) -> usize {
        (0..)
            .take_while(|&index| self.get_replica_directory(index).is_dir())
            .count()
    }
}
