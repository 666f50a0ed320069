//! Currencies and amounts. Money is an integer number of minor units; no float ever holds it.

mod exponents;

use std::fmt;
use std::str::FromStr;

use borsh::BorshSerialize;
use heronfield_primitives::compact::{Compact, FormatError, Output, implement_compact_newtypes};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use self::exponents::find_exponent;

/// Why text is not a currency or an amount.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MoneyError {
    /// The code is not in ISO 4217, or has no minor unit there (gold, for example).
    #[error("currency {0:?} is not an ISO 4217 code with a defined minor unit")]
    Currency(String),
    /// The text is not a plain decimal number.
    #[error(
        "amount {0:?} is not a decimal number such as 1250.50 \
         (digits with an optional decimal point; no commas, spaces or exponent)"
    )]
    Syntax(String),
    /// The text has more decimal places than the currency.
    #[error("amount {text:?} has more than the {} decimal places of {currency}", currency.get_decimal_places())]
    Precision {
        /// The refused text.
        text: String,
        /// The currency of the amount.
        currency: Currency,
    },
    /// The number of minor units does not fit in 64 bits.
    #[error("amount {0:?} exceeds the range of a signed 64-bit count of minor units")]
    Range(String),
}

/// An ISO 4217 alphabetic code.
///
/// Parsing text checks the table of exponents. Decoding checks only for three capital letters, so
/// that execution does not change when a code is added to that table.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct Currency([u8; 3]);

impl Currency {
    /// The euro.
    pub const EUR: Self = Self(*b"EUR");
    /// The United States dollar.
    pub const USD: Self = Self(*b"USD");

    /// Returns the currency with the code `bytes`, if they are capital ASCII letters.
    #[inline]
    pub fn from_bytes(bytes: [u8; 3]) -> Option<Self> {
        bytes
            .iter()
            .all(u8::is_ascii_uppercase)
            .then_some(Self(bytes))
    }

    /// Returns the three letters.
    #[inline]
    pub fn to_bytes(self) -> [u8; 3] {
        self.0
    }

    /// Returns the code.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("a currency code is ASCII")
    }

    /// Returns the ISO 4217 exponent: 2 for EUR, 0 for JPY, and 0 for a code outside the table.
    pub fn get_decimal_places(self) -> usize {
        find_exponent(self.0).unwrap_or(0).into()
    }
}

impl FromStr for Currency {
    type Err = MoneyError;

    /// Parses a code in either letter case.
    fn from_str(text: &str) -> Result<Self, MoneyError> {
        <[u8; 3]>::try_from(text.as_bytes())
            .ok()
            .and_then(|bytes| Self::from_bytes(bytes.map(|byte| byte.to_ascii_uppercase())))
            .filter(|currency| find_exponent(currency.0).is_some())
            .ok_or_else(|| MoneyError::Currency(text.to_owned()))
    }
}

impl fmt::Display for Currency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl fmt::Debug for Currency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl Serialize for Currency {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

impl<'de> Deserialize<'de> for Currency {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        text.parse().map_err(serde::de::Error::custom)
    }
}

impl Compact<'_> for Currency {
    #[inline(always)]
    fn encode_into(&self, output: &mut impl Output) {
        self.0.encode_into(output);
    }

    #[inline(always)]
    fn decode_from(input: &mut &[u8]) -> Result<Self, FormatError> {
        let bytes @ [first, second, third] = Compact::decode_from(input)?;
        Self::from_bytes(bytes).ok_or(FormatError::Invalid {
            field: "currency",
            value: u32::from_be_bytes([0, first, second, third]).into(),
        })
    }
}

/// A signed number of minor units: a transferred amount, a balance or a credit limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Amount(pub i64);

implement_compact_newtypes!(Amount);

impl Amount {
    /// Parses major units, such as `-12.5`, exactly.
    ///
    /// Anything ambiguous is refused: `1,250` always, and `1.250` in a currency with fewer than
    /// three decimal places, where the point may be a thousands separator. Other surplus zeros
    /// (`12.50000`, as ISO 20022 allows) are accepted.
    pub fn parse_decimal(text: &str, currency: Currency) -> Result<Self, MoneyError> {
        let magnitude = text.strip_prefix(['-', '+']).unwrap_or(text);
        let (whole, fraction) = magnitude.split_once('.').unwrap_or((magnitude, ""));
        let is_numeric = |part: &str| part.bytes().all(|byte| byte.is_ascii_digit());
        if !is_numeric(whole) || !is_numeric(fraction) || whole.len() + fraction.len() == 0 {
            return Err(MoneyError::Syntax(text.to_owned()));
        }
        let decimal_places = currency.get_decimal_places();
        let (fraction, surplus) = fraction.split_at(decimal_places.min(fraction.len()));
        let may_be_grouped = fraction.len() + surplus.len() == 3
            && (1..=3).contains(&whole.len())
            && !whole.starts_with('0');
        if surplus.bytes().any(|byte| byte != b'0') || (may_be_grouped && !surplus.is_empty()) {
            let text = text.to_owned();
            return Err(MoneyError::Precision { text, currency });
        }
        let sign = if text.starts_with('-') { -1 } else { 1 };
        whole
            .bytes()
            .chain(fraction.bytes())
            .chain(std::iter::repeat_n(b'0', decimal_places - fraction.len()))
            .try_fold(0_i64, |value, digit| {
                value
                    .checked_mul(10)?
                    .checked_add(sign * i64::from(digit - b'0'))
            })
            .map(Self)
            .ok_or_else(|| MoneyError::Range(text.to_owned()))
    }

    /// Formats the amount in major units, with all the decimal places of `currency`.
    pub fn format_decimal(self, currency: Currency) -> String {
        format_minor_units(self.0.into(), currency)
    }
}

/// Formats a sum that may exceed an [`Amount`], as [`Amount::format_decimal`] does.
pub fn format_minor_units(minor_units: i128, currency: Currency) -> String {
    let decimal_places = currency.get_decimal_places();
    let sign = if minor_units < 0 { "-" } else { "" };
    let magnitude = minor_units.unsigned_abs();
    let mut text = format!("{sign}{magnitude:0width$}", width = decimal_places + 1);
    if decimal_places > 0 {
        text.insert(text.len() - decimal_places, '.');
    }
    text
}
