//! The genesis file: everything that all members must agree on before the first block.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};

use borsh::BorshSerialize;
use heronfield_files::{Access, replace_file};
use serde::{Deserialize, Serialize};

pub use crate::MAX_REPLICA_COUNT;
use crate::merkle::FAN_OUT;
use crate::{
    AccountId, BankId, Checkpoint, ClusterId, Committee, Currency, Digest, Parameters, PublicKey,
    RulesVersion, Timestamp,
};

/// The newest format of the genesis file. Version 2 has no `rules_version`, and version 1 no `time_zone` either.
const FORMAT_VERSION: u32 = 3;
/// The most Merkle levels between a record and its segment.
const MAX_SEGMENT_HEIGHT: u32 = 9;

/// The public keys of one replica.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisReplica {
    /// Signs votes.
    pub consensus_key: PublicKey,
    /// Authenticates connections.
    pub tls_key: PublicKey,
    /// Approves governance operations. The replica does not hold its private half.
    pub operator_key: PublicKey,
}

/// A founding member bank.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisBank {
    /// The member id.
    pub bank_id: BankId,
    /// The bank's first key, for requests and connections.
    pub public_key: PublicKey,
    /// The bank's first key for payment details. A bank without one publishes it later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(serialize_with = "serialize_encryption_key")]
    pub encryption_key: Option<crate::EncryptionKey>,
    /// The ISO 9362 code with which the bank starts in the [directory](crate::directory).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bic: Option<crate::Bic>,
    /// Per currency, the account that settles ISO 20022 payments which name only the bank.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub settlement_accounts: BTreeMap<Currency, AccountId>,
}

/// An absent key adds no bytes, so the files of earlier releases keep their fingerprints. The tag of a
/// present one differs from both tags of the option that follows.
fn serialize_encryption_key(
    key: &Option<crate::EncryptionKey>,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    key.map_or(Ok(()), |key| {
        BorshSerialize::serialize(&(2_u8, key.0), writer)
    })
}

impl GenesisBank {
    /// Returns a bank without an encryption key, a BIC or settlement accounts.
    pub fn new(bank_id: BankId, public_key: PublicKey) -> Self {
        Self {
            bank_id,
            public_key,
            encryption_key: None,
            bic: None,
            settlement_accounts: BTreeMap::new(),
        }
    }
}

/// The content of the genesis file. Its digest is the [`ClusterId`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// 3 with a `rules_version`, otherwise 2 with a `time_zone` and 1 without.
    pub format_version: u32,
    /// The timestamp of the genesis block.
    pub timestamp: Timestamp,
    /// The root of the opening state.
    pub state_root: Digest,
    /// The replicated settings.
    pub parameters: Parameters,
    /// The replicas, in index order.
    pub replicas: Vec<GenesisReplica>,
    /// The founding banks.
    pub banks: Vec<GenesisBank>,
    /// The IANA name of the business time zone, in which gateways read ISO 20022 dates and times.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(serialize_with = "crate::compat::serialize_if_present")]
    pub time_zone: Option<String>,
    /// The rules of epoch 0, if they are later than [`RulesVersion::V4`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(serialize_with = "crate::compat::serialize_if_present")]
    pub rules_version: Option<RulesVersion>,
}

/// Why a genesis file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum GenesisError {
    /// The file cannot be read, written or parsed.
    #[error("genesis file {path}: {error}")]
    File {
        /// The path of the file.
        path: PathBuf,
        /// The cause.
        error: io::Error,
    },
    /// The file is from another version of the software.
    #[error("genesis format_version is {0}, but this program supports 1 to {FORMAT_VERSION}")]
    FormatVersion(u32),
    /// The presence of `time_zone` does not match the version.
    #[error(
        "genesis time_zone is required in format_version 2 and not allowed in format_version 1"
    )]
    TimeZone,
    /// The presence of `rules_version` does not match the version.
    #[error(
        "genesis rules_version is required in format_version 3 and not allowed in earlier ones"
    )]
    MisplacedRulesVersion,
    /// A network cannot start with these rules.
    #[error(
        "genesis rules_version is {0}, but this program supports 5 to {max}",
        max = RulesVersion::CURRENT
    )]
    RulesVersion(RulesVersion),
    /// The number of replicas is not 3f+1.
    #[error(
        "replica_count is {0}, expected 3f+1 between 4 and {MAX_REPLICA_COUNT} (4, 7, 10, ...)"
    )]
    ReplicaCount(usize),
    /// One key has two roles or two owners.
    #[error("public key {0} appears twice in the genesis file")]
    DuplicateKey(PublicKey),
    /// Anyone can sign for a key.
    #[error("public key {0} in the genesis file has small order, so anyone can sign for it")]
    WeakKey(PublicKey),
    /// A bank id is reserved or repeated.
    #[error("bank_id {0} is reserved or appears twice in the genesis file")]
    BankId(BankId),
    /// A segment would not be one Merkle subtree, or could exceed 2 GiB.
    #[error("segment_record_count is {0}, expected a power of 4 from 4 to 262144")]
    SegmentRecordCount(u64),
    /// The runs of the id index would not nest, or their offsets would overflow.
    #[error("id_span_segment_count is {count}, expected a power of 4 up to {max_count}")]
    IdSpanSegmentCount {
        /// The parameter.
        count: u64,
        /// Its limit for this `segment_record_count`.
        max_count: u64,
    },
    /// A parameter is zero.
    #[error("genesis parameter {0} must be positive")]
    ZeroParameter(&'static str),
}

impl Genesis {
    /// Returns a genesis with the newest rules and without a time zone. Its `state_root` is zero until the caller
    /// has built the opening state.
    pub fn new(
        timestamp: Timestamp,
        parameters: Parameters,
        replicas: Vec<GenesisReplica>,
        banks: Vec<GenesisBank>,
    ) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            timestamp,
            state_root: Digest::default(),
            parameters,
            replicas,
            banks,
            time_zone: None,
            rules_version: Some(RulesVersion::CURRENT),
        }
    }

    /// Names the business time zone, which changes the fingerprint.
    pub fn set_time_zone(&mut self, name: String) {
        self.time_zone = Some(name);
        self.select_format_version();
    }

    /// Sets the rules of epoch 0, which changes the fingerprint. Release 0.4 can read a file with [`RulesVersion::V4`].
    pub fn set_rules_version(&mut self, version: RulesVersion) {
        self.rules_version = (version != RulesVersion::V4).then_some(version);
        self.select_format_version();
    }

    /// Returns the rules of epoch 0.
    pub fn get_rules_version(&self) -> RulesVersion {
        self.rules_version.unwrap_or(RulesVersion::V4)
    }

    fn select_format_version(&mut self) {
        self.format_version = match (self.rules_version, &self.time_zone) {
            (Some(_), _) => FORMAT_VERSION,
            (None, Some(_)) => 2,
            (None, None) => 1,
        };
    }

    /// Reads and validates a genesis file.
    pub fn read_file(path: &Path) -> Result<Self, GenesisError> {
        #[derive(Deserialize)]
        struct Version {
            format_version: u32,
        }
        let add_path = |error| GenesisError::File {
            path: path.to_owned(),
            error,
        };
        let bytes = std::fs::read(path).map_err(add_path)?;
        if let Ok(Version { format_version }) = serde_json::from_slice(&bytes) {
            check_format_version(format_version)?;
        }
        let genesis: Self =
            serde_json::from_slice(&bytes).map_err(|error| add_path(error.into()))?;
        genesis.validate_fields()?;
        Ok(genesis)
    }

    /// Validates the content and writes it as JSON.
    pub fn write_file(&self, path: &Path) -> Result<(), GenesisError> {
        self.validate_fields()?;
        serde_json::to_vec_pretty(self)
            .map_err(io::Error::from)
            .and_then(|bytes| replace_file(path, Access::Public, bytes))
            .map_err(|error| GenesisError::File {
                path: path.to_owned(),
                error,
            })
    }

    /// Checks the version, the replica count, the parameters and that keys and ids are unique.
    pub fn validate_fields(&self) -> Result<(), GenesisError> {
        check_format_version(self.format_version)?;
        if self.format_version < 3 && self.time_zone.is_none() != (self.format_version == 1) {
            return Err(GenesisError::TimeZone);
        }
        if self.rules_version.is_some() != (self.format_version >= 3) {
            return Err(GenesisError::MisplacedRulesVersion);
        }
        if let Some(version) = self.rules_version
            && !(RulesVersion::V5..=RulesVersion::CURRENT).contains(&version)
        {
            return Err(GenesisError::RulesVersion(version));
        }
        let replica_count = self.replicas.len();
        if replica_count % 3 != 1 || !(4..=MAX_REPLICA_COUNT).contains(&replica_count) {
            return Err(GenesisError::ReplicaCount(replica_count));
        }
        let parameters = &self.parameters;
        for (name, value) in [
            (
                "checkpoint_operation_count",
                parameters.checkpoint_operation_count,
            ),
            ("checkpoint_interval_us", parameters.checkpoint_interval_us),
            ("checkpoint_block_count", parameters.checkpoint_block_count),
            (
                "max_request_lifetime_us",
                parameters.max_request_lifetime_us,
            ),
            ("retention_bytes", parameters.retention_bytes),
            ("segment_record_count", parameters.segment_record_count),
            ("read_budget_us", parameters.read_budget_us),
        ] {
            if value == 0 {
                return Err(GenesisError::ZeroParameter(name));
            }
        }
        let count = parameters.segment_record_count;
        if !(1..=MAX_SEGMENT_HEIGHT).any(|height| (FAN_OUT as u64).pow(height) == count) {
            return Err(GenesisError::SegmentRecordCount(count));
        }
        let (span_count, max_count) = (
            parameters.id_span_segment_count,
            Parameters::MAX_ID_SPAN_RECORD_COUNT / count,
        );
        if !span_count.is_power_of_two() || span_count.ilog2() % 2 == 1 || span_count > max_count {
            return Err(GenesisError::IdSpanSegmentCount {
                count: span_count,
                max_count,
            });
        }
        let mut bank_ids = HashSet::from([BankId::OPERATORS]);
        if let Some(bank) = self
            .banks
            .iter()
            .find(|bank| !bank_ids.insert(bank.bank_id))
        {
            return Err(GenesisError::BankId(bank.bank_id));
        }
        let mut keys = HashSet::new();
        self.replicas
            .iter()
            .flat_map(|replica| [replica.consensus_key, replica.tls_key, replica.operator_key])
            .chain(self.banks.iter().map(|bank| bank.public_key))
            .try_for_each(|key| {
                if key.has_small_order() {
                    return Err(GenesisError::WeakKey(key));
                }
                keys.insert(key)
                    .then_some(())
                    .ok_or(GenesisError::DuplicateKey(key))
            })
    }

    /// Hashes the content. The result is the fingerprint that members compare.
    pub fn compute_cluster_id(&self) -> ClusterId {
        ClusterId(Digest::compute_encoded("heronfield/genesis", self))
    }

    /// Builds the committee of epoch 0. This hashes the whole content, so a process does it once and passes the result on.
    pub fn build_committee(&self) -> Committee {
        let members = self.replicas.iter().map(Into::into);
        Committee::from_members(self.compute_cluster_id(), members.collect())
            .with_rules_version(self.get_rules_version())
    }

    /// Builds checkpoint 0, which describes the opening state. `committee` is one of this network.
    pub fn build_checkpoint(&self, committee: &Committee) -> Checkpoint {
        Checkpoint {
            number: 0,
            block: committee
                .list_committees()
                .last()
                .unwrap_or(committee)
                .get_start_block(),
            timestamp: self.timestamp,
            state_root: self.state_root,
        }
    }
}

fn check_format_version(format_version: u32) -> Result<(), GenesisError> {
    if (1..=FORMAT_VERSION).contains(&format_version) {
        Ok(())
    } else {
        Err(GenesisError::FormatVersion(format_version))
    }
}
