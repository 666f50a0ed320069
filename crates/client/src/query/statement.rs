//! The movements of one account in a range of block time, with the balances at both ends.

use std::ops::Range;

use heronfield_protocol::activity::{HistoryRange, MAX_PAGE_ENTRIES};
use heronfield_protocol::{AccountId, Amount, BankId, Currency, OperationId, Record, Timestamp};

use super::QueryError;
use super::page_reader::PageReader;
use crate::Client;

/// One line of a statement.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StatementEntry {
    /// The position in the history, by which a receipt is requested.
    pub record_index: u64,
    /// The position of the write in the total order.
    pub sequence: u64,
    /// The timestamp of its block.
    pub timestamp: Timestamp,
    /// The id of the write, which the sending bank chose.
    pub id: OperationId,
    /// The other account, or `None` for the issuance account.
    pub counterparty_account: Option<AccountId>,
    /// The bank of the other account.
    pub counterparty_bank_id: BankId,
    /// Positive for a credit, negative for a debit.
    pub amount: Amount,
    /// The balance after this entry.
    pub balance: Amount,
    /// Text from the sender: escape it on output.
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
    /// The records that the statement covers, and the block time at which it was made.
    pub range: HistoryRange,
    client: Client,
    reader: PageReader,
    running_balance: Amount,
}

impl Client {
    /// Opens the statement of one of the bank's accounts for the block times `from..to`. `None`
    /// stands for the oldest retained record and for now.
    pub async fn open_statement(
        &self,
        account_id: AccountId,
        from: Option<Timestamp>,
        to: Option<Timestamp>,
    ) -> Result<Statement, QueryError> {
        let range = self.find_range(Some(account_id), from, to).await?;
        let account = range.account.ok_or(QueryError::MalformedReply)?;
        let (later_amount, net_amount) = futures_util::future::try_join(
            self.sum_movements(account_id, range.end_index..range.record_count),
            self.sum_movements(account_id, range.start_index..range.end_index),
        )
        .await?;
        let closing_balance = Amount(account.balance.0.wrapping_sub(later_amount));
        let opening_balance = Amount(closing_balance.0.wrapping_sub(net_amount));
        Ok(Statement {
            account_id,
            currency: account.currency,
            opening_balance,
            closing_balance,
            range,
            client: self.clone(),
            reader: PageReader::new(
                Some(account_id),
                range.start_index..range.end_index,
                MAX_PAGE_ENTRIES,
            ),
            running_balance: opening_balance,
        })
    }

    /// Returns the credits less the debits of `account_id` in `record_indexes`, modulo 2^64.
    async fn sum_movements(
        &self,
        account_id: AccountId,
        record_indexes: Range<u64>,
    ) -> Result<i64, QueryError> {
        let mut sum = 0_i64;
        let mut reader = PageReader::new(Some(account_id), record_indexes, 0);
        while let Some(page) = reader.read_page(self).await? {
            sum = sum.wrapping_add(page.net_amount.0);
        }
        Ok(sum)
    }
}

impl Statement {
    /// Returns the next entries, at least one, or `None` once they have added up to the closing
    /// balance. After an error, call it again.
    pub async fn read_entries(&mut self) -> Result<Option<Vec<StatementEntry>>, QueryError> {
        while let Some(page) = self.reader.read_page(&self.client).await? {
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
                return Ok(Some(entries));
            }
        }
        (self.running_balance == self.closing_balance)
            .then_some(None)
            .ok_or(QueryError::MalformedReply)
    }
}
