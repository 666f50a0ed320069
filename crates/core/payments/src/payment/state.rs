//! The state of a payment, and the record of its end.

use heronfield_primitives::compact::{
    Compact, FormatError, Output, implement_compact_enum, implement_compact_struct,
};
use heronfield_primitives::{BankId, Timestamp};

use super::{PaymentKey, PaymentRef, ReasonCode};
use crate::{Command, DetailsRef, HoldState, RecordedWrite, ResultCode, TermsDigest, Transfer};

/// How an offer or a queued transfer has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PaymentEnd {
    /// The credited bank accepted it, and the money has moved.
    Settled,
    /// The credited bank refused it.
    Refused(ReasonCode),
    /// The credited bank accepted it, but the ledger's rules no longer allowed the transfer.
    Rejected(ResultCode),
    /// It had no answer within its timeout.
    Expired,
    /// The paying bank has cancelled the queued transfer.
    Cancelled,
}

implement_compact_enum!(<'a> PaymentEnd {
    0 => Settled, 1 => Refused(reason), 2 => Rejected(result), 3 => Expired, 95 => Cancelled,
});

impl PaymentEnd {
    /// Returns the result of a later answer.
    pub fn to_result(self) -> ResultCode {
        match self {
            Self::Settled => ResultCode::AlreadySettled,
            Self::Refused(_) | Self::Rejected(_) => ResultCode::AlreadyRefused,
            Self::Expired => ResultCode::PaymentExpired,
            Self::Cancelled => ResultCode::PaymentCancelled,
        }
    }
}

/// The one record that ends a queued transfer, or an offer and its reservation. If it settles, it is the movement.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentEndEvent {
    /// The reservation, whose `hold_id` is the id of the payment.
    pub offer: HoldState,
    /// The index of the offer's record, which has the reference.
    pub offer_record_index: u64,
    /// How it has ended.
    pub end: PaymentEnd,
    /// If it has settled: the offer's details, which lie in the segment of `offer_record_index`.
    pub details: Option<DetailsRef>,
    /// If it has settled: the offer's digest, without fingerprints.
    pub terms_digest: Option<TermsDigest>,
}

implement_compact_struct!(<'a> PaymentEndEvent { offer, offer_record_index, end, details, terms_digest });

impl PaymentEndEvent {
    /// Returns this event with `end`, and without the fields that only a statement entry needs.
    pub fn with_end(self, end: PaymentEnd) -> Self {
        let is_settled = end == PaymentEnd::Settled;
        Self {
            end,
            details: self.details.filter(|_| is_settled),
            terms_digest: self.terms_digest.filter(|_| is_settled),
            ..self
        }
    }

    /// Returns the payment that has ended.
    pub fn get_payment_ref(&self) -> PaymentRef {
        PaymentRef {
            key: PaymentKey {
                debit_bank_id: self.offer.bank_id,
                id: self.offer.hold_id,
            },
            record_index: self.offer_record_index,
        }
    }
}

/// Where a payment stands. Every state but `Pending` and `Queued` is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PaymentState {
    /// The funds are reserved, and the credited bank may answer.
    Pending {
        /// The first block time at which it no longer can.
        expires_at: Timestamp,
    },
    /// The money has moved.
    Settled,
    /// The credited bank refused the payment.
    Refused(ReasonCode),
    /// The ledger rejected the write, or the transfer once it was accepted.
    Rejected(ResultCode),
    /// The credited bank did not answer in time, or the queued transfer did not settle in time.
    Expired,
    /// The transfer waits for funds, or for `not_before`.
    Queued {
        /// Set until the ledger has reached that time.
        not_before: Option<Timestamp>,
        /// The first block time at which it cannot settle.
        expires_at: Timestamp,
    },
    /// The paying bank has cancelled the queued transfer.
    Cancelled,
}

implement_compact_enum!(<'a> PaymentState {
    0 => Pending { expires_at }, 1 => Settled, 2 => Refused(reason), 3 => Rejected(result), 4 => Expired,
    95 => Queued { not_before, expires_at }, 96 => Cancelled,
});

impl PaymentState {
    /// Returns the name that users see. It is `refused` whether the bank or the ledger refused.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Pending { .. } => "pending",
            Self::Settled => "settled",
            Self::Refused(_) | Self::Rejected(_) => "refused",
            Self::Expired => "expired",
            Self::Queued {
                not_before: None, ..
            } => "queued",
            Self::Queued { .. } => "scheduled",
            Self::Cancelled => "cancelled",
        }
    }

    /// Returns whether the state can no longer change.
    pub fn is_final(self) -> bool {
        !matches!(self, Self::Pending { .. } | Self::Queued { .. })
    }
}

impl From<PaymentEnd> for PaymentState {
    fn from(end: PaymentEnd) -> Self {
        match end {
            PaymentEnd::Settled => Self::Settled,
            PaymentEnd::Refused(reason) => Self::Refused(reason),
            PaymentEnd::Rejected(result) => Self::Rejected(result),
            PaymentEnd::Expired => Self::Expired,
            PaymentEnd::Cancelled => Self::Cancelled,
        }
    }
}

/// A transfer, an offer or a return, as both of its banks see it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    /// The paying bank and the id.
    pub key: PaymentKey,
    /// The index of the record of the write.
    pub record_index: u64,
    /// The block time of the write.
    pub timestamp: Timestamp,
    /// The credited bank, unless the ledger rejected the write.
    pub credit_bank_id: Option<BankId>,
    /// The accounts, the amount and the reference.
    pub transfer: Transfer<'static>,
    /// Present if the payment has details.
    pub details: Option<DetailsRef>,
    /// Where it stands.
    pub state: PaymentState,
    /// The index of the record whose receipt proves `state`. It is `None` while the payment is pending,
    /// and for an expired one until a block has recorded that.
    pub end_record_index: Option<u64>,
    /// For a return, the payment that its sender says it returns.
    pub original: Option<PaymentRef>,
    /// For a return, why.
    pub return_reason: Option<ReasonCode>,
}

impl Payment {
    /// Returns what a return or a notice names the payment by.
    pub fn get_ref(&self) -> PaymentRef {
        PaymentRef {
            key: self.key,
            record_index: self.record_index,
        }
    }

    /// Returns whether `self` is a settled return of the settled payment `original`: between its
    /// accounts, and of no more than its amount.
    pub fn is_return_of(&self, original: &Self) -> bool {
        let (back, forth) = (&self.transfer, &original.transfer);
        self.original == Some(original.get_ref())
            && [self.state, original.state] == [PaymentState::Settled; 2]
            && (back.debit_account, back.credit_account)
                == (forth.credit_account, forth.debit_account)
            && back.amount <= forth.amount
    }
}

impl RecordedWrite<'_> {
    /// Returns the payment as this write has left it, if the write is one.
    pub fn to_payment(&self) -> Option<Payment> {
        let write = &self.write;
        let state = match &write.command {
            _ if write.result != ResultCode::Ok => PaymentState::Rejected(write.result),
            Command::OfferPayment(offer) => PaymentState::Pending {
                expires_at: Timestamp(self.timestamp.0.saturating_add(offer.timeout_us)),
            },
            Command::QueueTransfer(queued) => PaymentState::Queued {
                not_before: queued.not_before,
                expires_at: queued.expires_at,
            },
            _ => PaymentState::Settled,
        };
        let link = match &write.command {
            Command::ReturnPayment(link) => Some(link),
            _ => None,
        };
        Some(Payment {
            key: PaymentKey {
                debit_bank_id: write.bank_id,
                id: write.id,
            },
            record_index: self.record_index,
            timestamp: self.timestamp,
            credit_bank_id: write.counterparty_id,
            transfer: write.command.get_payment_transfer()?.clone().into_owned(),
            details: write.details.as_deref().copied(),
            state,
            end_record_index: state.is_final().then_some(self.record_index),
            original: link.map(|link| link.original),
            return_reason: link.map(|link| link.reason),
        })
    }
}

impl Compact<'_> for Payment {
    fn encode_into(&self, output: &mut impl Output) {
        self.key.encode_into(output);
        self.record_index.encode_into(output);
        self.timestamp.encode_into(output);
        self.credit_bank_id.encode_into(output);
        self.transfer.encode_into(output);
        self.details.encode_into(output);
        self.state.encode_into(output);
        self.end_record_index.encode_into(output);
        self.original.encode_into(output);
        self.return_reason.encode_into(output);
    }

    fn decode_from(input: &mut &[u8]) -> Result<Self, FormatError> {
        Ok(Self {
            key: Compact::decode_from(input)?,
            record_index: Compact::decode_from(input)?,
            timestamp: Compact::decode_from(input)?,
            credit_bank_id: Compact::decode_from(input)?,
            transfer: Transfer::decode_from(input)?.into_owned(),
            details: Compact::decode_from(input)?,
            state: Compact::decode_from(input)?,
            end_record_index: Compact::decode_from(input)?,
            original: Compact::decode_from(input)?,
            return_reason: Compact::decode_from(input)?,
        })
    }
}
