//! Reads and caches the directory entries of the banks that a document names.

use std::collections::{BTreeSet, HashMap};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use heronfield_client::{Client, ClientError};
use heronfield_protocol::{BankId, BankName, Currency, Detail, DirectoryEntry, Operation};

use super::document::{Document, Instruction};
use super::incoming::LOOKUP_CURRENCY;
use crate::execution::execute_in_order;

/// How long an entry is used without reading it again, which saves a payment one commit latency.
const CACHE_LIFETIME: Duration = Duration::from_secs(10);

pub(super) type Entries = HashMap<(BankName, Currency), DirectoryEntry>;

/// The directory entries with a settlement account that were read recently.
#[derive(Debug, Default)]
pub(super) struct DirectoryCache(Mutex<Option<(Instant, Entries)>>);

impl DirectoryCache {
    /// Returns the entries of the banks that `document` names.
    pub(super) async fn read_directory(
        &self,
        client: &Client,
        document: &Document,
    ) -> Result<BankDirectory, ClientError> {
        let keys = list_keys(document);
        let mut entries = Entries::new();
        let read_at = self.access_entries(|cached| {
            entries.extend(
                keys.iter()
                    .filter_map(|key| Some((*key, *cached.get(key)?))),
            );
        });
        let missing_keys =
            Vec::from_iter(keys.into_iter().filter(|key| !entries.contains_key(key)));
        let build_read = |&(name, currency): &_| Operation::FindBank { name, currency };
        let reads = Vec::from_iter(missing_keys.iter().map(build_read));
        let answers = execute_in_order(client, &reads, |_| {}).await;
        for (key, answer) in missing_keys.into_iter().zip(answers) {
            if let Detail::Bank(entry) = answer?.detail {
                entries.insert(key, *entry);
            }
        }
        if let Some((_, cached)) = self
            .lock_cache()
            .as_mut()
            .filter(|cache| cache.0 == read_at)
        {
            cached.extend(
                entries
                    .iter()
                    .filter(|(_, entry)| entry.settlement_account.is_some()),
            );
        }
        Ok(BankDirectory::new(entries, client.get_bank_id()))
    }

    /// Empties the cache if it has expired, and returns when it was last emptied.
    fn access_entries(&self, read: impl FnOnce(&Entries)) -> Instant {
        let mut cache = self.lock_cache();
        cache.take_if(|(created_at, _)| created_at.elapsed() >= CACHE_LIFETIME);
        let (created_at, entries) = cache.get_or_insert_with(|| (Instant::now(), Entries::new()));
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
    keys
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
        self.entries.get(&(name, currency))
    }
}
