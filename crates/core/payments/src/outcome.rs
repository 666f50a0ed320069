//! What the ledger answers. A reply's payload is one outcome per operation, in order, in the
//! [compact encoding](heronfield_primitives::compact).
//!
//! An outcome is `result ‖ sequence ‖ detail`, with `sequence` as the signed difference from the
//! previous outcome's (from 0 for the first), so that a transfer usually costs three bytes.

mod result_code;

pub use result_code::{ResultCode, UnknownResultError};

use heronfield_primitives::compact::{
    Compact, FormatError, Output, decode_length, implement_compact_enum, implement_compact_struct,
    require_end, take_bytes,
};
use heronfield_primitives::{BankId, Digest, Timestamp};

use crate::activity::StatementStart;
use crate::{
    AccountId, Amount, BankStatus, Currency, DetailsPage, DirectoryEntry, HistoryRange, Listing,
    OperationId, Page, Payment, PaymentProgress, Receiver, ReleaseReason, ResetList, TermsDigest,
    Transfer, WriteKind,
};

/// An upper bound on the encoded size of one outcome, other than that of a query.
pub const MAX_OUTCOME_BYTES: usize = 256 + crate::operation::MAX_REFERENCE_BYTES;

/// The answer to one operation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// The result. For a look-up that finds its id, the stored result.
    pub result: ResultCode,
    /// For a recorded write, its position in the total order of writes, from 1; for a retry or an
    /// `id_conflict`, the original's. Otherwise the position of the last write before it, or 0
    /// where the whole request was refused.
    pub sequence: u64,
    /// What a successful read returns, or that a write is a repeat.
    pub detail: Detail,
}

impl Outcome {
    /// Builds an outcome without detail.
    #[inline]
    pub fn new(result: ResultCode, sequence: u64) -> Self {
        Self {
            result,
            sequence,
            detail: Detail::None,
        }
    }
}

/// What a successful read returns, or that a write is a repeat.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Detail {
    /// The operation is a write, or the read failed.
    None,
    /// The answer to [`Operation::GetAccount`](crate::Operation::GetAccount).
    Account(AccountState),
    /// The answer to [`Operation::GetTransfer`](crate::Operation::GetTransfer).
    StoredWrite(Box<StoredWrite>),
    /// The answer to [`Operation::GetHold`](crate::Operation::GetHold).
    Hold(Box<HoldState>),
    /// The answer to [`Operation::GetPosition`](crate::Operation::GetPosition), in minor units.
    Position(i128),
    /// The answer to [`ActivityQuery::FindRange`](crate::ActivityQuery::FindRange).
    Range(Box<HistoryRange>),
    /// The answer to a [query](crate::ActivityQuery) that reads or subscribes to pages.
    Page(Box<Page>),
    /// The answer to [`ActivityQuery::GetReceipt`](crate::ActivityQuery::GetReceipt).
    Receipt(EncodedReceipt),
    /// The answer to [`ActivityQuery::OpenStatement`](crate::ActivityQuery::OpenStatement).
    Statement(Box<StatementStart>),
    /// The answer to [`Operation::FindBank`](crate::Operation::FindBank).
    Bank(Box<DirectoryEntry>),
    /// The answer to [`ActivityQuery::ListResets`](crate::ActivityQuery::ListResets).
    Resets(Box<ResetList>),
    /// The answer to [`ActivityQuery::List`](crate::ActivityQuery::List).
    Listing(Box<Listing>),
    /// The write has the id and the terms of an earlier one, but another `created_at` or other
    /// fingerprints. The result and the sequence are those of the earlier write, and nothing took
    /// effect again.
    ///
    /// An unchanged resend has no such mark: it cannot be told from a retry of the first attempt.
    Repeat {
        /// The `created_at` of the earlier write.
        first_created_at: Timestamp,
    },
    /// The answer to [`Operation::GetHold`](crate::Operation::GetHold) if the hold has ended.
    EndedHold(Box<EndedHold>),
    /// With `clock_stepped`: the [step count](crate::ConfirmedTime::step_count) that a new request must state.
    StepCount(u32),
    /// With `id_used`: the index of the oldest record that the replicas know for the id.
    RecordIndex(u64),
    /// The answer to [`Operation::GetPayment`](crate::Operation::GetPayment).
    Payment(Box<Payment>),
    /// The answer to [`Operation::GetReceiver`](crate::Operation::GetReceiver).
    Receiver(Box<Receiver>),
    /// The answer to [`ActivityQuery::ReadDetails`](crate::ActivityQuery::ReadDetails).
    Details(Box<DetailsPage>),
    /// The answer to [`Operation::GetStatus`](crate::Operation::GetStatus).
    Status(Box<BankStatus>),
    /// The answer to [`Operation::GetPaymentState`](crate::Operation::GetPaymentState).
    Progress(Box<PaymentProgress>),
}

/// The tag of [`Detail::Page`].
const PAGE_TAG: u8 = 6;

implement_compact_enum!(<'a> Detail {
    0 => None,
    1 => Account(account),
    2 => StoredWrite(write),
    3 => Hold(hold),
    4 => Position(minor_units),
    5 => Range(range),
    6 => Page(page),
    7 => Receipt(receipt),
    8 => Statement(start),
    9 => Bank(entry),
    10 => Repeat { first_created_at },
    11 => EndedHold(end),
    12 => StepCount(step_count),
    20 => Resets(list),
    21 => Listing(listing),
    30 => RecordIndex(record_index),
    40 => Payment(payment),
    41 => Receiver(receiver),
    42 => Details(page),
    80 => Status(status),
    95 => Progress(progress),
});

/// Above the size of a receipt with the largest record and committee.
const MAX_RECEIPT_BYTES: usize = 32 << 10;

/// The borsh encoding of a receipt. It holds a certificate, so `heronfield-protocol` decodes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EncodedReceipt(pub Box<[u8]>);

impl Compact<'_> for EncodedReceipt {
    fn encode_into(&self, output: &mut impl Output) {
        (self.0.len() as u64).encode_into(output);
        output.write_bytes(&self.0);
    }

    fn decode_from(input: &mut &[u8]) -> Result<Self, FormatError> {
        let length = decode_length(input, "receipt size", MAX_RECEIPT_BYTES)?;
        Ok(Self(take_bytes(input, length)?.into()))
    }
}

/// An account as its bank sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccountState {
    /// The account.
    pub account_id: AccountId,
    /// Its currency.
    pub currency: Currency,
    /// Credits less debits. Open holds do not change it.
    pub balance: Amount,
    /// How far below zero a debit may take `balance - held`.
    pub credit_limit: Amount,
    /// The sum of the open holds on the account.
    pub held: Amount,
    /// Whether debits are refused.
    pub is_debit_blocked: bool,
    /// Whether credits are refused.
    pub is_credit_blocked: bool,
    /// Whether the account is closed, which is final.
    pub is_closed: bool,
}

implement_compact_struct!(<'a> AccountState {
    account_id, currency, balance, credit_limit, held, is_debit_blocked, is_credit_blocked, is_closed,
});

/// A hold, as long as it is open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HoldState {
    /// The bank that created it.
    pub bank_id: BankId,
    /// The id of the write that created it.
    pub hold_id: OperationId,
    /// The account on which the amount is reserved.
    pub debit_account: AccountId,
    /// The account that a posting credits.
    pub credit_account: AccountId,
    /// The bank of `credit_account`.
    pub credit_bank_id: BankId,
    /// The reserved amount.
    pub amount: Amount,
    /// The currency of both accounts.
    pub currency: Currency,
    /// The first block time at which the hold cannot be posted.
    pub expires_at: Timestamp,
    /// The group that may post it.
    pub group_digest: Option<Digest>,
}

implement_compact_struct!(<'a> HoldState {
    bank_id, hold_id, debit_account, credit_account, credit_bank_id, amount, currency, expires_at,
    group_digest,
});

impl HoldState {
    /// Returns the transfer of the whole amount, without a reference.
    pub fn build_transfer(&self) -> Transfer<'static> {
        Transfer {
            debit_account: self.debit_account,
            credit_account: self.credit_account,
            amount: self.amount,
            currency: Some(self.currency),
            reference: crate::Reference::default(),
        }
    }
}

/// A hold that is no longer open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EndedHold {
    /// The hold as it was while it was open.
    pub hold: HoldState,
    /// How it ended.
    pub reason: ReleaseReason,
    /// The block time of its posting or voiding, or its `expires_at`.
    pub ended_at: Timestamp,
    /// The index of its release in the history; the movement of a posting is the next record. It is
    /// `None` while the release of an expired hold waits for a later block.
    pub record_index: Option<u64>,
}

implement_compact_struct!(<'a> EndedHold { hold, reason, ended_at, record_index });

/// The record of an earlier write, in short.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredWrite {
    /// The index of the record in the history, by which a receipt is requested.
    pub record_index: u64,
    /// The write's position in the total order.
    pub sequence: u64,
    /// The timestamp of the block that executed it.
    pub timestamp: Timestamp,
    /// Its `created_at`.
    pub created_at: Timestamp,
    /// The kind of its command.
    pub kind: WriteKind,
    /// The digest of its external terms, if it has one.
    pub terms_digest: Option<TermsDigest>,
    /// Whether it changed a balance. A rejection, a hold and a marker do not.
    pub has_moved_money: bool,
    /// Its terms, if it is a plain transfer, an offer or a return.
    pub transfer: Option<Transfer<'static>>,
    /// The reserved transfer, if it is the creation of a hold. At most one of the two is set.
    pub held_transfer: Option<Transfer<'static>>,
}

impl Compact<'_> for StoredWrite {
    fn encode_into(&self, output: &mut impl Output) {
        self.record_index.encode_into(output);
        self.sequence.encode_into(output);
        self.timestamp.encode_into(output);
        self.created_at.encode_into(output);
        self.kind.encode_into(output);
        self.terms_digest.encode_into(output);
        self.has_moved_money.encode_into(output);
        self.transfer.encode_into(output);
        self.held_transfer.encode_into(output);
    }

    fn decode_from(input: &mut &[u8]) -> Result<Self, FormatError> {
        Ok(Self {
            record_index: Compact::decode_from(input)?,
            sequence: Compact::decode_from(input)?,
            timestamp: Compact::decode_from(input)?,
            created_at: Compact::decode_from(input)?,
            kind: Compact::decode_from(input)?,
            terms_digest: Compact::decode_from(input)?,
            has_moved_money: Compact::decode_from(input)?,
            transfer: Option::decode_from(input)?.map(Transfer::into_owned),
            held_transfer: Option::decode_from(input)?.map(Transfer::into_owned),
        })
    }
}

/// Appends the outcomes of one request to a buffer.
pub struct OutcomeEncoder<'a> {
    output: &'a mut Vec<u8>,
    previous_sequence: u64,
}

impl<'a> OutcomeEncoder<'a> {
    /// Starts a reply payload at the end of `output`.
    pub fn new(output: &'a mut Vec<u8>) -> Self {
        Self {
            output,
            previous_sequence: 0,
        }
    }

    /// Appends the outcome of the next operation.
    #[inline(always)]
    pub fn push_outcome(&mut self, outcome: &Outcome) {
        let difference = outcome.sequence.wrapping_sub(self.previous_sequence);
        self.previous_sequence = outcome.sequence;
        outcome.result.encode_into(self.output);
        difference.cast_signed().encode_into(self.output);
        outcome.detail.encode_into(self.output);
    }
}

/// Returns the payload of a reply that holds `outcomes`.
pub fn encode_outcomes(outcomes: &[Outcome]) -> Vec<u8> {
    let mut payload = Vec::new();
    let mut encoder = OutcomeEncoder::new(&mut payload);
    for outcome in outcomes {
        encoder.push_outcome(outcome);
    }
    payload
}

/// Decodes a reply payload that must hold exactly `operation_count` outcomes.
pub fn decode_outcomes(
    mut payload: &[u8],
    operation_count: usize,
) -> Result<Vec<Outcome>, FormatError> {
    let mut outcomes = Vec::with_capacity(operation_count.min(payload.len()));
    let mut sequence = 0_u64;
    for _ in 0..operation_count {
        let result = Compact::decode_from(&mut payload)?;
        sequence = sequence.wrapping_add_signed(Compact::decode_from(&mut payload)?);
        outcomes.push(Outcome {
            result,
            sequence,
            detail: Compact::decode_from(&mut payload)?,
        });
    }
    require_end(payload)?;
    Ok(outcomes)
}

/// Returns the `start_index` and `end_index` of the [`Page`] in `payload` without decoding its entries,
/// or `None` if the first outcome has no page.
pub fn peek_page_bounds(mut payload: &[u8]) -> Option<(u64, u64)> {
    let input = &mut payload;
    ResultCode::decode_from(input).ok()?;
    i64::decode_from(input).ok()?;
    u8::decode_from(input).ok().filter(|&tag| tag == PAGE_TAG)?;
    u64::decode_from(input)
        .ok()
        .zip(u64::decode_from(input).ok())
}

/// Returns the [`Detail::StepCount`] of `payload`, if its first outcome is `clock_stepped`.
pub fn peek_step_count(mut payload: &[u8]) -> Option<u32> {
    let input = &mut payload;
    ResultCode::decode_from(input)
        .ok()
        .filter(|&result| result == ResultCode::ClockStepped)?;
    i64::decode_from(input).ok()?;
    match Detail::decode_from(input) {
        Ok(Detail::StepCount(step_count)) => Some(step_count),
        _ => None,
    }
}
