//! `keys`: a member's private keys and its public descriptor.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use heronfield_client::payments::Keyring;
use heronfield_console::Output;
use heronfield_console::json_file::create_json_file;
use heronfield_console::parsers::parse_bank_id;
use heronfield_files::{Access, create_private_directories};
use heronfield_formats::governance::ReplicaKeys;
use heronfield_formats::identity::parse_public_key;
use heronfield_membership::FoundingMarker;
use heronfield_protocol::{
    BankId, Bic, Digest, GenesisBank, GenesisReplica, PublicKey, SigningKey,
};
use heronfield_signer::Signer;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::hsm_options::HsmOptions;
use crate::unfinished_run::UnfinishedRun;

pub(super) const CONSENSUS_KEY_NAME: &str = "consensus.key";
pub(super) const OPERATOR_KEY_NAME: &str = "operator.key";
pub(super) const BANK_KEY_NAME: &str = "bank.key";
pub(super) const TLS_KEY_NAME: &str = "tls.key";
pub(super) const DESCRIPTOR_NAME: &str = "descriptor.json";

/// The subcommands of `keys`.
#[derive(Debug, Subcommand)]
pub enum KeysCommand {
    /// Generate an operator's consensus, TLS and operator keys, and a public descriptor
    #[command(after_help = "Example:\n  heronfield keys replica /var/lib/heronfield")]
    Replica {
        /// The replica's directory, created if missing
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        /// The keys that a rotation keeps.
        #[command(flatten)]
        kept_keys: Box<KeptKeys>,
        /// The HSM for the operator key.
        #[command(flatten)]
        hsm: HsmOptions,
    },
    /// Generate a bank's key and a public descriptor
    #[command(
        after_help = "Example:\n  heronfield keys bank my-bank --bank-id 17 --bic DEUTDEFFXXX"
    )]
    Bank {
        /// The bank's directory, created if missing
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        /// The bank's member id
        #[arg(long, value_name = "ID", value_parser = parse_bank_id)]
        bank_id: BankId,
        /// The bank's ISO 9362 code, by which ISO 20022 messages name it
        #[arg(long)]
        bic: Option<Bic>,
        /// The HSM for the bank's key.
        #[command(flatten)]
        hsm: HsmOptions,
    },
    /// Show the public key of a key file
    #[command(after_help = "Example:\n  heronfield keys show my-bank/bank.key")]
    Show {
        /// The private key
        #[arg(value_name = "FILE")]
        key_file: PathBuf,
    },
}

/// The present keys of a replica that rotates only the others.
#[derive(Debug, Args)]
pub struct KeptKeys {
    /// Keep this present consensus key instead of generating one
    #[arg(long = "keep-consensus-key", value_name = "HEX", value_parser = parse_public_key)]
    consensus_key: Option<PublicKey>,
    /// Keep this present TLS key instead of generating one
    #[arg(long = "keep-tls-key", value_name = "HEX", value_parser = parse_public_key)]
    tls_key: Option<PublicKey>,
    /// Keep this present operator key instead of generating one
    #[arg(long = "keep-operator-key", value_name = "HEX", value_parser = parse_public_key)]
    operator_key: Option<PublicKey>,
}

impl KeysCommand {
    /// Runs the subcommand and prints its result to `output`.
    pub fn run_command(self, output: &Output) -> Result<()> {
        let (run, descriptor, directory) = match self {
            Self::Replica {
                directory,
                kept_keys,
                hsm,
            } => {
                let run = start_key_run(
                    &directory,
                    &[CONSENSUS_KEY_NAME, TLS_KEY_NAME, OPERATOR_KEY_NAME],
                )?;
                if kept_keys.operator_key.is_none() {
                    hsm.create_key_file(&directory.join(OPERATOR_KEY_NAME))?;
                }
                let keys = generate_proven_keys(&directory, &kept_keys)?;
                if kept_keys.consensus_key.is_none() {
                    FoundingMarker::create_file(&directory, keys.consensus_key)?;
                }
                (run, Descriptor::Replica(keys.into()), directory)
            }
            Self::Bank {
                directory,
                bank_id,
                bic,
                hsm,
            } => {
                let run = start_key_run(&directory, &[BANK_KEY_NAME])?;
                hsm.create_key_file(&directory.join(BANK_KEY_NAME))?;
                let bank = generate_bank_keys(&directory, bank_id, None)?;
                (
                    run,
                    Descriptor::Bank(GenesisBank { bic, ..bank }),
                    directory,
                )
            }
            Self::Show { key_file } => {
                let public_key = Signer::open_file(&key_file)?.get_public_key();
                return output.print_result(&json!({ "public_key": public_key }), public_key);
            }
        };
        let path = directory.join(DESCRIPTOR_NAME);
        // Only an interrupted run can have left one.
        if path.is_file() {
            std::fs::remove_file(&path)?;
        }
        create_json_file(&path, Access::Public, &descriptor)?;
        run.finish_run()?;
        output.print_result(
            &json!({ "descriptor_file": path, "descriptor": descriptor }),
            format!(
                "Publish {}. The .key files beside it are private.",
                path.display()
            ),
        )
    }
}

/// Refuses a `directory` with a descriptor or one of `key_names`, unless an interrupted run left them.
fn start_key_run(directory: &Path, key_names: &[&str]) -> Result<UnfinishedRun> {
    UnfinishedRun::start_run(directory, key_names[0], || {
        for name in key_names.iter().chain(&[DESCRIPTOR_NAME]) {
            let path = directory.join(name);
            ensure!(
                !path.exists(),
                "cannot create {}: File exists",
                path.display()
            );
        }
        Ok(())
    })
}

/// The public part of a member: its entry in the genesis file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Descriptor {
    /// An operator and its replica.
    Replica(Box<ReplicaKeys>),
    /// A member bank.
    Bank(GenesisBank),
}

/// Writes a new consensus, TLS and operator key into `directory`. Keeps an existing key.
///
/// The keys are random, or in a test network derived from `seed` and the name of `directory`.
pub fn generate_replica_keys(directory: &Path, seed: Option<Digest>) -> Result<GenesisReplica> {
    Ok(GenesisReplica {
        consensus_key: generate_key(directory, CONSENSUS_KEY_NAME, seed)?,
        tls_key: generate_key(directory, TLS_KEY_NAME, seed)?,
        operator_key: generate_key(directory, OPERATOR_KEY_NAME, seed)?,
    })
}

/// Writes the keys that `kept_keys` lacks into `directory`, and has each prove its possession.
fn generate_proven_keys(directory: &Path, kept_keys: &KeptKeys) -> Result<ReplicaKeys> {
    let roles = [
        (CONSENSUS_KEY_NAME, kept_keys.consensus_key),
        (TLS_KEY_NAME, kept_keys.tls_key),
        (OPERATOR_KEY_NAME, kept_keys.operator_key),
    ];
    let [consensus_key, tls_key, operator_key] = roles
        .map(|(name, kept_key)| kept_key.map_or_else(|| generate_key(directory, name, None), Ok));
    ReplicaKeys::sign_keys(
        [consensus_key?, tls_key?, operator_key?],
        |role, message| match roles[role] {
            (name, None) => Ok(Some(
                Signer::open_file(&directory.join(name))?.sign_message(message)?,
            )),
            (_, Some(_)) => Ok(None),
        },
    )
}

/// Writes a new signing key and encryption key into `directory`. Keeps an existing key. See [`generate_replica_keys`] for `seed`.
pub fn generate_bank_keys(
    directory: &Path,
    bank_id: BankId,
    seed: Option<Digest>,
) -> Result<GenesisBank> {
    let public_key = generate_key(directory, BANK_KEY_NAME, seed)?;
    let key_path = directory.join(BANK_KEY_NAME);
    let keyring = Keyring::new(
        &key_path,
        bank_id,
        Signer::open_file(&key_path)?.get_local_key(),
    );
    Ok(GenesisBank {
        bank_id,
        public_key,
        encryption_key: Some(keyring.save_first_key()?),
        bic: None,
        settlement_accounts: BTreeMap::new(),
    })
}

fn generate_key(directory: &Path, file_name: &str, seed: Option<Digest>) -> Result<PublicKey> {
    create_private_directories(directory)
        .with_context(|| format!("cannot create directory {}", directory.display()))?;
    let path = directory.join(file_name);
    if path.exists() {
        return Ok(Signer::open_file(&path)?.get_public_key());
    }
    let key = seed.map_or_else(SigningKey::generate_random, |seed| {
        let member_name = directory.file_name().unwrap_or_default().as_encoded_bytes();
        let inputs = (seed, member_name, file_name);
        SigningKey::from_seed(Digest::compute_encoded("heronfield/test-key", &inputs).0)
    });
    key.write_file(&path)?;
    Ok(key.get_public_key())
}
