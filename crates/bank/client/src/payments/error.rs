//! Why a call about a payment fails.

use heronfield_protocol::{
    Amount, BankId, BankName, EncryptionKey, PaymentKey, PaymentState, ResultCode,
};

use super::MAX_PLAINTEXT_BYTES;
use crate::{ClientError, OutcomeUnknown, QueryError};

/// Why a call about a payment fails. [`Self::is_outcome_unknown`] tells whether it may have taken effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PaymentError {
    /// An operation has no outcome. Repeat the call.
    #[error(transparent)]
    Call(#[from] ClientError),
    /// The history or the details cannot be read.
    #[error(transparent)]
    Query(#[from] QueryError),
    /// The ledger has rejected the write.
    #[error("the ledger rejected it: {0}")]
    Rejected(ResultCode),
    /// The bank is not a party of a payment with this key, or its id has left the id window.
    #[error(
        "this bank has no payment {} from bank {} within the id window; an older one cannot be returned, and is found only by its record index",
        .0.id, .0.debit_bank_id
    )]
    UnknownPayment(PaymentKey),
    /// The record at this index is not a payment of the bank.
    #[error("record_index={0} is not a payment of this bank")]
    UnknownRecord(u64),
    /// Only the other party of the payment may make this call.
    #[error("only the {0} bank of the payment may do this")]
    WrongParty(&'static str),
    /// The payment has this state, so there is nothing to return or recall.
    #[error("the payment is {}, and only a settled one can be returned or recalled", .0.as_str())]
    NotSettled(PaymentState),
    /// The pending offer may not be the one that the caller has seen, and was not accepted.
    #[error(
        "the offer may differ from one with its id that a view reset has dropped; look it up, check its terms, and accept it with its expires_at"
    )]
    AmbiguousOffer,
    /// The payment is itself a return.
    #[error("the payment is a return, which cannot be returned or recalled; send a new payment")]
    IsReturn,
    /// A return must be positive, and at most the payment's amount, which is given in minor units.
    #[error("the amount of a return must be from 1 to {} minor units", .0.0)]
    ReturnAmount(Amount),
    /// The payment has been returned by another message or with another amount. That is given in minor units.
    #[error("the payment has already been returned, with an amount of {} minor units", .0.0)]
    AlreadyReturned(Amount),
    /// No member has this name.
    #[error("no member bank is {0}")]
    UnknownBank(BankName),
    /// The bank has published no usable key, so it cannot get details.
    #[error(
        "bank {0} has published no valid encryption key, so it cannot receive details; it must start its gateway or run `heronfield payment key setup`"
    )]
    NoEncryptionKey(BankId),
    /// The ledger lists this key for the bank, and no local file has its secret.
    #[error(
        "no file beside key_file has the secret of this bank's encryption key {0}; copy the encryption-*.key files from the machine that published it, or run `heronfield payment key rotate`"
    )]
    MissingSecret(EncryptionKey),
    /// A key file cannot be read or written.
    #[error("{0}")]
    KeyFile(String),
    /// The details have this many bytes.
    #[error("the details have {0} bytes, the maximum is {MAX_PLAINTEXT_BYTES}")]
    DetailsTooLong(usize),
    /// The details are those that the sender signed, but no local key opens them.
    #[error(
        "none of the encryption-*.key files beside key_file decrypts the details; one is missing, or the sender encrypted them wrongly"
    )]
    Undecryptable,
}

impl PaymentError {
    /// Returns this error for the read of a payment whose write the ledger has just answered. If that payment is unknown,
    /// its id has left the id window since.
    pub fn mark_as_recorded(self) -> Self {
        match self {
            Self::UnknownPayment(_) => {
                Self::Call(OutcomeUnknown::Indeterminate(ResultCode::TooOld).into())
            }
            error => error,
        }
    }

    /// Returns whether the call, or an earlier one with the same arguments, may have taken effect. Any other error is
    /// the final answer to this call.
    pub fn is_outcome_unknown(&self) -> bool {
        matches!(self, Self::Call(_) | Self::Query(_))
    }
}

impl From<std::io::Error> for PaymentError {
    fn from(error: std::io::Error) -> Self {
        Self::KeyFile(error.to_string())
    }
}
