//! The statement of one business day for all of a bank's accounts.
//!
//! A day is a range of block time, so nothing stops for it. The export reads the bank's feed once, because
//! payment details are stored in that order. It then reads each account's balances, which its entries must
//! add up to. XML lists the entries by account, so they wait in a temporary file.

mod document;
mod later_changes;
mod spool;
mod summary;

use std::collections::{HashMap, VecDeque};

use futures_util::future::try_join_all;
use heronfield_client::{Balances, Client, Lineage, PageReader, QueryError, StatementEntry};
use heronfield_formats::business_day::{BusinessDay, Date};
use heronfield_iso20022::{Turnover, get_time_zone, read_statement_contents, split_batches};
use heronfield_protocol::{AccountId, AccountState, Amount, Currency, Record, Timestamp};

use self::document::Document;
use self::later_changes::LaterChanges;
use self::summary::CurrencyTotals;
pub use self::summary::{AccountSummary, DaySummary, Figures};
use crate::StatementError;

/// The balances of this many accounts are read at once, which fills the bank's budget of queries.
const BALANCE_BATCH_SIZE: usize = 32;

/// Which business day to export.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DaySelection {
    /// The whole day, which must have ended by the ledger's time.
    Date(Date),
    /// The last day that has ended.
    Previous,
    /// The current day, up to everything that was saved before the call.
    Current,
}

/// The file format of a day's statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DayFormat {
    /// camt.053.001.08, or camt.052.001.08 for a day that has not ended.
    Xml,
    /// One row per entry, in the ledger's order.
    Csv,
    /// A [`DaySummary`] with an [`AccountSummary`] per account, and no entries.
    Json,
}

/// The bytes of one day's statement. A day that has ended always gives the same accounts, entries and balances.
pub struct DayExport {
    client: Client,
    day: BusinessDay,
    end: Timestamp,
    summary: DaySummary,
    totals: CurrencyTotals,
    lineage: Lineage,
    feed: PageReader,
    later_changes: LaterChanges,
    /// The bank's oldest account, which is written if no other is, because the schemas require one.
    first_account: (AccountId, Balances),
    turnovers: HashMap<AccountId, Turnover>,
    /// Not written yet.
    accounts: VecDeque<AccountState>,
    /// Those of the first `accounts`.
    balances: VecDeque<Balances>,
    account_count: usize,
    document: Document,
    is_finished: bool,
}

impl DayExport {
    /// Fails at once if the day has not ended or the replicas lack its start.
    pub async fn open_day(
        client: &Client,
        selection: DaySelection,
        format: DayFormat,
    ) -> Result<Self, StatementError> {
        let (zone, now) = (
            get_time_zone(client)?,
            client.find_range(None, None, None).await?.timestamp,
        );
        let current_date = zone.get_business_date(now);
        let date = match selection {
            DaySelection::Date(date) => date,
            DaySelection::Previous => current_date.yesterday().unwrap_or(current_date),
            DaySelection::Current => current_date,
        };
        let day = zone.build_business_day(date, client.get_genesis().timestamp)?;
        let end = match selection {
            DaySelection::Current => Timestamp(now.0 + 1),
            _ => day.end,
        };
        Self::open_period(client, day, end, format).await
    }

    /// Exports `day` up to the block time `end`. It waits for that time if the timeout allows.
    pub async fn open_period(
        client: &Client,
        day: BusinessDay,
        end: Timestamp,
        format: DayFormat,
    ) -> Result<Self, StatementError> {
        let lineage = client.read_lineage().await?;
        let first_account = *client
            .list_accounts(0)
            .await?
            .entries
            .first()
            .ok_or(StatementError::NoAccount)?;
        let balances = client.read_balances(first_account.account_id, day.start, end);
        let first_balances = match balances.await {
            Err(QueryError::OpenPeriod { .. }) => return Err(StatementError::OpenDay(day)),
            result => result?,
        };
        let range = first_balances.range;
        // Only now does the list have every account that was opened before `end`.
        let accounts = VecDeque::from(
            client
                .list_all_accounts(client.get_bank_id(), |_| ())
                .await?,
        );
        let record_count = client.find_range(None, None, None).await?.record_count;
        let later_feed = client.open_page_reader(None, range.end_index..record_count);
        let summary = DaySummary::new(client.get_bank_id(), day, end);
        Ok(Self {
            client: client.clone(),
            day,
            end,
            totals: CurrencyTotals::default(),
            lineage,
            feed: client.open_page_reader(None, range.start_index..range.end_index),
            later_changes: LaterChanges::new(later_feed),
            first_account: (first_account.account_id, first_balances),
            turnovers: HashMap::new(),
            account_count: accounts.len(),
            accounts,
            balances: VecDeque::new(),
            document: Document::start_document(format, day, end)?,
            summary,
            is_finished: false,
        })
    }

    /// Returns the next part of the file, which may be empty, or `None` after its end. A file whose export
    /// ends with an error is incomplete.
    pub async fn read_chunk(&mut self) -> Result<Option<Vec<u8>>, StatementError> {
        if self.is_finished {
            return Ok(None);
        }
        if !self.document.copy_spooled_entries()? && !self.read_feed_page().await? {
            match self.accounts.is_empty() {
                true => self.finish_export().await?,
                false => self.write_next_account().await?,
            }
        }
        Ok(Some(
            self.document
                .take_output(self.is_finished, std::time::Instant::now()),
        ))
    }

    /// Returns the period, and after the last chunk the totals.
    pub fn get_summary(&self) -> &DaySummary {
        &self.summary
    }

    /// Returns how many accounts have been written, and how many there are.
    pub fn count_accounts(&self) -> (usize, usize) {
        (self.account_count - self.accounts.len(), self.account_count)
    }

    /// Returns `false` after the last page.
    async fn read_feed_page(&mut self) -> Result<bool, StatementError> {
        let Some(page) = self.feed.read_page().await? else {
            return Ok(false);
        };
        let records = page.entries.iterate_records();
        let records = Vec::from_iter(records.filter(|(_, record)| record.get_movement().is_some()));
        for batch in split_batches(&records) {
            let contents = match self.document.has_entries() {
                true => read_statement_contents(&self.client, batch).await?,
                false => Vec::from_iter(batch.iter().map(|_| Default::default())),
            };
            for ((index, record), content) in batch.iter().zip(contents) {
                for (account_id, currency, entry) in self.list_entries(*index, record) {
                    self.turnovers
                        .entry(account_id)
                        .or_default()
                        .add_entry(entry.amount);
                    self.document.write_entry(
                        account_id,
                        currency,
                        self.lineage.build_record_id(*index),
                        &entry,
                        &content,
                    )?;
                }
            }
        }
        self.document.write_keepalive();
        Ok(true)
    }

    /// A transfer between two of the bank's accounts has two entries. They have no `balance`.
    fn list_entries(
        &self,
        index: u64,
        record: &Record<'_>,
    ) -> Vec<(AccountId, Currency, StatementEntry)> {
        let sides = record.get_movement().into_iter().flat_map(|movement| {
            [
                (movement.debit_bank_id, movement.debit_account),
                (movement.credit_bank_id, movement.credit_account),
            ]
        });
        let own_sides = sides.filter(|&(bank_id, _)| bank_id == self.client.get_bank_id());
        Vec::from_iter(own_sides.filter_map(|(_, account_id)| {
            let entry = StatementEntry::from_record(index, record, account_id?, Amount(0))?;
            Some((account_id?, record.get_movement()?.currency, entry))
        }))
    }

    async fn write_next_account(&mut self) -> Result<(), StatementError> {
        let (day, end) = (self.day, self.end);
        if self.balances.is_empty() {
            let batch = self.accounts.iter().take(BALANCE_BATCH_SIZE);
            let reads = batch.map(|account| {
                self.client
                    .read_balances(account.account_id, day.start, end)
            });
            self.balances = try_join_all(reads).await?.into();
        }
        let (Some(&account), Some(&balances)) = (self.accounts.front(), self.balances.front())
        else {
            return Ok(());
        };
        // Only for such an account does it matter when it was opened or closed.
        let is_unused =
            balances.closing.0 == 0 && !self.turnovers.contains_key(&account.account_id);
        if is_unused && self.later_changes.read_page().await? {
            self.document.write_keepalive();
            return Ok(());
        }
        self.accounts.pop_front();
        self.balances.pop_front();
        let turnover = self
            .turnovers
            .remove(&account.account_id)
            .unwrap_or_default();
        if i128::from(balances.opening.0) + turnover.get_net_sum() != balances.closing.0.into() {
            return Err(StatementError::Inconsistent);
        }
        if !is_unused || self.later_changes.was_open(&account) {
            self.write_account(account.account_id, balances, turnover)
        } else if self.accounts.is_empty() && self.totals.is_empty() {
            let (account_id, balances) = self.first_account;
            self.write_account(account_id, balances, Turnover::default())
        } else {
            Ok(())
        }
    }

    fn write_account(
        &mut self,
        account_id: AccountId,
        balances: Balances,
        turnover: Turnover,
    ) -> Result<(), StatementError> {
        self.totals.add_account(&balances, turnover);
        self.document
            .start_account(account_id, &balances, turnover)?;
        Ok(())
    }

    async fn finish_export(&mut self) -> Result<(), StatementError> {
        let reset_number = self.client.read_lineage().await?.get_reset_number();
        if reset_number != self.lineage.get_reset_number() || !self.turnovers.is_empty() {
            return Err(StatementError::Inconsistent);
        }
        (self.is_finished, self.summary.totals) = (true, self.totals.list_figures());
        self.document.finish_document(&self.summary)
    }
}
