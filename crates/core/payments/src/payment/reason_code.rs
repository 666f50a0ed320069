//! Why a bank refuses, returns or recalls a payment.

use std::fmt;
use std::str::FromStr;

use heronfield_primitives::compact::{Compact, FormatError, Output};

/// Text that is not a [`ReasonCode`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("reason {0:?} is not an ISO 20022 code of 1 to 4 letters and digits, such as AC04")]
pub struct ReasonCodeError(String);

/// An ISO 20022 external code: 1 to 4 capital letters and digits, padded with spaces.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ReasonCode([u8; 4]);

impl ReasonCode {
    /// `MS03`: the bank gives no reason.
    pub const NOT_SPECIFIED: Self = Self(*b"MS03");

    /// Returns the code without padding.
    pub fn as_str(&self) -> &str {
        str::from_utf8(self.0.trim_ascii_end()).expect("a code is ASCII")
    }

    fn from_bytes(bytes: [u8; 4]) -> Option<Self> {
        let is_valid = |byte: &&u8| byte.is_ascii_uppercase() || byte.is_ascii_digit();
        let length = bytes.iter().take_while(is_valid).count();
        (length > 0 && bytes[length..].iter().all(|&byte| byte == b' ')).then_some(Self(bytes))
    }
}

impl FromStr for ReasonCode {
    type Err = ReasonCodeError;

    fn from_str(text: &str) -> Result<Self, ReasonCodeError> {
        let bytes = format!("{:4}", text.to_ascii_uppercase()).into_bytes();
        let code = bytes.try_into().ok().and_then(Self::from_bytes);
        code.ok_or_else(|| ReasonCodeError(text.into()))
    }
}

impl fmt::Display for ReasonCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl fmt::Debug for ReasonCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl Compact<'_> for ReasonCode {
    fn encode_into(&self, output: &mut impl Output) {
        self.0.encode_into(output);
    }

    fn decode_from(input: &mut &[u8]) -> Result<Self, FormatError> {
        let bytes: [u8; 4] = Compact::decode_from(input)?;
        Self::from_bytes(bytes).map_or(FormatError::reject_value("reason", bytes[0].into()), Ok)
    }
}
