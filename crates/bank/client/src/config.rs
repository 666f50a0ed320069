//! `bank.toml`: who the bank is and where the replicas are.
//!
//! ```toml
//! bank_id = 1
//! key_file = "bank.key"             # relative to this file
//! genesis_file = "../genesis.json"
//!
//! [[replicas]]                      # one table per replica, in the order of the genesis file
//! address = "replica-0.example.net:7400"
//! delay_us = 10000                  # test networks only
//! ```

use std::io;
use std::path::{Path, PathBuf};

use heronfield_files::{Access, replace_file};
use heronfield_protocol::BankId;
use heronfield_protocol::genesis::GenesisError;
use heronfield_transport::TransportError;
use serde::{Deserialize, Serialize};

/// The content of `bank.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BankConfig {
    /// The bank; 0 for an operator.
    pub bank_id: BankId,
    /// The key that signs requests and authenticates connections: its secret, or its [location](heronfield_signer::Pkcs11Settings) in an HSM.
    pub key_file: PathBuf,
    /// The genesis file, which names the replicas' keys.
    pub genesis_file: PathBuf,
    /// How many replicas beyond f+1 send each page of the feed immediately. With f, faulty replicas
    /// cannot delay a page; with the default of 0 they can, by up to a second, until they are replaced.
    /// Each spare adds a third to the messages of a feed (`journal/decisions/live-feeds.md`).
    #[serde(default, skip_serializing_if = "is_default")]
    pub spare_feed_replica_count: usize,
    /// The IANA name of the business time zone, for a network whose genesis file names none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_zone: Option<String>,
    /// The text of CSV files that `submit` does not ask about.
    #[serde(default, skip_serializing_if = "is_default")]
    pub csv: CsvSettings,
    /// The replicas, in index order.
    pub replicas: Vec<ReplicaEndpoint>,
}

/// The table `[csv]`: text that has no effect on the bank's payments.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CsvSettings {
    /// Names of columns, in either letter case.
    pub ignored_columns: Vec<String>,
    /// Exact titles.
    pub ignored_titles: Vec<String>,
}

/// Where to reach one replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaEndpoint {
    /// `host:port`.
    pub address: String,
    /// Injected one-way delay, for test networks.
    #[serde(default, skip_serializing_if = "is_default")]
    pub delay_us: u64,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Why a client cannot start.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// The configuration file cannot be read, parsed or written.
    #[error("bank configuration {path}: {error}")]
    File {
        /// The path of the file.
        path: PathBuf,
        /// The cause.
        error: io::Error,
    },
    /// The genesis file cannot be used.
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    /// The configuration and the genesis file disagree.
    #[error(
        "the configuration lists {configured_count} replicas, but the genesis file has {expected_count}"
    )]
    ReplicaCount {
        /// The number of `[[replicas]]` tables.
        configured_count: usize,
        /// The number of replicas in the genesis file.
        expected_count: usize,
    },
    /// A network thread or the TLS identity cannot be created.
    #[error(transparent)]
    Transport(#[from] TransportError),
    /// The key file cannot be read.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl BankConfig {
    /// Reads the file at `path` and resolves its paths against the file's directory.
    pub fn load_file(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let path = path.as_ref();
        let mut config: Self = std::fs::read_to_string(path)
            .and_then(|text| toml::from_str(&text).map_err(io::Error::other))
            .map_err(|error| ConfigError::File {
                path: path.to_owned(),
                error,
            })?;
        let directory = path.parent().unwrap_or(Path::new(""));
        config.key_file = directory.join(&config.key_file);
        config.genesis_file = directory.join(&config.genesis_file);
        Ok(config)
    }

    /// Writes the configuration to `path`, with its paths as they are.
    pub fn write_file(&self, path: &Path) -> Result<(), ConfigError> {
        toml::to_string(self)
            .map_err(io::Error::other)
            .and_then(|text| replace_file(path, Access::Public, text))
            .map_err(|error| ConfigError::File {
                path: path.to_owned(),
                error,
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resolve_paths_against_the_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("bank.toml");
        let replicas = vec![ReplicaEndpoint {
            address: "localhost:7400".into(),
            delay_us: 10,
        }];
        let written = BankConfig {
            bank_id: BankId(3),
            key_file: "bank.key".into(),
            genesis_file: "/etc/genesis.json".into(),
            spare_feed_replica_count: 0,
            csv: Default::default(),
            time_zone: None,
            replicas,
        };
        written.write_file(&path).unwrap();
        let expected = BankConfig {
            key_file: directory.path().join("bank.key"),
            ..written
        };
        assert_eq!(BankConfig::load_file(&path).unwrap(), expected);
    }

    #[test]
    fn name_file_and_unknown_field() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("bank.toml");
        std::fs::write(&path, "bank = 1").unwrap();
        let message = BankConfig::load_file(&path).unwrap_err().to_string();
        assert!(
            message.contains("bank.toml") && message.contains("unknown field `bank`"),
            "{message}"
        );
    }
}
