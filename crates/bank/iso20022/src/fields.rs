//! Typed access to the elements of a block. Errors name the transaction and the element.

use std::fmt::Display;

use heronfield_formats::table::remove_trailing_zeros;
use heronfield_formats::text::Quoted;
use heronfield_formats::time::{CivilTime, TimeOfDay, parse_civil_time};
use heronfield_protocol::{AccountId, Amount, Currency, OperationId, Timestamp};

use super::block::Block;
use super::{BusinessTimeZone, IsoError, SCHEME_NAME};

/// A limit on identifiers. The schemas allow 35 characters, which real senders exceed.
const MAX_IDENTIFIER_BYTES: usize = 256;

#[derive(Clone, Copy)]
pub(super) struct Fields<'a> {
    pub(super) block: &'a Block,
    /// The 1-based position of the block among the document's transactions, if it is one.
    pub(super) transaction_number: Option<usize>,
    pub(super) time_zone: &'a BusinessTimeZone,
}

impl<'a> Fields<'a> {
    /// Returns the fields of a block that is not a transaction.
    pub(super) fn new(block: &'a Block, time_zone: &'a BusinessTimeZone) -> Self {
        Self {
            block,
            transaction_number: None,
            time_zone,
        }
    }

    pub(super) fn create_error(self, path: &str, reason: impl Display) -> IsoError {
        let location = match self.transaction_number {
            Some(number) => format!("transaction {number}"),
            None => self.block.name.clone(),
        };
        IsoError::Element {
            location,
            path: path.to_owned(),
            reason: reason.to_string(),
        }
    }

    pub(super) fn require_element<T>(self, path: &str, value: Option<T>) -> Result<T, IsoError> {
        value.ok_or_else(|| self.create_error(path, "a value is required"))
    }

    /// Returns the value of an element that must not repeat.
    pub(super) fn find_child(self, parent: &str, child: &str) -> Result<Option<&'a str>, IsoError> {
        let mut values = self.block.list_values(parent, child);
        let reason = match (values.next(), values.next()) {
            (_, Some(_)) => "the element appears more than once".to_owned(),
            (Some(value), _) if value.len() > MAX_IDENTIFIER_BYTES => {
                format!("the value exceeds {MAX_IDENTIFIER_BYTES} bytes")
            }
            (value, _) => return Ok(value),
        };
        Err(self.create_error(format!("{parent}/{child}").trim_start_matches('/'), reason))
    }

    pub(super) fn find_text(self, path: &str) -> Result<Option<&'a str>, IsoError> {
        self.find_child("", path)
    }

    pub(super) fn find_owned_text(self, path: &str) -> Result<Option<Box<str>>, IsoError> {
        Ok(self.find_text(path)?.map(Into::into))
    }

    pub(super) fn find_time(self, path: &str) -> Result<Option<CivilTime>, IsoError> {
        let parse = |text| {
            parse_civil_time(text, None)
                .map_err(|error| self.create_error(path, format_args!("{} {error}", Quoted(text))))
        };
        self.find_text(path)?.map(parse).transpose()
    }

    pub(super) fn find_creation_time(self, path: &str) -> Result<Option<Timestamp>, IsoError> {
        Ok(self
            .find_time(path)?
            .map(|time| self.time_zone.resolve_creation_time(time)))
    }

    pub(super) fn find_time_of_day(self, path: &str) -> Result<Option<TimeOfDay>, IsoError> {
        let parse = |text| {
            TimeOfDay::parse_text(text).ok_or_else(|| {
                let text = Quoted(text);
                self.create_error(
                    path,
                    format_args!("{text} is not a time such as 16:00:00+01:00"),
                )
            })
        };
        self.find_text(path)?.map(parse).transpose()
    }

    pub(super) fn find_uetr(self, path: &str) -> Result<Option<OperationId>, IsoError> {
        let parse = |text: &str| {
            text.parse().map_err(|_| {
                self.create_error(path, format_args!("{} is not a UUID", Quoted(text)))
            })
        };
        self.find_text(path)?.map(parse).transpose()
    }

    pub(super) fn find_amount(self, path: &str) -> Result<Option<(Amount, Currency)>, IsoError> {
        let Some(text) = self.find_text(path)? else {
            return Ok(None);
        };
        let code = self.find_child(path, "@Ccy")?;
        let code = code.ok_or_else(|| self.create_error(path, "attribute Ccy is required"))?;
        let currency = code
            .parse()
            .map_err(|error| self.create_error(path, error))?;
        // In an `xs:decimal` the point never groups thousands, so `1.250` is not ambiguous.
        let decimal = if text.matches('.').count() == 1 {
            remove_trailing_zeros(text)
        } else {
            text
        };
        match Amount::parse_decimal(decimal, currency) {
            Ok(amount) if amount.0 < 0 => {
                Err(self.create_error(path, format_args!("{text} is negative")))
            }
            Ok(amount) => Ok(Some((amount, currency))),
            Err(error) => Err(self.create_error(path, error)),
        }
    }

    /// Returns the account `name` if it is marked as a ledger account. Any other number belongs to
    /// a bank's own books, even if a ledger account has the same digits.
    pub(super) fn find_ledger_account(self, name: &str) -> Result<Option<AccountId>, IsoError> {
        let scheme = self.find_child(name, "Id/Othr/SchmeNm/Prtry")?;
        if !scheme.is_some_and(|scheme| scheme.eq_ignore_ascii_case(SCHEME_NAME)) {
            return Ok(None);
        }
        let text = self.find_child(name, "Id/Othr/Id")?.unwrap_or_default();
        text.parse().map(Some).map_err(|_| {
            self.create_error(
                name,
                format_args!("{} is not a ledger account number", Quoted(text)),
            )
        })
    }
}
