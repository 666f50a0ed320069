//! The directory of members: each bank's BIC, and its settlement account in each currency.

use std::fmt;
use std::str::FromStr;

use borsh::BorshSerialize;
use heronfield_primitives::BankId;
use heronfield_primitives::compact::{
    Compact, FormatError, Output, implement_compact_enum, implement_compact_struct,
};
use serde::{Deserialize, Serialize};

use crate::AccountId;

/// The characters that name an institution; the other three name a branch.
const INSTITUTION_LENGTH: usize = 8;

/// Text that is not a [`Bic`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("BIC {0:?} is not 8 or 11 letters and digits")]
pub struct BicError(String);

/// An ISO 9362 business identifier code, in capitals. The branch code `XXX` denotes the institution.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, Serialize, Deserialize,
)]
#[serde(try_from = "String", into = "String")]
pub struct Bic([u8; 11]);

impl Bic {
    /// Returns the code `bytes`, if they are capital ASCII letters and digits.
    pub fn from_bytes(bytes: [u8; 11]) -> Option<Self> {
        let is_valid = |byte: &u8| byte.is_ascii_uppercase() || byte.is_ascii_digit();
        bytes.iter().all(is_valid).then_some(Self(bytes))
    }

    /// Returns the eleven characters.
    pub fn to_bytes(self) -> [u8; 11] {
        self.0
    }

    /// Returns the code of the institution that this branch belongs to.
    pub fn to_institution(mut self) -> Self {
        self.0[INSTITUTION_LENGTH..].fill(b'X');
        self
    }
}

impl FromStr for Bic {
    type Err = BicError;

    fn from_str(text: &str) -> Result<Self, BicError> {
        let branch = if text.len() == INSTITUTION_LENGTH {
            "XXX"
        } else {
            ""
        };
        let bytes = (text.to_ascii_uppercase() + branch).into_bytes().try_into();
        bytes
            .ok()
            .and_then(Self::from_bytes)
            .ok_or_else(|| BicError(text.into()))
    }
}

impl fmt::Display for Bic {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(str::from_utf8(&self.0).expect("a BIC is ASCII"))
    }
}

impl TryFrom<String> for Bic {
    type Error = BicError;

    fn try_from(text: String) -> Result<Self, BicError> {
        text.parse()
    }
}

impl From<Bic> for String {
    fn from(bic: Bic) -> Self {
        bic.to_string()
    }
}

impl Compact<'_> for Bic {
    fn encode_into(&self, output: &mut impl Output) {
        self.0.encode_into(output);
    }

    fn decode_from(input: &mut &[u8]) -> Result<Self, FormatError> {
        let bytes: [u8; 11] = Compact::decode_from(input)?;
        Self::from_bytes(bytes).map_or(FormatError::reject_value("BIC", bytes[0].into()), Ok)
    }
}

/// How a payment names a member bank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum BankName {
    /// By its member id.
    Id(BankId),
    /// By its BIC. A branch that is not listed resolves to its institution.
    Bic(Bic),
    /// As the owner of an account. Only an account of the reading bank resolves.
    Account(AccountId),
}

/// A number is a member id: the country code in a BIC has letters.
impl FromStr for BankName {
    type Err = BicError;

    fn from_str(text: &str) -> Result<Self, BicError> {
        match text.parse().ok().filter(|_| !text.starts_with('+')) {
            Some(number) => Ok(Self::Id(BankId(number))),
            None => text.parse().map(Self::Bic),
        }
    }
}

impl fmt::Display for BankName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Id(bank_id) => bank_id.fmt(formatter),
            Self::Bic(bic) => bic.fmt(formatter),
            Self::Account(account_id) => write!(formatter, "the owner of account {account_id}"),
        }
    }
}

implement_compact_enum!(<'a> BankName { 0 => Id(bank_id), 1 => Bic(bic), 2 => Account(account_id) });

/// What every member may know of a bank, for one currency.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DirectoryEntry {
    /// The member id.
    pub bank_id: BankId,
    /// The BIC, if the bank has one.
    pub bic: Option<Bic>,
    /// The account that settles payments which name only the bank.
    pub settlement_account: Option<AccountId>,
}

implement_compact_struct!(<'a> DirectoryEntry { bank_id, bic, settlement_account });
