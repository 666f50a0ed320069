//! Compares a member's entry in the genesis file with the member's own files.
//!
//! Whoever assembles the genesis file is not trusted, and its fingerprint shows only that all
//! members have the same file.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use heronfield_console::json_file::read_json_file;
use heronfield_protocol::{BankId, Genesis, GenesisBank, PublicKey, SigningKey};

use crate::Descriptor;
use crate::keys::{
    BANK_KEY_NAME, CONSENSUS_KEY_NAME, DESCRIPTOR_NAME, OPERATOR_KEY_NAME, TLS_KEY_NAME,
};

/// Returns the index of the replica in `genesis` that has all three keys in `directory`.
pub(super) fn verify_replica_entry(directory: &Path, genesis: &Genesis) -> Result<usize> {
    let public_key = read_public_key(directory, CONSENSUS_KEY_NAME)?;
    let index = (genesis.replicas.iter())
        .position(|replica| replica.consensus_key == public_key)
        .with_context(|| {
            format!("the genesis file has no replica with consensus key {public_key}")
        })?;
    let entry = &genesis.replicas[index];
    for (field, listed_key, file_name) in [
        ("tls_key", entry.tls_key, TLS_KEY_NAME),
        ("operator_key", entry.operator_key, OPERATOR_KEY_NAME),
    ] {
        let own_key = match read_descriptor(directory)? {
            // The private operator key may be kept on another machine.
            Some(Descriptor::Replica(descriptor))
                if file_name == OPERATOR_KEY_NAME && !directory.join(file_name).exists() =>
            {
                descriptor.operator_key
            }
            _ => read_public_key(directory, file_name)?,
        };
        ensure!(
            listed_key == own_key,
            "the genesis file gives replica {index} the {field} {listed_key}, but this operator's is {own_key}"
        );
    }
    Ok(index)
}

/// Returns the id of the bank whose key is in `directory`. A key that `genesis` does not list needs
/// `requested_id`.
pub(super) fn verify_bank_entry(
    directory: &Path,
    genesis: &Genesis,
    requested_id: Option<BankId>,
) -> Result<BankId> {
    let public_key = read_public_key(directory, BANK_KEY_NAME)?;
    let descriptor = match read_descriptor(directory)? {
        Some(Descriptor::Bank(descriptor)) => Some(descriptor),
        _ => None,
    };
    let Some(entry) = (genesis.banks.iter()).find(|bank| bank.public_key == public_key) else {
        let own_id = descriptor.map(|descriptor| descriptor.bank_id);
        let entry = (genesis.banks.iter()).find(|bank| Some(bank.bank_id) == own_id);
        return requested_id.with_context(|| match entry {
            Some(entry) => format!(
                "the genesis file gives bank {} the public_key {}, but this bank's is {public_key}; \
                 unless the bank has rotated its key, another party controls its accounts",
                entry.bank_id, entry.public_key
            ),
            None => format!(
                "the genesis file has no bank with key {public_key}; a bank admitted later needs --bank-id"
            ),
        });
    };
    let own_ids = [requested_id, descriptor.as_ref().map(|bank| bank.bank_id)];
    if let Some(own_id) = own_ids
        .into_iter()
        .flatten()
        .find(|&id| id != entry.bank_id)
    {
        bail!(
            "the genesis file gives this bank's key the bank_id {}, expected {own_id}",
            entry.bank_id
        );
    }
    if let Some(descriptor) = &descriptor {
        compare_directory_entry(entry, descriptor)?;
    }
    Ok(entry.bank_id)
}

fn compare_directory_entry(entry: &GenesisBank, descriptor: &GenesisBank) -> Result<()> {
    let format_bic = |bank: &GenesisBank| bank.bic.map_or("none".into(), |bic| bic.to_string());
    ensure!(
        entry.bic == descriptor.bic,
        "the genesis file gives this bank the bic {}, but its {DESCRIPTOR_NAME} has {}",
        format_bic(entry),
        format_bic(descriptor)
    );
    for (currency, account_id) in &descriptor.settlement_accounts {
        ensure!(
            entry.settlement_accounts.get(currency) == Some(account_id),
            "this bank's settlement_accounts in the genesis file lack account {account_id} for {currency}, which its {DESCRIPTOR_NAME} has"
        );
    }
    Ok(())
}

fn read_public_key(directory: &Path, file_name: &str) -> Result<PublicKey> {
    Ok(SigningKey::read_file(&directory.join(file_name))?.get_public_key())
}

/// Returns `None` if `directory` holds only keys.
fn read_descriptor(directory: &Path) -> Result<Option<Descriptor>> {
    let path = directory.join(DESCRIPTOR_NAME);
    path.exists().then(|| read_json_file(&path)).transpose()
}
