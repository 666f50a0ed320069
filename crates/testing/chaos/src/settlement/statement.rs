//! Reads statements, and checks them against the records of the feeds.

use std::time::Instant;

use anyhow::{Result, ensure};
use heronfield_client::{Client, QueryError, StatementEntry};
use heronfield_protocol::{AccountId, Amount, ResultCode, Timestamp};
use pollster::block_on;

use super::feed::{Records, require_equal_items};
use super::member::CALL_TIMEOUT;

/// A whole statement of an account that was opened during the run.
pub struct ReceivedStatement {
    account_id: AccountId,
    /// The block times `from` and `to`.
    period: [Option<Timestamp>; 2],
    /// The length of the history when the statement was opened.
    pub record_count: u64,
    /// The opening and the closing balance.
    balances: [Amount; 2],
    entries: Vec<StatementEntry>,
}

impl ReceivedStatement {
    /// Returns `None` if the bank has no account `account_id`.
    pub fn read_statement(
        client: &Client,
        account_id: AccountId,
        period: [Option<Timestamp>; 2],
    ) -> Result<Option<Self>> {
        let mut statement =
            match retry_query(|| block_on(client.open_statement(account_id, period[0], period[1])))
            {
                Err(QueryError::Refused(ResultCode::UnknownAccount | ResultCode::Unauthorized)) => {
                    return Ok(None);
                }
                statement => statement?,
            };
        let mut entries = Vec::new();
        while let Some(page) = retry_query(|| block_on(statement.read_entries()))? {
            entries.extend(page);
        }
        Ok(Some(Self {
            account_id,
            period,
            record_count: statement.range.record_count,
            balances: [statement.opening_balance, statement.closing_balance],
            entries,
        }))
    }

    pub fn check_against(&self, records: &Records<'_>) -> Result<()> {
        let (mut entries, mut balances) = (Vec::new(), vec![Amount(0)]);
        for (&index, record) in records.range(..self.record_count) {
            let entry = StatementEntry::from_record(
                index,
                record,
                self.account_id,
                balances[entries.len()],
            );
            balances.extend(entry.as_ref().map(|entry| entry.balance));
            entries.extend(entry);
        }
        let find_index = |time| entries.partition_point(|entry| entry.timestamp < time);
        let [from, to] = self.period;
        let end = to.map_or(entries.len(), find_index);
        let start = from.map_or(0, find_index).min(end);
        let description = format!(
            "the statement of account {} from {from:?} to {to:?}",
            self.account_id
        );
        let expected_balances = [balances[start], balances[end]];
        ensure!(
            self.balances == expected_balances,
            "{description}: got the balances {:?}, expected {expected_balances:?}",
            self.balances
        );
        require_equal_items(&description, &self.entries, &entries[start..end])
    }
}

pub fn retry_query<T>(
    mut run_query: impl FnMut() -> Result<T, QueryError>,
) -> Result<T, QueryError> {
    let deadline = Instant::now() + CALL_TIMEOUT;
    loop {
        match run_query() {
            Err(
                QueryError::Timeout(_)
                | QueryError::UnknownKey
                | QueryError::Refused(ResultCode::Throttled),
            ) if Instant::now() < deadline => {}
            result => return result,
        }
    }
}
