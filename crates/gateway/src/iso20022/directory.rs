//! Resolves the banks that a payment names to ledger accounts, through the ledger's directory.

use std::collections::{BTreeSet, HashMap};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use heronfield_client::{Client, ClientError};
use heronfield_protocol::{
    AccountId, BankId, BankName, Bic, Currency, Detail, DirectoryEntry, Operation, Reference,
    Transfer,
};

use super::document::{Document, Party, Payment};
use super::processing::TransactionStatus;
use crate::execution::execute_in_order;

/// How long an entry is used without reading it again, which saves a payment one commit latency.
const CACHE_LIFETIME: Duration = Duration::from_secs(10);

pub(super) type Entries = HashMap<(BankName, Currency), DirectoryEntry>;

/// A financial institution as a message identifies it.
#[derive(Debug)]
pub(super) struct Agent {
    pub(super) bic: Option<Bic>,
    pub(super) bank_id: Option<BankId>,
}

impl Agent {
    fn list_names(&self) -> impl Iterator<Item = BankName> + use<> {
        (self.bic.map(BankName::Bic).into_iter()).chain(self.bank_id.map(BankName::Id))
    }
}

/// The directory entries with a settlement account that were read recently.
#[derive(Debug, Default)]
pub struct DirectoryCache(Mutex<Option<(Instant, Entries)>>);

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
        let parties = [&payment.payer, &payment.payee].into_iter();
        let agents = parties.filter_map(|party| {
            party
                .agent
                .as_ref()
                .filter(|_| party.ledger_account.is_none())
        });
        keys.extend(
            agents
                .flat_map(Agent::list_names)
                .map(|name| (name, payment.currency)),
        );
    }
    keys
}

/// The members that one document names, as its sender sees them.
#[derive(Debug)]
pub(super) struct BankDirectory {
    own_bank_id: BankId,
    entries: Entries,
}

impl BankDirectory {
    pub(super) fn new(entries: Entries, own_bank_id: BankId) -> Self {
        Self {
            own_bank_id,
            entries,
        }
    }

    /// Returns the transfer that settles `payment`, or its rejection.
    pub(super) fn resolve_payment<'a>(
        &self,
        payment: &'a Payment,
    ) -> Result<Transfer<'a>, TransactionStatus> {
        Ok(Transfer {
            debit_account: self.resolve_payer(&payment.payer, payment.currency)?,
            credit_account: self.resolve_payee(&payment.payee, payment.currency)?,
            amount: payment.amount,
            currency: Some(payment.currency),
            reference: Reference::new(payment.reference.as_str()).expect("the length was checked"),
        })
    }

    fn resolve_payer(
        &self,
        payer: &Party,
        currency: Currency,
    ) -> Result<AccountId, TransactionStatus> {
        match (payer.ledger_account, self.find_bank(payer, currency)) {
            (Some(account_id), _) => Ok(account_id),
            (None, Some(entry)) if entry.bank_id == self.own_bank_id => {
                require_settlement_account(entry, currency)
            }
            _ => Err(TransactionStatus::reject_payment(
                "DNOR",
                format!(
                    "the instructing agent is not this bank (member id {})",
                    self.own_bank_id
                ),
            )),
        }
    }

    fn resolve_payee(
        &self,
        payee: &Party,
        currency: Currency,
    ) -> Result<AccountId, TransactionStatus> {
        match (payee.ledger_account, self.find_bank(payee, currency)) {
            (Some(account_id), _) => Ok(account_id),
            (None, Some(entry)) => require_settlement_account(entry, currency),
            (None, None) => Err(TransactionStatus::reject_payment(
                "CNOR",
                "the BIC or member id of the instructed agent does not identify one member".into(),
            )),
        }
    }

    /// A BIC and a member id that contradict each other identify no bank.
    fn find_bank(&self, party: &Party, currency: Currency) -> Option<&DirectoryEntry> {
        let agent = party.agent.as_ref()?;
        let mut entries =
            (agent.list_names()).filter_map(|name| self.entries.get(&(name, currency)));
        (entries.next()).filter(|entry| agent.bank_id.is_none_or(|id| id == entry.bank_id))
    }
}

fn require_settlement_account(
    entry: &DirectoryEntry,
    currency: Currency,
) -> Result<AccountId, TransactionStatus> {
    entry.settlement_account.ok_or_else(|| {
        let description = format!(
            "member {} has no {currency} settlement account",
            entry.bank_id
        );
        TransactionStatus::reject_payment("AM03", description)
    })
}
