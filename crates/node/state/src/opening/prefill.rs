//! Generates random transfers between the opening accounts, as history for test networks.

use std::collections::BTreeMap;

use heronfield_ledger::Tables;
use heronfield_protocol::{
    AccountId, Amount, BankId, Command, Compact, Currency, Operation, OperationId, PublicKey,
    Reference, RequestHeader, Route, SessionId, Timestamp, Transfer,
};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

const MAX_REQUEST_TRANSFER_COUNT: u64 = 256;
/// In minor units; small, so that the balances stay close to the opening ones.
const MAX_AMOUNT: i64 = 100;
/// The length of an ISO 20022 end-to-end id.
const REFERENCE: &str = "PREFILLED-TRANSFER-0123456789ABCDEF";
/// The average load of the network, which dates the transfers.
pub const TRANSFER_INTERVAL_US: u64 = 40;

/// Unsigned requests with their block time.
pub struct GeneratedBlock {
    pub timestamp: Timestamp,
    pub requests: Vec<(RequestHeader, Vec<u8>)>,
}

/// The accounts of one bank in one currency.
struct AccountGroup {
    bank_id: BankId,
    public_key: PublicKey,
    currency: Currency,
    account_ids: Vec<AccountId>,
}

/// A seeded source of transfers.
pub struct TransferGenerator {
    random: Xoshiro256PlusPlus,
    groups: Vec<AccountGroup>,
    accounts_by_currency: BTreeMap<Currency, Vec<AccountId>>,
}

impl TransferGenerator {
    /// Returns `None` if `tables` have no account.
    pub fn new(tables: &Tables, seed: u64) -> Option<Self> {
        let keys = tables.list_bank_keys().into_iter();
        let keys: BTreeMap<_, _> = keys
            .filter_map(|(bank_id, keys)| Some((bank_id, *keys.first()?)))
            .collect();
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        let mut accounts_by_currency = BTreeMap::<_, Vec<_>>::new();
        for (bank_id, account) in tables.iterate_accounts() {
            let (account_id, currency) = (account.account_id, account.currency);
            groups
                .entry((bank_id, currency))
                .or_default()
                .push(account_id);
            accounts_by_currency
                .entry(currency)
                .or_default()
                .push(account_id);
        }
        let build_group = |((bank_id, currency), account_ids)| AccountGroup {
            bank_id,
            public_key: keys[&bank_id],
            currency,
            account_ids,
        };
        (!groups.is_empty()).then(|| Self {
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            groups: groups.into_iter().map(build_group).collect(),
            accounts_by_currency,
        })
    }

    /// Generates a block of `transfer_count` transfers.
    pub fn generate_block(&mut self, timestamp: Timestamp, transfer_count: u64) -> GeneratedBlock {
        let starts = (0..transfer_count).step_by(MAX_REQUEST_TRANSFER_COUNT as usize);
        let counts = starts.map(|start| MAX_REQUEST_TRANSFER_COUNT.min(transfer_count - start));
        GeneratedBlock {
            timestamp,
            requests: counts
                .map(|count| self.generate_request(timestamp, count))
                .collect(),
        }
    }

    fn generate_request(&mut self, timestamp: Timestamp, count: u64) -> (RequestHeader, Vec<u8>) {
        let random = &mut self.random;
        let group = &self.groups[random.random_range(0..self.groups.len())];
        let credit_accounts = &self.accounts_by_currency[&group.currency];
        let mut payload = Vec::with_capacity(count as usize * 96);
        for _ in 0..count {
            let transfer = Transfer {
                debit_account: group.account_ids[random.random_range(0..group.account_ids.len())],
                credit_account: credit_accounts[random.random_range(0..credit_accounts.len())],
                amount: Amount(random.random_range(1..=MAX_AMOUNT)),
                currency: None,
                reference: Reference::new(REFERENCE).expect("the reference is short"),
            };
            let id = OperationId(random.random::<u128>().to_le_bytes());
            Operation::build_write(id, timestamp, Command::Transfer(transfer))
                .encode_into(&mut payload);
        }
        let header = RequestHeader {
            bank_id: group.bank_id,
            public_key: group.public_key,
            session_id: SessionId(0),
            route: Route::BROADCAST,
            nonce: 0,
            expires_at: timestamp,
            operation_count: count as u16,
        };
        (header, payload)
    }
}
