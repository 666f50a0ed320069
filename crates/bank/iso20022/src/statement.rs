//! Writes camt.053.001.08, the account statement, and camt.054.001.08, which has one such entry.

use std::io;

use heronfield_client::{Balances, Lineage, Statement, StatementEntry};
use heronfield_formats::business_day::Date;
use heronfield_formats::table::remove_trailing_zeros;
use heronfield_formats::time::format_time;
use heronfield_protocol::money::format_minor_units;
use heronfield_protocol::{AccountId, Amount, Currency, Digest, Timestamp};
use uuid::Uuid;

use super::SCHEME_NAME;
use super::entry_details::build_entry_details;
use super::inbox::identifiers::{format_message_id, get_payment_type};
use super::xml_writer::XmlWriter;
use super::{MessageType, RecordContent};

/// The length of one `Ustrd`. A longer reference continues in the next.
const MAX_REMITTANCE_LENGTH: usize = 140;
/// The schema's `totalDigits`, which does not count trailing zeros of the fraction.
const MAX_AMOUNT_DIGIT_COUNT: usize = 18;

/// Writes one statement into a buffer that the caller drains.
pub struct StatementWriter {
    writer: AccountWriter,
    currency: Currency,
    lineage: Lineage,
}

/// Writes the parts that all statements and notifications share.
pub(super) struct AccountWriter {
    pub writer: XmlWriter<Vec<u8>>,
}

impl StatementWriter {
    /// Writes everything before the first entry, at which a period without `from` starts.
    pub fn start_statement(
        statement: &Statement,
        lineage: Lineage,
        [from, to]: [Option<Timestamp>; 2],
        first_entry: Option<&StatementEntry>,
    ) -> io::Result<Self> {
        let range = statement.range;
        let to = to.map_or(range.timestamp, |to| to.min(range.timestamp));
        let from = from
            .or(first_entry.map(|entry| entry.timestamp))
            .map_or(to, |from| from.min(to));
        let balances = Balances {
            currency: statement.currency,
            opening: statement.opening_balance,
            closing: statement.closing_balance,
            range,
        };
        let mut writer = XmlWriter::start_document(Vec::new(), "camt.053.001.08")?;
        writer.open_path("BkToCstmrStmt")?;
        writer.write_group_header()?;
        writer.open_path("Stmt")?;
        let id = compute_statement_id(statement.account_id, [from, to], &balances);
        writer.write_value("Id", id.simple())?;
        let mut writer = AccountWriter { writer };
        writer.write_period(statement.account_id, [from, to], &balances, "CLBD", None)?;
        Ok(Self {
            writer,
            currency: statement.currency,
            lineage,
        })
    }

    /// Appends `entry`, whose record has `content`, to the output.
    pub fn write_entry(
        &mut self,
        entry: &StatementEntry,
        content: &RecordContent,
    ) -> io::Result<()> {
        let record_id = self.lineage.build_record_id(entry.record_index);
        self.writer
            .write_entry(record_id, entry, content, self.currency, None)
    }

    /// Returns what was written since the last call.
    pub fn take_output(&mut self) -> Vec<u8> {
        self.writer.take_output()
    }

    /// Closes the document and returns the remaining output.
    pub fn finish_statement(mut self) -> io::Result<Vec<u8>> {
        self.writer.writer.close_path("BkToCstmrStmt/Stmt")?;
        self.writer.writer.finish_document()?;
        Ok(self.take_output())
    }
}

/// Two statements of the same period have the same id, unless a view reset has replaced its records.
pub(super) fn compute_statement_id(
    account_id: AccountId,
    period: [Timestamp; 2],
    balances: &Balances,
) -> Uuid {
    let digest = Digest::compute_encoded(
        "heronfield/statement-id",
        &(
            account_id,
            period.map(|time| time.0),
            [balances.range.start_index, balances.range.end_index],
            [balances.opening.0, balances.closing.0],
        ),
    );
    Uuid::from_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}

/// Formats `minor_units` without a sign, unless the schemas do not allow that many digits.
pub(super) fn format_magnitude(minor_units: i128, currency: Currency) -> io::Result<String> {
    let magnitude = format_minor_units(minor_units.abs(), currency);
    let digits = remove_trailing_zeros(&magnitude)
        .bytes()
        .filter(u8::is_ascii_digit);
    if digits.count() > MAX_AMOUNT_DIGIT_COUNT {
        return Err(io::Error::other(format!(
            "the amount {magnitude} {currency} has more than the {MAX_AMOUNT_DIGIT_COUNT} digits that camt.053 allows"
        )));
    }
    Ok(magnitude)
}

impl AccountWriter {
    /// Writes the period, the account and its balances. Those of a day have its `business_date`, because the
    /// day ends at the first instant of the next date.
    pub fn write_period(
        &mut self,
        account_id: AccountId,
        [from, to]: [Timestamp; 2],
        balances: &Balances,
        closing_code: &str,
        business_date: Option<Date>,
    ) -> io::Result<()> {
        self.writer.open_path("FrToDt")?;
        self.writer.write_value("FrDtTm", format_time(from))?;
        self.writer.write_value("ToDtTm", format_time(to))?;
        self.writer.close_path("FrToDt")?;
        self.write_account("Acct", account_id, balances.currency)?;
        for (type_code, balance, time) in [
            ("OPBD", balances.opening, from),
            (closing_code, balances.closing, to),
        ] {
            self.writer.open_path("Bal")?;
            self.writer.write_value("Tp/CdOrPrtry/Cd", type_code)?;
            self.write_signed_amount(balance, balances.currency)?;
            match business_date {
                Some(date) => self.writer.write_value("Dt/Dt", date)?,
                None => self.writer.write_value("Dt/DtTm", format_time(time))?,
            }
            self.writer.close_path("Bal")?;
        }
        Ok(())
    }

    pub fn write_entry(
        &mut self,
        record_id: u64,
        entry: &StatementEntry,
        content: &RecordContent,
        currency: Currency,
        value_date: Option<Date>,
    ) -> io::Result<()> {
        let is_debit = entry.amount.0 < 0;
        self.writer.open_path("Ntry")?;
        self.writer.write_value("NtryRef", record_id)?;
        self.write_signed_amount(entry.amount, currency)?;
        self.writer.write_value("Sts/Cd", "BOOK")?;
        self.writer
            .write_value("BookgDt/DtTm", format_time(entry.timestamp))?;
        if let Some(date) = value_date {
            self.writer.write_value("ValDt/Dt", date)?;
        }
        let [domain, family, subfamily] = get_transaction_code(entry, content);
        self.writer.open_path("BkTxCd/Domn")?;
        self.writer.write_value("Cd", domain)?;
        self.writer.open_path("Fmly")?;
        self.writer.write_value("Cd", family)?;
        self.writer.write_value("SubFmlyCd", subfamily)?;
        self.writer.close_path("BkTxCd/Domn/Fmly")?;
        if let Some(details) = build_entry_details(record_id, entry, currency, content) {
            self.writer.open_path("NtryDtls")?;
            self.writer.write_element(&details)?;
            self.writer.close_path("NtryDtls")?;
        } else {
            let reference = content.join_reference();
            // The record that ends an offer or a queued transfer has the sequence of another write.
            let payment = content.payment.as_ref();
            self.write_plain_details(
                record_id,
                entry,
                payment.map_or(entry.sequence, |payment| payment.sequence),
                currency,
                reference.as_ref().unwrap_or(&entry.reference),
                if is_debit { "Cdtr" } else { "Dbtr" },
            )?;
        }
        self.writer.close_path("Ntry")
    }

    fn write_plain_details(
        &mut self,
        record_id: u64,
        entry: &StatementEntry,
        sequence: u64,
        currency: Currency,
        reference: &str,
        counterparty_role: &str,
    ) -> io::Result<()> {
        self.writer.open_path("NtryDtls/TxDtls/Refs")?;
        self.writer.write_value("AcctSvcrRef", record_id)?;
        self.writer.write_uetr("UETR", entry.id)?;
        self.writer
            .write_value("TxId", Uuid::from(entry.id).simple())?;
        self.writer.write_value("ClrSysRef", sequence)?;
        self.writer.close_path("Refs")?;
        if let Some(account_id) = entry.counterparty_account {
            self.write_account(
                &format!("RltdPties/{counterparty_role}Acct"),
                account_id,
                currency,
            )?;
        }
        let agent_path = format!("RltdAgts/{counterparty_role}Agt/FinInstnId/ClrSysMmbId/MmbId");
        self.writer
            .write_value(&agent_path, entry.counterparty_bank_id)?;
        if !reference.is_empty() {
            self.writer.open_path("RmtInf")?;
            for line in split_reference(reference) {
                self.writer
                    .write_text("Ustrd", line, MAX_REMITTANCE_LENGTH)?;
            }
            self.writer.close_path("RmtInf")?;
        }
        self.writer.close_path("NtryDtls/TxDtls")
    }

    fn write_account(
        &mut self,
        path: &str,
        account_id: AccountId,
        currency: Currency,
    ) -> io::Result<()> {
        self.writer.open_path(path)?;
        self.writer.open_path("Id/Othr")?;
        self.writer.write_value("Id", account_id)?;
        self.writer.write_value("SchmeNm/Prtry", SCHEME_NAME)?;
        self.writer.close_path("Id/Othr")?;
        self.writer.write_value("Ccy", currency)?;
        self.writer.close_path(path)
    }

    fn write_signed_amount(&mut self, amount: Amount, currency: Currency) -> io::Result<()> {
        let magnitude = format_magnitude(amount.0.into(), currency)?;
        self.writer.write_amount("Amt", currency, &magnitude)?;
        self.writer.write_direction(amount.0 < 0)
    }

    pub fn take_output(&mut self) -> Vec<u8> {
        std::mem::take(self.writer.get_output())
    }
}

/// Returns the camt.054 of one record: an entry for each of the bank's accounts that it changes.
pub(super) fn write_notification(
    record_id: u64,
    currency: Currency,
    entries: &[(AccountId, StatementEntry)],
    content: &RecordContent,
) -> io::Result<Vec<u8>> {
    let writer =
        XmlWriter::start_document(Vec::new(), MessageType::Notification.get_message_name())?;
    let mut this = AccountWriter { writer };
    this.writer.open_path("BkToCstmrDbtCdtNtfctn")?;
    for (number, (account_id, entry)) in (1..).zip(entries) {
        let message_id = format_message_id(record_id, MessageType::Notification);
        if number == 1 {
            this.writer.open_path("GrpHdr")?;
            this.writer.write_value("MsgId", &message_id)?;
            this.writer
                .write_value("CreDtTm", format_time(entry.timestamp))?;
            this.writer.close_path("GrpHdr")?;
        }
        this.writer.open_path("Ntfctn")?;
        this.writer
            .write_value("Id", format_args!("{message_id}-{number}"))?;
        this.write_account("Acct", *account_id, currency)?;
        this.write_entry(record_id, entry, content, currency, None)?;
        this.writer.close_path("Ntfctn")?;
    }
    this.writer.close_path("BkToCstmrDbtCdtNtfctn")?;
    this.writer.finish_document()?;
    Ok(this.take_output())
}

/// Splits `reference` into the lines of `Ustrd`.
pub(super) fn split_reference(mut reference: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let end = reference
            .char_indices()
            .nth(MAX_REMITTANCE_LENGTH)
            .map_or(reference.len(), |(offset, _)| offset);
        let line;
        (line, reference) = reference.split_at(end);
        Some(line).filter(|line| !line.is_empty())
    })
}

/// Returns the domain, family and subfamily of `entry` in ISO 20022's list of bank transaction codes.
fn get_transaction_code(entry: &StatementEntry, content: &RecordContent) -> [&'static str; 3] {
    let is_debit = entry.amount.0 < 0;
    if entry.counterparty_account.is_none() {
        return ["CAMT", "ACCB", if is_debit { "SWEP" } else { "TOPG" }];
    }
    let subfamily = match content.payment.as_deref() {
        // A return belongs to the family of its original.
        Some(recorded) if recorded.payment.original.is_some() => {
            return ["PMNT", if is_debit { "RCDT" } else { "ICDT" }, "RRTN"];
        }
        Some(recorded) if recorded.origin.is_some() || recorded.get_details().is_some() => {
            match get_payment_type(recorded) {
                MessageType::CustomerPayment => "DMCT",
                _ => "FICT",
            }
        }
        _ => "OTHR",
    };
    ["PMNT", if is_debit { "ICDT" } else { "RCDT" }, subfamily]
}
