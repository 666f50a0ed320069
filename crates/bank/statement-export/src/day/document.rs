//! The three file formats of a day's statement.

use std::io::Write as _;
use std::time::{Duration, Instant};

use heronfield_client::{Balances, StatementEntry};
use heronfield_formats::business_day::{BusinessDay, Date};
use heronfield_formats::time::format_time;
use heronfield_iso20022::{DayStatementWriter, RecordContent, Turnover};
use heronfield_protocol::{AccountId, Currency, Timestamp};

use super::spool::Spool;
use super::{AccountSummary, DayFormat, DaySummary};
use crate::StatementError::{self, AmountTooLarge, TemporaryFile};
use crate::build_csv_writer;

/// CSV has no white space that readers ignore. So this much of its end is withheld, and sent a byte at a time as a keepalive.
const WITHHELD_CSV_BYTES: usize = 4096;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);

const CSV_HEADER: &str = "account_id,value_date,executed_at,record_index,sequence,id,\
    counterparty_account,counterparty_bank_id,amount,currency,reference\n";

/// Takes all entries, and then all accounts.
pub(super) struct Document {
    output: Vec<u8>,
    /// When [`Self::take_output`] last returned a byte.
    sent_at: Instant,
    value_date: Date,
    body: Body,
}

enum Body {
    Xml {
        writer: Box<DayStatementWriter>,
        spool: Spool,
        /// The account whose entries are being copied.
        open_account: Option<AccountId>,
    },
    Csv,
    Json {
        separator: &'static str,
    },
}

impl Document {
    pub fn start_document(
        format: DayFormat,
        day: BusinessDay,
        end: Timestamp,
    ) -> Result<Self, StatementError> {
        let (body, output) = match format {
            DayFormat::Xml => {
                let (writer, output) =
                    DayStatementWriter::start_document(day, end).map_err(AmountTooLarge)?;
                let body = Body::Xml {
                    writer: Box::new(writer),
                    spool: Spool::default(),
                    open_account: None,
                };
                (body, output)
            }
            DayFormat::Csv => (Body::Csv, CSV_HEADER.into()),
            DayFormat::Json => (Body::Json { separator: "" }, r#"{"accounts":["#.into()),
        };
        Ok(Self {
            output,
            sent_at: Instant::now(),
            value_date: day.date,
            body,
        })
    }

    pub fn has_entries(&self) -> bool {
        !matches!(self.body, Body::Json { .. })
    }

    pub fn write_entry(
        &mut self,
        account_id: AccountId,
        currency: Currency,
        record_id: u64,
        entry: &StatementEntry,
        content: &RecordContent,
    ) -> Result<(), StatementError> {
        match &mut self.body {
            Body::Xml { spool, .. } => {
                let bytes = DayStatementWriter::format_entry(
                    record_id,
                    entry,
                    content,
                    currency,
                    self.value_date,
                );
                let bytes = bytes.map_err(AmountTooLarge)?;
                spool
                    .append_bytes(account_id, &bytes)
                    .map_err(TemporaryFile)
            }
            Body::Csv => {
                let reference = content.join_reference();
                let row = (
                    account_id,
                    self.value_date.to_string(),
                    format_time(entry.timestamp).to_string(),
                    entry.record_index,
                    entry.sequence,
                    entry.id,
                    entry.counterparty_account,
                    entry.counterparty_bank_id,
                    entry.amount.format_decimal(currency),
                    currency,
                    crate::format_reference_cell(
                        reference.as_ref().unwrap_or(&entry.reference),
                        content,
                    ),
                );
                build_csv_writer(&mut self.output)
                    .serialize(row)
                    .expect("writing to memory cannot fail");
                Ok(())
            }
            Body::Json { .. } => Ok(()),
        }
    }

    /// Shows progress to a client or proxy with an idle timeout, where the format ignores white space.
    pub fn write_keepalive(&mut self) {
        if !matches!(self.body, Body::Csv) {
            self.output.push(b' ');
        }
    }

    /// Then call [`Self::copy_spooled_entries`] until it returns `false`.
    pub fn start_account(
        &mut self,
        account_id: AccountId,
        balances: &Balances,
        turnover: Turnover,
    ) -> Result<(), StatementError> {
        match &mut self.body {
            Body::Xml {
                writer,
                open_account,
                ..
            } => {
                *open_account = Some(account_id);
                let bytes = writer.start_account(account_id, balances, turnover);
                self.output.extend(bytes.map_err(AmountTooLarge)?);
            }
            Body::Csv => {}
            Body::Json { separator } => {
                self.output
                    .extend(std::mem::replace(separator, ",").bytes());
                self.output.extend(
                    format_json(&AccountSummary::new(account_id, balances, turnover)).bytes(),
                );
            }
        }
        Ok(())
    }

    /// Writes the next part of the open account. Returns `false` if there is none.
    pub fn copy_spooled_entries(&mut self) -> Result<bool, StatementError> {
        let Body::Xml {
            writer,
            spool,
            open_account,
        } = &mut self.body
        else {
            return Ok(false);
        };
        let Some(account_id) = *open_account else {
            return Ok(false);
        };
        let bytes = match spool.take_part(account_id).map_err(TemporaryFile)? {
            Some(bytes) => bytes,
            None => {
                *open_account = None;
                writer.finish_account().map_err(AmountTooLarge)?
            }
        };
        self.output.extend(bytes);
        Ok(true)
    }

    pub fn finish_document(&mut self, summary: &DaySummary) -> Result<(), StatementError> {
        match &mut self.body {
            Body::Xml { writer, .. } => self
                .output
                .extend(writer.finish_document().map_err(AmountTooLarge)?),
            Body::Csv => {}
            // The fields of the summary join the object that has the accounts.
            Body::Json { .. } => _ = writeln!(self.output, "],{}", &format_json(summary)[1..]),
        }
        Ok(())
    }

    pub fn take_output(&mut self, is_finished: bool, now: Instant) -> Vec<u8> {
        let is_keepalive_due = now >= self.sent_at + KEEPALIVE_INTERVAL;
        let length = match self.body {
            Body::Csv if !is_finished => (self.output.len().saturating_sub(WITHHELD_CSV_BYTES))
                .max(usize::from(is_keepalive_due && !self.output.is_empty())),
            _ => self.output.len(),
        };
        if length > 0 {
            self.sent_at = now;
        }
        let withheld = self.output.split_off(length);
        std::mem::replace(&mut self.output, withheld)
    }
}

fn format_json(value: &impl serde::Serialize) -> String {
    serde_json::to_string(value).expect("a summary has only strings and numbers")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn send_a_byte_of_a_csv_file_in_each_interval_without_entries() {
        let (text, start) = (b"account_id,value_date\n".to_vec(), Instant::now());
        let mut document = Document {
            output: text.clone(),
            sent_at: start,
            value_date: Date::default(),
            body: Body::Csv,
        };
        let mut chunks = Vec::from_iter(
            (1..=6).map(|step| document.take_output(false, start + KEEPALIVE_INTERVAL * step / 2)),
        );
        assert_eq!(
            Vec::from_iter(chunks.iter().map(Vec::len)),
            [0, 1, 0, 1, 0, 1]
        );
        chunks.push(document.take_output(true, start));
        assert_eq!(chunks.concat(), text);
    }
}
