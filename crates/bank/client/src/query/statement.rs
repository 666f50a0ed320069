//! The movements of one account in a range of block time, with the balances at both ends.

use std::time::Duration;

use futures_timer::Delay;
use heronfield_protocol::activity::{HistoryRange, PageEntries, StatementStart};
use heronfield_protocol::{
    AccountId, ActivityQuery, Amount, BankId, Currency, Detail, OperationId, Record, Timestamp,
};

use super::page_reader::PageReader;
use super::{Lineage, QueryError};
use crate::Client;

/// The shortest wait for the end of a period.
const MIN_PERIOD_DELAY: Duration = Duration::from_millis(50);

/// One line of a statement.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StatementEntry {
    /// The key of the entry: its position in the history, by which a receipt is requested.
    pub record_index: u64,
    /// The position of the write in the total order.
    pub sequence: u64,
    /// The timestamp of its block.
    pub timestamp: Timestamp,
    /// The id of the write, which the sending bank chose. Other banks may use it too, and the legs of a group share it.
    pub id: OperationId,
    /// The other account, or `None` for the issuance account.
    pub counterparty_account: Option<AccountId>,
    /// The bank of the other account.
    pub counterparty_bank_id: BankId,
    /// Positive for a credit, negative for a debit.
    pub amount: Amount,
    /// The balance after this entry.
    pub balance: Amount,
    /// The record's text from the sender: escape it on output. The settlement of an offer has none.
    pub reference: String,
}

impl StatementEntry {
    /// Describes `record` as a movement of `account_id`, whose balance was `previous_balance`.
    /// Returns `None` if the record moves no money of that account.
    pub fn from_record(
        record_index: u64,
        record: &Record<'_>,
        account_id: AccountId,
        previous_balance: Amount,
    ) -> Option<Self> {
        let movement = record.get_movement()?;
        let amount = movement.get_change(account_id)?;
        let (counterparty_account, counterparty_bank_id) = match amount.0 < 0 {
            true => (movement.credit_account, movement.credit_bank_id),
            false => (movement.debit_account, movement.debit_bank_id),
        };
        Some(Self {
            record_index,
            sequence: record.sequence,
            timestamp: record.timestamp,
            id: movement.id,
            counterparty_account,
            counterparty_bank_id,
            amount,
            balance: Amount(previous_balance.0.wrapping_add(amount.0)),
            reference: movement.reference.to_owned(),
        })
    }
}

/// A statement whose entries are read page by page. Later transfers do not change it.
///
/// ```no_run
/// # use heronfield_protocol::AccountId;
/// # async fn run_example(client: heronfield_client::Client) -> Result<(), heronfield_client::QueryError> {
/// let mut statement = client.open_statement(AccountId(1), None, None).await?;
/// println!("opening {}", statement.opening_balance.format_decimal(statement.currency));
/// while let Some(entries) = statement.read_entries().await? {
///     entries.iter().for_each(|entry| println!("{entry:?}"));
/// }
/// # Ok(())
/// # }
/// ```
pub struct Statement {
    /// The account.
    pub account_id: AccountId,
    /// Its currency.
    pub currency: Currency,
    /// The balance before the first entry.
    pub opening_balance: Amount,
    /// The balance after the last entry.
    pub closing_balance: Amount,
    /// The records that the statement covers, and the block time at which it was made. Without `to`,
    /// that time is the `from` of the next statement.
    pub range: HistoryRange,
    reader: PageReader,
    running_balance: Amount,
}

/// The balances of an account at both ends of a period.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Balances {
    /// The account's currency.
    pub currency: Currency,
    /// The balance before the period.
    pub opening: Amount,
    /// The balance after it.
    pub closing: Amount,
    /// The records of the period.
    pub range: HistoryRange,
}

impl Client {
    /// Like [`Self::open_statement`], without the entries.
    pub async fn read_balances(
        &self,
        account_id: AccountId,
        from: Timestamp,
        to: Timestamp,
    ) -> Result<Balances, QueryError> {
        let client = self.with_shared_timeout();
        let start = client
            .read_statement_start(account_id, [Some(from), Some(to)], 1)
            .await?;
        Ok(Balances {
            currency: start
                .range
                .account
                .ok_or(QueryError::MalformedReply)?
                .currency,
            opening: start.opening_balance,
            closing: start.closing_balance,
            range: start.range,
        })
    }

    /// Opens the statement of one of the bank's accounts for the block times `from..to`. `None`
    /// stands for the oldest retained record and for now.
    ///
    /// It waits until the ledger's time reaches `to`, or `from` if there is no `to`. It fails with
    /// [`QueryError::OpenPeriod`] if that takes longer than the timeout.
    pub async fn open_statement(
        &self,
        account_id: AccountId,
        from: Option<Timestamp>,
        to: Option<Timestamp>,
    ) -> Result<Statement, QueryError> {
        let client = self.with_shared_timeout();
        let mut start = client
            .read_statement_start(account_id, [from, to], Statement::FIRST_PAGE_ENTRIES)
            .await?;
        if to.is_none() && !ends_before_read(&start) {
            // The range may end among the records of one block time, where no later period can start.
            let end = Timestamp(start.range.timestamp.0.saturating_add(1));
            start = match client
                .read_statement_start(account_id, [from, Some(end)], Statement::FIRST_PAGE_ENTRIES)
                .await
            {
                Err(QueryError::OpenPeriod { .. }) => {
                    Err(QueryError::Timeout(self.get_limits().timeout))
                }
                result => result,
            }?;
            (start.range.timestamp, start.range.record_count) = (end, start.range.end_index);
            if let Some(account) = &mut start.range.account {
                account.balance = start.closing_balance;
            }
        }
        let (range, first_page) = (start.range, start.first_page);
        let account = range.account.ok_or(QueryError::MalformedReply)?;
        let mut reader =
            self.open_page_reader(Some(account_id), range.start_index..range.end_index);
        reader.insert_first_page(first_page)?;
        Ok(Statement {
            account_id,
            currency: account.currency,
            opening_balance: start.opening_balance,
            closing_balance: start.closing_balance,
            range,
            reader,
            running_balance: start.opening_balance,
        })
    }

    /// Repeats the query until the ledger's time has reached the last stated boundary of the period.
    async fn read_statement_start(
        &self,
        account_id: AccountId,
        [from, to]: [Option<Timestamp>; 2],
        max_entry_count: u32,
    ) -> Result<Box<StatementStart>, QueryError> {
        let query = ActivityQuery::OpenStatement {
            account_id,
            from,
            to,
            max_entry_count,
        };
        loop {
            let Detail::Statement(start) = self.run_query(query, |_| None).await? else {
                return Err(QueryError::MalformedReply);
            };
            let remaining = to
                .or(from)
                .unwrap_or_default()
                .duration_since(start.range.timestamp);
            if remaining.is_zero() {
                return Ok(start);
            }
            let delay = remaining.max(MIN_PERIOD_DELAY);
            if delay >= self.get_remaining_time() {
                return Err(QueryError::OpenPeriod { remaining });
            }
            Delay::new(delay).await;
        }
    }
}

/// Returns whether all movements in the range are known to precede the block time of the read.
fn ends_before_read(start: &StatementStart) -> bool {
    let mut records = start.first_page.entries.iterate_records();
    start.first_page.end_index == start.range.end_index
        && records.all(|(_, record)| record.timestamp < start.range.timestamp)
}

impl Statement {
    /// The most entries that the first [`Self::read_entries`] returns, without another query.
    pub const FIRST_PAGE_ENTRIES: u32 = 1000;

    /// Returns the index of the first record that has not been read, and the balance before it.
    pub fn get_cursor(&self) -> (u64, Amount) {
        (self.reader.get_next_index(), self.running_balance)
    }

    /// Returns the cursor of the feed after the statement's last record.
    pub async fn find_end_cursor(&mut self) -> Result<u64, QueryError> {
        self.reader.find_end_cursor().await
    }

    /// Returns the lineage of the history that has the statement's records.
    pub async fn read_lineage(&mut self) -> Result<Lineage, QueryError> {
        self.reader.read_lineage().await
    }

    /// Returns the next entries, at least one, or `None` once they have added up to the closing
    /// balance. After an error, call it again.
    pub async fn read_entries(&mut self) -> Result<Option<Vec<StatementEntry>>, QueryError> {
        Ok(self.read_records().await?.map(|(entries, _)| entries))
    }

    /// Like [`Self::read_entries`], with the record of each entry.
    pub async fn read_records(
        &mut self,
    ) -> Result<Option<(Vec<StatementEntry>, PageEntries)>, QueryError> {
        while let Some(page) = self.reader.read_page().await? {
            let mut entries = Vec::new();
            let mut balance = self.running_balance;
            for (index, record) in page.entries.iterate_records() {
                let entry = StatementEntry::from_record(index, &record, self.account_id, balance)
                    .ok_or(QueryError::MalformedReply)?;
                balance = entry.balance;
                entries.push(entry);
            }
            self.running_balance = balance;
            if !entries.is_empty() {
                return Ok(Some((entries, page.entries)));
            }
        }
        (self.running_balance == self.closing_balance)
            .then_some(None)
            .ok_or(QueryError::MalformedReply)
    }
}
