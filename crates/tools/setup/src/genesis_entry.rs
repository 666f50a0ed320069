//! Compares a member's entry in the genesis file with the member's own files.
//!
//! Whoever assembles the genesis file is not trusted, and its fingerprint shows only that all
//! members have the same file.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use heronfield_console::json_file::read_json_file;
use heronfield_protocol::{BankId, Committee, Genesis, GenesisBank, PublicKey};
use heronfield_signer::Signer;
use serde_json::json;

use crate::Descriptor;
use crate::accounts_file::OpeningAccount;
use crate::genesis::assign_settlement_accounts;
use crate::keys::{
    BANK_KEY_NAME, CONSENSUS_KEY_NAME, DESCRIPTOR_NAME, OPERATOR_KEY_NAME, TLS_KEY_NAME,
};

/// Returns the index of the voter or observer in `committee` that has all three keys in `directory`.
pub(super) fn verify_replica_entry(directory: &Path, committee: &Committee) -> Result<usize> {
    let source = match committee.get_epoch().0 {
        0 => "the genesis file".to_owned(),
        epoch => format!("epoch {epoch}"),
    };
    let public_key = read_public_key(directory, CONSENSUS_KEY_NAME)?;
    let (index, entry) = committee
        .list_participants()
        .find(|(_, replica)| replica.consensus_key == public_key)
        .with_context(|| format!("{source} has no replica with consensus key {public_key}"))?;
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
            "{source} gives replica {index} the {field} {listed_key}, but this operator's is {own_key}"
        );
    }
    Ok(index.into())
}

/// Returns the id of the bank whose key is in `directory`. A key that `genesis` does not list needs
/// `requested_id`, and also `is_key_rotated` if `genesis` gives the bank another key.
pub(super) fn verify_bank_entry(
    directory: &Path,
    genesis: &Genesis,
    requested_id: Option<BankId>,
    is_key_rotated: bool,
) -> Result<BankId> {
    let public_key = read_public_key(directory, BANK_KEY_NAME)?;
    let descriptor = read_bank_descriptor(directory)?;
    let own_ids = [requested_id, descriptor.as_ref().map(|bank| bank.bank_id)];
    let Some(entry) = genesis
        .banks
        .iter()
        .find(|bank| bank.public_key == public_key)
    else {
        let entry = genesis
            .banks
            .iter()
            .find(|bank| own_ids.contains(&Some(bank.bank_id)));
        if let Some(entry) = entry.filter(|_| !is_key_rotated) {
            bail!(
                "the genesis file gives bank {} the public_key {}, but this bank's is {public_key}; \
                 another party controls its accounts, unless the bank has rotated its key (--rotated-key)",
                entry.bank_id,
                entry.public_key
            );
        }
        return requested_id.with_context(|| {
            format!("the genesis file has no bank with key {public_key}; a bank admitted later needs --bank-id")
        });
    };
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
    ensure!(
        entry.encryption_key == descriptor.encryption_key,
        "the genesis file gives this bank the encryption_key {}, but its {DESCRIPTOR_NAME} has {}",
        json!(entry.encryption_key),
        json!(descriptor.encryption_key)
    );
    for (currency, account_id) in &descriptor.settlement_accounts {
        ensure!(
            entry.settlement_accounts.get(currency) == Some(account_id),
            "this bank's settlement_accounts in the genesis file lack account {account_id} for {currency}, which its {DESCRIPTOR_NAME} has"
        );
    }
    Ok(())
}

/// Refuses `genesis` unless its settlement accounts are those that `genesis create` assigns from
/// `accounts`. Without a bank's `descriptor`, each listed account of that bank counts as declared.
pub(super) fn verify_settlement_accounts(
    genesis: &Genesis,
    accounts: &[OpeningAccount],
    descriptor: Option<&GenesisBank>,
) -> Result<()> {
    let mut expected_banks = Vec::from_iter(genesis.banks.iter().map(|bank| {
        descriptor
            .filter(|own| own.bank_id == bank.bank_id)
            .unwrap_or(bank)
            .clone()
    }));
    assign_settlement_accounts(&mut expected_banks, accounts)
        .context("the genesis file was assembled from other accounts, or altered")?;
    for entry in &genesis.banks {
        let index = expected_banks.partition_point(|bank| bank.bank_id < entry.bank_id);
        let expected = &expected_banks[index];
        ensure!(
            entry.settlement_accounts == expected.settlement_accounts,
            "the genesis file gives bank {} the settlement_accounts {}, expected {}",
            entry.bank_id,
            json!(entry.settlement_accounts),
            json!(expected.settlement_accounts)
        );
    }
    Ok(())
}

/// Returns `None` if `directory` has no descriptor of a bank.
pub(super) fn read_bank_descriptor(directory: &Path) -> Result<Option<GenesisBank>> {
    Ok(match read_descriptor(directory)? {
        Some(Descriptor::Bank(descriptor)) => Some(descriptor),
        _ => None,
    })
}

fn read_public_key(directory: &Path, file_name: &str) -> Result<PublicKey> {
    Ok(Signer::open_file(&directory.join(file_name))?.get_public_key())
}

/// Returns `None` if `directory` holds only keys.
fn read_descriptor(directory: &Path) -> Result<Option<Descriptor>> {
    let path = directory.join(DESCRIPTOR_NAME);
    path.exists().then(|| read_json_file(&path)).transpose()
}
