//! Typed access to the elements of a block. Errors name the transaction and the element.

use std::fmt::Display;

use heronfield_protocol::{AccountId, Amount, BankId, Currency, OperationId, Timestamp};

use super::directory::Agent;
use super::xml_reader::Block;
use super::{IsoError, SCHEME_NAME};
use crate::table::remove_trailing_zeros;
use crate::text::Quoted;
use crate::time::parse_time;

/// A limit on identifiers. The schemas allow 35 characters, which real senders exceed.
const MAX_IDENTIFIER_BYTES: usize = 256;

#[derive(Clone, Copy)]
pub(super) struct Fields<'a> {
    pub(super) block: &'a Block,
    /// The 1-based position of the block among the document's transactions, if it is one.
    pub(super) transaction_number: Option<usize>,
}

impl<'a> Fields<'a> {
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
    fn find_child(self, parent: &str, child: &str) -> Result<Option<&'a str>, IsoError> {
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

    pub(super) fn find_time(self, path: &str) -> Result<Option<Timestamp>, IsoError> {
        let parse = |text| {
            parse_time(text, None)
                .map_err(|error| self.create_error(path, format_args!("{} {error}", Quoted(text))))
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

    /// Returns the first of the financial institutions `names` that the block identifies.
    pub(super) fn find_agent(self, names: &[&str]) -> Result<Option<Agent>, IsoError> {
        let is_present = |name: &&&str| self.block.has_descendant(name, "FinInstnId");
        let Some(name) = names.iter().find(is_present) else {
            return Ok(None);
        };
        let bic = self
            .find_child(name, "FinInstnId/BICFI")?
            .or(self.find_child(name, "FinInstnId/BIC")?);
        // A member id of another clearing system must not be read as one of this ledger.
        let system = (self.find_child(name, "FinInstnId/ClrSysMmbId/ClrSysId/Cd")?)
            .or(self.find_child(name, "FinInstnId/ClrSysMmbId/ClrSysId/Prtry")?);
        let member_id = (self.find_child(name, "FinInstnId/ClrSysMmbId/MmbId")?)
            .filter(|_| system.is_none_or(|system| system.eq_ignore_ascii_case(SCHEME_NAME)));
        Ok(Some(Agent {
            bic: bic.and_then(|text| text.parse().ok()),
            // No bank has the highest id, so a malformed member id resolves to no member.
            bank_id: member_id.map(|text| BankId(text.parse().unwrap_or(u32::MAX))),
        }))
    }

    /// Returns the first of the accounts `names` that is marked as a ledger account. Any other
    /// number belongs to a bank's own books, even if a ledger account has the same digits.
    pub(super) fn find_ledger_account(self, names: &[&str]) -> Result<Option<AccountId>, IsoError> {
        for name in names {
            let scheme = self.find_child(name, "Id/Othr/SchmeNm/Prtry")?;
            if scheme.is_some_and(|scheme| scheme.eq_ignore_ascii_case(SCHEME_NAME)) {
                let text = self.find_child(name, "Id/Othr/Id")?.unwrap_or_default();
                let create_error = |_| {
                    self.create_error(
                        name,
                        format_args!("{} is not a ledger account number", Quoted(text)),
                    )
                };
                return text.parse().map(Some).map_err(create_error);
            }
        }
        Ok(None)
    }
}
