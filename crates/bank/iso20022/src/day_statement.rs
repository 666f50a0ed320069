//! Writes the statement of a business day for all of a bank's accounts: camt.053.001.08 once the day has
//! ended, and camt.052.001.08 before.

use std::io;

use heronfield_client::{Balances, StatementEntry};
use heronfield_formats::business_day::{BusinessDay, Date};
use heronfield_protocol::{AccountId, Amount, Currency, Timestamp};

use super::RecordContent;
use super::statement::{AccountWriter, compute_statement_id, format_magnitude};
use super::xml_writer::XmlWriter;

/// The number and the sum of the entries in one direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EntryTotal {
    /// The number of entries.
    pub count: u64,
    /// The sum of their magnitudes, in minor units.
    pub sum: i128,
}

/// The totals of an account's entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Turnover {
    /// Money received.
    pub credits: EntryTotal,
    /// Money paid.
    pub debits: EntryTotal,
}

impl Turnover {
    /// Counts an entry, which is a debit if `amount` is negative.
    pub fn add_entry(&mut self, amount: Amount) {
        let total = match amount.0 < 0 {
            true => &mut self.debits,
            false => &mut self.credits,
        };
        total.count += 1;
        total.sum += i128::from(amount.0).abs();
    }

    /// Adds the entries of `other`.
    pub fn add_turnover(&mut self, other: Self) {
        for (total, other) in [
            (&mut self.credits, other.credits),
            (&mut self.debits, other.debits),
        ] {
            total.count += other.count;
            total.sum += other.sum;
        }
    }

    /// Returns the credits less the debits.
    pub fn get_net_sum(&self) -> i128 {
        self.credits.sum - self.debits.sum
    }
}

/// Writes the document in parts. The caller puts the entries of each account between its start and its end.
pub struct DayStatementWriter {
    writer: AccountWriter,
    day: BusinessDay,
    end: Timestamp,
}

impl DayStatementWriter {
    /// Starts the document for the block times from the start of `day` until `end`.
    pub fn start_document(day: BusinessDay, end: Timestamp) -> io::Result<(Self, Vec<u8>)> {
        let (message_name, root) = match end == day.end {
            true => ("camt.053.001.08", "BkToCstmrStmt"),
            false => ("camt.052.001.08", "BkToCstmrAcctRpt"),
        };
        let mut writer = AccountWriter {
            writer: XmlWriter::start_document(Vec::new(), message_name)?,
        };
        writer.writer.open_path(root)?;
        writer.writer.write_group_header()?;
        let output = writer.take_output();
        Ok((Self { writer, day, end }, output))
    }

    /// Returns `entry` as an `Ntry`, whose references are `record_id`.
    pub fn format_entry(
        record_id: u64,
        entry: &StatementEntry,
        content: &RecordContent,
        currency: Currency,
        value_date: Date,
    ) -> io::Result<Vec<u8>> {
        let mut writer = AccountWriter {
            writer: XmlWriter::start_fragment(b"\n".to_vec()),
        };
        writer.write_entry(record_id, entry, content, currency, Some(value_date))?;
        Ok(writer.take_output())
    }

    /// Returns everything before the first entry of an account.
    pub fn start_account(
        &mut self,
        account_id: AccountId,
        balances: &Balances,
        turnover: Turnover,
    ) -> io::Result<Vec<u8>> {
        let (period, currency) = ([self.day.start, self.end], balances.currency);
        let [_, name, closing_code] = self.get_names();
        let writer = &mut self.writer;
        writer.writer.open_path(name)?;
        let id = compute_statement_id(account_id, period, balances);
        writer.writer.write_value("Id", id.simple())?;
        writer.writer.write_value("ElctrncSeqNb", self.day.number)?;
        writer.write_period(
            account_id,
            period,
            balances,
            closing_code,
            Some(self.day.date),
        )?;
        let (writer, Turnover { credits, debits }) = (&mut writer.writer, turnover);
        let net_sum = turnover.get_net_sum();
        let all = EntryTotal {
            count: credits.count + debits.count,
            sum: credits.sum + debits.sum,
        };
        writer.open_path("TxsSummry")?;
        for (name, total, net_sum) in [
            ("TtlNtries", all, Some(net_sum)),
            ("TtlCdtNtries", credits, None),
            ("TtlDbtNtries", debits, None),
        ] {
            writer.open_path(name)?;
            writer.write_value("NbOfNtries", total.count)?;
            writer.write_value("Sum", format_magnitude(total.sum, currency)?)?;
            if let Some(net_sum) = net_sum {
                writer.open_path("TtlNetNtry")?;
                writer.write_value("Amt", format_magnitude(net_sum, currency)?)?;
                writer.write_direction(net_sum < 0)?;
                writer.close_path("TtlNetNtry")?;
            }
            writer.close_path(name)?;
        }
        writer.close_path("TxsSummry")?;
        Ok(self.writer.take_output())
    }

    /// Returns what follows the last entry of an account.
    pub fn finish_account(&mut self) -> io::Result<Vec<u8>> {
        self.writer.writer.close_path(self.get_names()[1])?;
        Ok(self.writer.take_output())
    }

    /// Returns what follows the last account.
    pub fn finish_document(&mut self) -> io::Result<Vec<u8>> {
        self.writer.writer.close_path(self.get_names()[0])?;
        self.writer.writer.finish_document()?;
        Ok(self.writer.take_output())
    }

    /// Returns the root element, that of an account, and the code of the last balance.
    fn get_names(&self) -> [&'static str; 3] {
        match self.end == self.day.end {
            true => ["BkToCstmrStmt", "Stmt", "CLBD"],
            false => ["BkToCstmrAcctRpt", "Rpt", "ITBD"],
        }
    }
}
