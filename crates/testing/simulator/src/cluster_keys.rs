//! The keys, the genesis file and the opening state of a simulated cluster.

use std::path::Path;

use heronfield_checker::OpeningAccount;
use heronfield_ledger::{HashSeed, Tables};
use heronfield_protocol::{
    AccountId, Amount, BankId, Committee, Currency, Genesis, GenesisBank, GenesisReplica,
    ReplicaIndex, SigningKey, Timestamp,
};
use heronfield_simulated_disk::{DiskSnapshot, SimulatedDisk};
use heronfield_state::OpeningWriter;
use heronfield_storage::Identity;
use heronfield_workload::Random;

use super::bank::get_bank_id;
use super::machine::STATE_PATH;
use super::settings::Settings;

/// The calendar time at which every simulation starts.
pub const GENESIS_TIME: Timestamp = Timestamp(1_800_000_000_000_000);
/// Indexed by [`OpeningAccount::currency`].
const CURRENCIES: [Currency; 2] = [Currency::EUR, Currency::USD];

pub struct ClusterKeys {
    pub genesis: Genesis,
    pub committee: Committee,
    pub consensus_keys: Vec<SigningKey>,
    pub tls_keys: Vec<SigningKey>,
    pub operator_keys: Vec<SigningKey>,
    /// The honest banks' keys, then the Byzantine bank's and the settlement bank's.
    pub bank_keys: Vec<SigningKey>,
}

impl ClusterKeys {
    /// Draws the keys. Also returns a disk that holds only the opening state.
    pub fn create_cluster(settings: &Settings, random: &mut Random) -> (Self, DiskSnapshot) {
        let consensus_keys = draw_keys(settings.replica_count, random);
        let operator_keys = draw_keys(settings.replica_count, random);
        let bank_keys = draw_keys(settings.bank_count + 2, random);
        let tls_keys = draw_keys(settings.replica_count, random);
        let replicas = (0..settings.replica_count).map(|index| GenesisReplica {
            consensus_key: consensus_keys[index].get_public_key(),
            tls_key: tls_keys[index].get_public_key(),
            operator_key: operator_keys[index].get_public_key(),
        });
        let banks = bank_keys
            .iter()
            .enumerate()
            .map(|(index, key)| GenesisBank::new(get_bank_id(index), key.get_public_key()));
        let mut genesis = Genesis::new(
            GENESIS_TIME.saturating_add(settings.genesis_time_lead),
            settings.parameters,
            replicas.collect(),
            banks.collect(),
        );
        let disk = SimulatedDisk::new(0);
        write_opening_state(&disk, &mut genesis, settings).expect("the settings are valid");
        let keys = Self {
            committee: genesis.build_committee(),
            genesis,
            consensus_keys,
            tls_keys,
            operator_keys,
            bank_keys,
        };
        (keys, disk.take_snapshot())
    }

    pub fn get_identity(&self, index: ReplicaIndex) -> Identity {
        Identity {
            cluster_id: self.committee.get_cluster_id().0.0,
            replica_index: index.0.into(),
        }
    }
}

/// Returns the accounts of all banks. The third account of each bank has a second currency.
pub fn list_opening_accounts(settings: &Settings) -> impl Iterator<Item = OpeningAccount> {
    (0..settings.bank_count + 2).flat_map(move |bank_index| {
        (0..settings.accounts_per_bank).map(move |account_index| OpeningAccount {
            account_id: settings.get_account_id(bank_index, account_index),
            bank_id: get_bank_id(bank_index).0,
            currency: u16::from(account_index == 2),
            balance: 1_000,
            credit_limit: 100 * (account_index as i64 % 2),
        })
    })
}

fn draw_keys(key_count: usize, random: &mut Random) -> Vec<SigningKey> {
    let seeds = std::iter::repeat_with(|| random.draw_bytes());
    seeds.take(key_count).map(SigningKey::from_seed).collect()
}

/// Writes the opening state to `disk` and stores its root in `genesis`.
fn write_opening_state(
    disk: &SimulatedDisk,
    genesis: &mut Genesis,
    settings: &Settings,
) -> anyhow::Result<()> {
    genesis.validate_fields()?;
    let tables = build_opening_tables(genesis, settings);
    let writer = OpeningWriter::new(
        disk.mount_file_system(),
        Path::new(STATE_PATH),
        &genesis.parameters,
        tables,
    )?;
    genesis.state_root = writer.finish_state()?.state_root;
    Ok(())
}

pub fn build_opening_tables(genesis: &Genesis, settings: &Settings) -> Tables {
    let operator_keys: Vec<_> = genesis
        .replicas
        .iter()
        .map(|keys| keys.operator_key)
        .collect();
    let accounts =
        list_opening_accounts(settings).map(|account| heronfield_ledger::OpeningAccount {
            account_id: AccountId(account.account_id),
            bank_id: BankId(account.bank_id),
            currency: CURRENCIES[usize::from(account.currency)],
            balance: Amount(account.balance),
            credit_limit: Amount(account.credit_limit),
        });
    let (parameters, seed) = (&genesis.parameters, HashSeed([0; 16]));
    Tables::build_opening(parameters, &operator_keys, &genesis.banks, accounts, seed)
        .expect("the accounts and keys are distinct")
}
