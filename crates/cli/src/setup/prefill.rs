//! History for a test network, from executing random transfers dated a day before its genesis.

use std::collections::HashMap;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use heronfield_ledger::RequestContent;
use heronfield_protocol::{
    AccountId, Amount, BankId, Command, Compact, Currency, Genesis, Operation, OperationId,
    PublicKey, Reference, RequestHeader, SessionId, Timestamp, Transfer,
};
use heronfield_state::OpeningWriter;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::accounts_file::OpeningAccount;
use crate::progress::start_byte_progress;

const HISTORY_AGE: Duration = Duration::from_secs(86_400);
const BLOCK_INTERVAL: Duration = Duration::from_millis(1);
const REQUESTS_PER_BLOCK: usize = 64;
const TRANSFERS_PER_REQUEST: u16 = 32;
const QUEUED_BLOCK_COUNT: usize = 8;
const MAX_AMOUNT: i64 = 100_000;
/// As long as the references of the month-end profile.
const REFERENCE: &str = "PREFILL/HERONFIELD/0000000000000001";

type GeneratedRequest = (RequestHeader, Vec<u8>);
type OwnAccounts = Vec<(AccountId, Currency)>;

/// Executes transfers among `accounts` until the history holds at least `history_bytes`.
pub(super) fn prefill_history(
    writer: &mut OpeningWriter,
    genesis: &Genesis,
    accounts: &[OpeningAccount],
    history_bytes: u64,
) -> Result<()> {
    let progress = start_byte_progress("Executing transfers", history_bytes);
    let generator = Generator::new(genesis, accounts);
    thread::scope(|scope| {
        let (sender, blocks) = mpsc::sync_channel(QUEUED_BLOCK_COUNT);
        scope.spawn(move || {
            let mut random: SmallRng = rand::make_rng();
            let mut timestamp = genesis.timestamp.saturating_sub(HISTORY_AGE);
            loop {
                timestamp = timestamp.saturating_add(BLOCK_INTERVAL);
                let requests =
                    (0..REQUESTS_PER_BLOCK).map(|_| generator.draw_request(timestamp, &mut random));
                if sender.send((timestamp, Vec::from_iter(requests))).is_err() {
                    break;
                }
            }
        });
        while writer.get_history_bytes() < history_bytes {
            let (timestamp, requests) = blocks.recv()?;
            let contents = requests
                .iter()
                .map(|(header, payload)| RequestContent { header, payload });
            writer.execute_requests(timestamp, &Vec::from_iter(contents))?;
            progress.set_position(writer.get_history_bytes());
        }
        Ok(())
    })
}

struct Generator {
    /// Each bank that has accounts, with its key and those accounts.
    banks: Vec<(BankId, PublicKey, OwnAccounts)>,
    accounts_by_currency: HashMap<Currency, Vec<AccountId>>,
}

impl Generator {
    fn new(genesis: &Genesis, accounts: &[OpeningAccount]) -> Self {
        let (mut accounts_by_bank, mut accounts_by_currency) =
            (HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
        for account in accounts {
            accounts_by_bank
                .entry(account.bank_id)
                .or_default()
                .push((account.account_id, account.currency));
            accounts_by_currency
                .entry(account.currency)
                .or_default()
                .push(account.account_id);
        }
        let banks = (genesis.banks.iter()).filter_map(|bank| {
            Some((
                bank.bank_id,
                bank.public_key,
                accounts_by_bank.remove(&bank.bank_id)?,
            ))
        });
        Self {
            banks: banks.collect(),
            accounts_by_currency,
        }
    }

    fn draw_request(&self, timestamp: Timestamp, random: &mut SmallRng) -> GeneratedRequest {
        let (bank_id, public_key, own_accounts) =
            self.banks.choose(random).expect("there is an account");
        let mut payload = Vec::new();
        for _ in 0..TRANSFERS_PER_REQUEST {
            let &(debit_account, currency) = own_accounts
                .choose(random)
                .expect("the bank has an account");
            let transfer = Transfer {
                debit_account,
                credit_account: *self.accounts_by_currency[&currency]
                    .choose(random)
                    .expect("the debit account is listed"),
                amount: Amount(random.random_range(1..=MAX_AMOUNT)),
                currency: None,
                reference: Reference::new(REFERENCE).expect("the reference is short"),
            };
            Operation::build_write(
                OperationId(random.random()),
                timestamp,
                Command::Transfer(transfer),
            )
            .encode(&mut payload);
        }
        let header = RequestHeader {
            bank_id: *bank_id,
            public_key: *public_key,
            session_id: SessionId(0),
            nonce: 0,
            expires_at: timestamp,
            operation_count: TRANSFERS_PER_REQUEST,
        };
        (header, payload)
    }
}
