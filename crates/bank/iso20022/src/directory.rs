//! Reads and caches the directory entries of the banks that a document names.

use std::collections::{BTreeSet, HashMap};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use heronfield_client::{Client, ClientError};
use heronfield_protocol::{
    AccountId, BankId, BankName, Currency, Detail, DirectoryEntry, Operation, ResultCode,
};

use super::Action;
use super::document::{Document, Instruction};
use super::incoming::LOOKUP_CURRENCY;

/// How long an entry is used without reading it again, which saves a payment one commit latency.
const CACHE_LIFETIME: Duration = Duration::from_secs(10);

/// An account with its stated owner, as in [`Operation::CheckOwner`].
pub(super) type OwnerClaim = (AccountId, Option<BankName>);

#[derive(Debug, Default)]
pub(super) struct Entries {
    pub(super) banks: HashMap<(BankName, Currency), DirectoryEntry>,
    pub(super) confirmed_claims: BTreeSet<OwnerClaim>,
}

/// The directory entries with a settlement account, and the confirmed owners, that were read recently.
#[derive(Debug, Default)]
pub(super) struct DirectoryCache(Mutex<Option<(Instant, Entries)>>);

impl DirectoryCache {
    /// Returns the entries of the banks that `document` names.
    pub(super) async fn read_directory(
        &self,
        client: &Client,
        document: &Document,
    ) -> Result<BankDirectory, ClientError> {
        self.read_entries(client, list_keys(document), list_owner_claims(document))
            .await
    }

    pub(super) async fn read_entries(
        &self,
        client: &Client,
        mut keys: BTreeSet<(BankName, Currency)>,
        mut claims: BTreeSet<OwnerClaim>,
    ) -> Result<BankDirectory, ClientError> {
        let mut entries = Entries::default();
        let read_at = self.access_entries(|cached| {
            entries.banks.extend(
                keys.iter()
                    .filter_map(|key| Some((*key, *cached.banks.get(key)?))),
            );
            entries
                .confirmed_claims
                .extend(claims.intersection(&cached.confirmed_claims));
        });
        keys.retain(|key| !entries.banks.contains_key(key));
        claims.retain(|claim| !entries.confirmed_claims.contains(claim));
        let bank_reads = keys
            .into_iter()
            .map(|(name, currency)| Operation::FindBank { name, currency });
        let owner_reads = claims
            .into_iter()
            .map(|(account_id, owner)| Operation::CheckOwner { account_id, owner });
        let reads = Vec::from_iter(bank_reads.chain(owner_reads));
        let answers = client.execute_in_order(&reads, |_| {}).await;
        for (read, answer) in reads.into_iter().zip(answers) {
            let outcome = answer?;
            match (read, outcome.detail) {
                (Operation::FindBank { name, currency }, Detail::Bank(entry)) => {
                    entries.banks.insert((name, currency), *entry);
                }
                (Operation::CheckOwner { account_id, owner }, _)
                    if outcome.result == ResultCode::Ok =>
                {
                    entries.confirmed_claims.insert((account_id, owner));
                }
                _ => {}
            }
        }
        if let Some((_, cached)) = self
            .lock_cache()
            .as_mut()
            .filter(|cache| cache.0 == read_at)
        {
            let banks = entries.banks.iter();
            cached
                .banks
                .extend(banks.filter(|(_, entry)| entry.settlement_account.is_some()));
            cached.confirmed_claims.extend(&entries.confirmed_claims);
        }
        Ok(BankDirectory::new(entries, client.get_bank_id()))
    }

    /// Empties the cache if it has expired, and returns when it was last emptied.
    fn access_entries(&self, read: impl FnOnce(&Entries)) -> Instant {
        let mut cache = self.lock_cache();
        cache.take_if(|(created_at, _)| created_at.elapsed() >= CACHE_LIFETIME);
        let (created_at, entries) =
            cache.get_or_insert_with(|| (Instant::now(), Entries::default()));
        read(entries);
        *created_at
    }

    fn lock_cache(&self) -> std::sync::MutexGuard<'_, Option<(Instant, Entries)>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

pub(super) fn list_keys(document: &Document) -> BTreeSet<(BankName, Currency)> {
    let mut keys = BTreeSet::new();
    for payment in document
        .transactions
        .iter()
        .filter_map(|item| item.get_payment())
    {
        keys.extend(
            [&payment.payer, &payment.payee]
                .into_iter()
                .flat_map(|party| party.list_names())
                .map(|name| (name, payment.currency)),
        );
    }
    for transaction in &document.transactions {
        if let Instruction::StatusRequest(terms) = &transaction.instruction {
            keys.extend(
                terms
                    .agents
                    .list_names()
                    .map(|name| (name, LOOKUP_CURRENCY)),
            );
        }
    }
    let names = document.actions.iter().flat_map(Action::list_names);
    keys.extend(names.map(|name| (name, LOOKUP_CURRENCY)));
    keys
}

pub(super) fn list_owner_claims(document: &Document) -> BTreeSet<OwnerClaim> {
    let payments = document
        .transactions
        .iter()
        .filter_map(|item| item.get_payment());
    payments
        .flat_map(|payment| [&payment.payer, &payment.payee])
        .flat_map(|party| party.list_owner_claims())
        .collect()
}

/// The members that one document names, as its sender sees them.
#[derive(Debug)]
pub(super) struct BankDirectory {
    pub(super) own_bank_id: BankId,
    entries: Entries,
}

impl BankDirectory {
    pub(super) fn new(entries: Entries, own_bank_id: BankId) -> Self {
        Self {
            own_bank_id,
            entries,
        }
    }

    pub(super) fn find_entry(&self, name: BankName, currency: Currency) -> Option<&DirectoryEntry> {
        self.entries.banks.get(&(name, currency))
    }

    /// Adds the owners that `other` has confirmed.
    pub(super) fn add_claims(&mut self, other: Self) {
        self.entries
            .confirmed_claims
            .extend(other.entries.confirmed_claims);
    }

    pub(super) fn is_confirmed(&self, claim: OwnerClaim) -> bool {
        self.entries.confirmed_claims.contains(&claim)
    }
}
