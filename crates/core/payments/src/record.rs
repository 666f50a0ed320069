//! History records: the ledger's audit trail and the redo log of its tables.
//!
//! A record is `length ‖ sequence ‖ timestamp ‖ event` in the [compact encoding](heronfield_primitives::compact),
//! where `length` counts the bytes after it. Records are therefore self-delimiting, and a run of
//! zeros is not a record. A record holds no balance, so a receipt reveals none.
//! A write that posts or voids a hold, or is a group, is followed by one record per effect.
//!
//! Two numbers locate a record. Its *index* counts all records, from 0, and is implicit. Its
//! *sequence* counts only writes, from 1; a record that is not a write repeats the last write's.

mod movement;
mod recorded_write;

pub use movement::Movement;
pub use recorded_write::{RecordedWrite, RepeatEvent};

use heronfield_primitives::compact::{
    Compact, FormatError, Output, SliceOutput, decode_length, implement_compact_enum,
    implement_compact_struct, take_bytes,
};
use heronfield_primitives::{BankId, PublicKey, Timestamp};

use crate::reset::ImposedRestriction;
use crate::{
    BankRestriction, Command, DetailsRef, HoldState, OperationId, PaymentEndEvent, PaymentKey,
    PaymentLink, ResultCode, TermsDigest, Transfer,
};

/// An upper bound on the size of one record, with its length prefix.
pub const MAX_RECORD_BYTES: usize = 8 << 10;

/// The first bytes of the digest of a request.
pub type DigestPrefix = [u8; 8];

/// One entry of the history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    /// The number of writes up to and including this record.
    pub sequence: u64,
    /// The timestamp of the block that produced the record.
    pub timestamp: Timestamp,
    /// What happened.
    pub event: Event<'a>,
}

/// What a record says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event<'a> {
    /// A bank's write has its final outcome.
    Write(WriteEvent<'a>),
    /// Records of a bank are about to leave the state.
    HorizonAdvanced {
        /// The bank.
        bank_id: BankId,
        /// The highest `created_at` among them.
        horizon: Timestamp,
    },
    /// A segment has left the state.
    RetentionAdvanced {
        /// The index of the oldest record that stays.
        first_retained_index: u64,
    },
    /// A bank's duplicates were charged to its budget of history reads.
    ReadsCharged {
        /// The bank.
        bank_id: BankId,
        /// The block time at which the budget is full again.
        refilled_at: Timestamp,
    },
    /// The preceding write moved money: it posted a hold, or this is a leg of its group.
    Posting(Posting<'a>),
    /// A hold is no longer open, and its whole amount is available again.
    HoldReleased {
        /// The hold.
        hold: Box<HoldState>,
        /// Why it ended.
        reason: ReleaseReason,
    },
    /// The overlap of a retired key has ended.
    KeyExpired(PublicKey),
    /// A used id was answered under a later `created_at`, or a proposal stays in the state.
    /// Nothing took effect.
    Repeat(Box<RepeatEvent<'a>>),
    /// The genesis file was dated in the future. Writes may be dated from this time instead.
    GenesisTimeCorrected(Timestamp),
    /// The request whose digest starts with these bytes has used much of its sender's read budget.
    /// Copies of it leave the rest to other requests.
    RequestCharged(DigestPrefix),
    /// This key can never be added again. The next write revokes it, or it may have been revoked under
    /// earlier rules.
    KeyRevoked(PublicKey),
    /// The preceding write has revoked keys of this bank. Everything that could debit the bank without another
    /// of its signatures expires: its queued transfers, its offers and its holds that consent to a group.
    AuthorizationsExpired(BankId),
    /// A `CheckTime` has confirmed a later time, or calendar time has stepped back before a confirmed one.
    ConfirmedTimeChanged(ConfirmedTime),
    /// Like [`Self::ReadsCharged`], for the bank's look-ups and queries. Earlier rules include them in that.
    LookupsCharged {
        /// The bank.
        bank_id: BankId,
        /// The block time at which they have no debt.
        refilled_at: Timestamp,
    },
    /// The view reset with this number has kept the records before this one.
    ViewReset(u32),
    /// That reset imposes a restriction of the history that it has dropped.
    Restricted(Box<ImposedRestriction>),
    /// That reset may have dropped writes up to this time. See [`Restriction::EndAuthorizations`](crate::Restriction).
    AuthorizationsEnded(Timestamp),
    /// That reset repeats a release of this bank's holds. Their ends follow.
    HoldsExpired(BankId),
    /// That reset revokes a key that only the dropped history has added, so that nobody adds it again.
    UnknownKeyRevoked(PublicKey),
    /// That reset has dropped the change of replicas that added this operator's key.
    OperatorKeyAdded(PublicKey),
    /// That reset has carried the proposal with this id, which decides it: no later reset or write enacts it.
    ProposalCarried(OperationId),
    /// An offer is no longer pending, or a transfer no longer queued.
    PaymentEnded(Box<PaymentEndEvent>),
    /// A controller's restriction of these directions has lapsed.
    RestrictionLapsed(BankRestriction),
    /// The `not_before` of a queued transfer has passed.
    PaymentDue(PaymentKey),
    /// The ledger has searched for queued transfers that can settle only together. Their ends follow.
    QueueOffset,
    /// The next record ends or returns a payment. Both indexes of ids keep this one under the id of that
    /// [`PaymentLink`]. It is a record because the id index is a function of the history alone.
    Link(OperationId),
}

implement_compact_enum!(<'a> Event<'a> {
    0 => Write(write),
    1 => HorizonAdvanced { bank_id, horizon },
    2 => RetentionAdvanced { first_retained_index },
    3 => ReadsCharged { bank_id, refilled_at },
    4 => Posting(posting),
    5 => HoldReleased { hold, reason },
    6 => KeyExpired(public_key),
    7 => Repeat(repeat),
    8 => GenesisTimeCorrected(time),
    10 => RequestCharged(digest_prefix),
    11 => KeyRevoked(public_key),
    12 => LookupsCharged { bank_id, refilled_at },
    13 => ConfirmedTimeChanged(confirmed),
    14 => AuthorizationsExpired(bank_id),
    20 => ViewReset(reset_number),
    21 => Restricted(restriction),
    22 => AuthorizationsEnded(reported_at),
    23 => HoldsExpired(bank_id),
    24 => UnknownKeyRevoked(public_key),
    25 => OperatorKeyAdded(public_key),
    26 => ProposalCarried(proposal_id),
    40 => PaymentEnded(ended),
    41 => Link(link_id),
    80 => RestrictionLapsed(restriction),
    95 => PaymentDue(key),
    96 => QueueOffset,
});

/// The calendar times on which banks rely, because `CheckTime` has answered `ok`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ConfirmedTime {
    /// How often calendar time has stepped back before `last_time`.
    pub step_count: u32,
    /// The latest such time since the last step, or 0.
    pub last_time: Timestamp,
    /// The latest such time ever. A request that expires earlier writes only if it states `step_count`,
    /// which shows that it was signed after the last step.
    pub max_time: Timestamp,
}

implement_compact_struct!(<'a> ConfirmedTime { step_count, last_time, max_time });

/// Why a hold ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReleaseReason {
    /// It was posted in full or in part; a [`Posting`] follows.
    Posted,
    /// Its bank voided it.
    Voided,
    /// Its timeout passed.
    Expired,
}

implement_compact_enum!(<'a> ReleaseReason { 0 => Posted, 1 => Voided, 2 => Expired });

impl ReleaseReason {
    /// Returns the result of reading, posting or voiding a hold that ended for this reason.
    pub fn to_result(self) -> ResultCode {
        match self {
            Self::Posted => ResultCode::HoldPosted,
            Self::Voided => ResultCode::HoldVoided,
            Self::Expired => ResultCode::HoldExpired,
        }
    }
}

/// A transfer that is an effect of a write. It says nothing about the write's other effects.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Posting<'a> {
    /// The id of the write.
    pub id: OperationId,
    /// The debit bank's hold that was posted, if any.
    pub hold_id: Option<OperationId>,
    /// The bank of the debit account.
    pub debit_bank_id: BankId,
    /// The bank of the credit account.
    pub credit_bank_id: BankId,
    /// The transfer, with its currency.
    pub transfer: Transfer<'a>,
}

implement_compact_struct!(<'a> Posting<'a> { id, hold_id, debit_bank_id, credit_bank_id, transfer });

/// A write with its final outcome.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteEvent<'a> {
    /// The bank that sent the write.
    pub bank_id: BankId,
    /// The id of the write.
    pub id: OperationId,
    /// The record's timestamp less the write's `created_at`, in microseconds, modulo 2^64.
    pub age_us: i64,
    /// The result. The command took effect only if it is [`ResultCode::Ok`].
    pub result: ResultCode,
    /// If the command took effect: the credited bank of a transfer or a new hold, or the bank that
    /// governance or a delegate acted on.
    pub counterparty_id: Option<BankId>,
    /// The digest of the terms that `command` does not carry.
    pub terms_digest: Option<TermsDigest>,
    /// The hash and the position of the write's details. A rejected write keeps none.
    pub details: Option<Box<DetailsRef>>,
    /// The command.
    pub command: Command<'a>,
}

impl<'a> Compact<'a> for WriteEvent<'a> {
    #[inline(always)]
    fn encode_into(&self, output: &mut impl Output) {
        self.bank_id.encode_into(output);
        self.id.encode_into(output);
        self.age_us.encode_into(output);
        self.result.encode_into(output);
        self.counterparty_id.encode_into(output);
        TermsDigest::encode_prefix(self.terms_digest.as_ref(), output);
        DetailsRef::encode_prefix(self.details.as_deref(), output);
        self.command.encode_into(output);
    }

    #[inline(always)]
    fn decode_from(input: &mut &'a [u8]) -> Result<Self, FormatError> {
        Ok(Self {
            bank_id: Compact::decode_from(input)?,
            id: Compact::decode_from(input)?,
            age_us: Compact::decode_from(input)?,
            result: Compact::decode_from(input)?,
            counterparty_id: Compact::decode_from(input)?,
            terms_digest: TermsDigest::decode_prefix(input)?,
            details: DetailsRef::decode_prefix(input)?,
            command: Compact::decode_from(input)?,
        })
    }
}

impl WriteEvent<'_> {
    /// Returns the result that the write's sender gets. For an offer that took effect, it is `offered`, and
    /// for a transfer that waits, `queued`.
    #[inline]
    pub fn get_outcome_result(&self) -> ResultCode {
        match (self.result, &self.command) {
            (ResultCode::Ok, Command::OfferPayment(_)) => ResultCode::Offered,
            (ResultCode::Ok, Command::QueueTransfer(_)) => ResultCode::Queued,
            (result, _) => result,
        }
    }

    /// Returns the `age_us` of a write created at `created_at` and executed at `timestamp`.
    #[inline]
    pub fn compute_age(created_at: Timestamp, timestamp: Timestamp) -> i64 {
        timestamp.0.wrapping_sub(created_at.0).cast_signed()
    }

    /// Returns the write's `created_at`, given the `timestamp` of its record.
    #[inline]
    pub fn get_created_at(&self, timestamp: Timestamp) -> Timestamp {
        subtract_age(timestamp, self.age_us)
    }
}

impl<'a> Compact<'a> for Record<'a> {
    fn encode_into(&self, output: &mut impl Output) {
        let mut buffer = [0; MAX_RECORD_BYTES];
        let length = self.write_encoding(&mut buffer);
        output.write_bytes(&buffer[..length]);
    }

    #[inline(always)]
    fn decode_from(input: &mut &'a [u8]) -> Result<Self, FormatError> {
        // Decoding from all of `input` keeps the last integers on their fast path.
        let length = decode_record_length(input)?;
        let expected_rest_length = input
            .len()
            .checked_sub(length)
            .ok_or(FormatError::Truncated)?;
        let record = Self {
            sequence: Compact::decode_from(input)?,
            timestamp: Compact::decode_from(input)?,
            event: Compact::decode_from(input)?,
        };
        if input.len() != expected_rest_length {
            return FormatError::reject_value("record length", length as u64);
        }
        Ok(record)
    }
}

#[inline(always)]
fn decode_record_length(input: &mut &[u8]) -> Result<usize, FormatError> {
    decode_length(input, "record length", MAX_RECORD_BYTES - 2)
}

/// What the duplicate check and retention need of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordHeader {
    /// The timestamp of the record.
    pub timestamp: Timestamp,
    /// The bank, the id and the `created_at` of a write or a repeat.
    pub write: Option<(BankId, OperationId, Timestamp)>,
    /// Whether the record is an [`Event::Repeat`].
    pub is_repeat: bool,
    /// For an *end record*, the bank and the id of the write whose pending state it ends. The history
    /// index finds it by those. [`Event::HoldReleased`] and [`Event::PaymentEnded`] are end records.
    pub ended_write: Option<(BankId, OperationId)>,
    /// Whether the record is an [`Event::PaymentEnded`].
    pub is_payment_end: bool,
    /// The content of an [`Event::RequestCharged`].
    pub charged_request: Option<DigestPrefix>,
    /// The size of the details that the record adds to its segment's details file.
    pub details_length: u32,
    /// The content of an [`Event::Link`].
    pub link_id: Option<OperationId>,
}

impl RecordHeader {
    /// Decodes only the start of an encoded record, which must be known to be valid.
    #[inline]
    pub fn decode_prefix(mut encoded: &[u8]) -> Result<Self, FormatError> {
        const WRITE_TAG: u8 = 0;
        const HOLD_RELEASED_TAG: u8 = 5;
        const REPEAT_TAG: u8 = 7;
        const REQUEST_CHARGED_TAG: u8 = 10;
        const PAYMENT_ENDED_TAG: u8 = 40;
        const LINK_TAG: u8 = 41;
        let input = &mut encoded;
        decode_record_length(input)?;
        let (_sequence, timestamp) = (u64::decode_from(input)?, Timestamp::decode_from(input)?);
        let tag = u8::decode_from(input)?;
        let mut details_length = 0;
        let write = match tag {
            WRITE_TAG => {
                let (bank_id, id) = (Compact::decode_from(input)?, Compact::decode_from(input)?);
                let created_at = subtract_age(timestamp, Compact::decode_from(input)?);
                let _result_and_counterparty = (
                    ResultCode::decode_from(input)?,
                    Option::<BankId>::decode_from(input)?,
                );
                TermsDigest::decode_prefix(input)?;
                details_length =
                    DetailsRef::decode_prefix(input)?.map_or(0, |details| details.length);
                Some((bank_id, id, created_at))
            }
            REPEAT_TAG => {
                let created_at = Compact::decode_from(input)?;
                let (bank_id, id) = (Compact::decode_from(input)?, Compact::decode_from(input)?);
                Some((bank_id, id, created_at))
            }
            _ => None,
        };
        Ok(Self {
            timestamp,
            write,
            details_length,
            is_repeat: tag == REPEAT_TAG,
            is_payment_end: tag == PAYMENT_ENDED_TAG,
            ended_write: match tag {
                HOLD_RELEASED_TAG | PAYMENT_ENDED_TAG => {
                    Some((Compact::decode_from(input)?, Compact::decode_from(input)?))
                }
                _ => None,
            },
            charged_request: (tag == REQUEST_CHARGED_TAG)
                .then(|| Compact::decode_from(input))
                .transpose()?,
            link_id: (tag == LINK_TAG)
                .then(|| Compact::decode_from(input))
                .transpose()?,
        })
    }

    /// Returns the key of a link record.
    #[inline]
    pub fn get_link_key(&self) -> Option<(BankId, OperationId)> {
        self.link_id.map(|id| (PaymentLink::NAMESPACE, id))
    }
}

impl Record<'_> {
    /// Encodes the record at the start of `buffer` and returns its size. The rest is overwritten.
    #[inline(always)]
    pub fn write_encoding(&self, buffer: &mut [u8; MAX_RECORD_BYTES]) -> usize {
        // Leave room for the one-byte length that most records need.
        let mut body = SliceOutput(&mut buffer[1..]);
        self.sequence.encode_into(&mut body);
        self.timestamp.encode_into(&mut body);
        self.event.encode_into(&mut body);
        let body_length = MAX_RECORD_BYTES - 1 - body.0.len();
        let mut prefix = [0; 9];
        (body_length as u64).encode_into(&mut SliceOutput(&mut prefix));
        buffer[0] = prefix[0];
        if prefix[0] & 1 == 1 {
            return body_length + 1;
        }
        buffer.copy_within(1..=body_length, 2);
        buffer[1] = prefix[1];
        body_length + 2
    }

    /// Returns the reference to the details that this record adds to its segment's details file.
    #[inline]
    pub fn get_details_ref(&self) -> Option<&DetailsRef> {
        match &self.event {
            Event::Write(write) => write.details.as_deref(),
            _ => None,
        }
    }

    /// Returns the details of this record's write or of the offer that it settles, after the index of
    /// the record that has added them. `record_index` is that of this record.
    pub fn locate_details(&self, record_index: u64) -> Option<(u64, DetailsRef)> {
        match &self.event {
            Event::PaymentEnded(ended) => Some((ended.offer_record_index, ended.details?)),
            _ => Some((record_index, *self.get_details_ref()?)),
        }
    }

    /// Returns the header of the record.
    #[inline(always)]
    pub fn get_header(&self) -> RecordHeader {
        let write = match &self.event {
            Event::Write(write) => Some((
                write.bank_id,
                write.id,
                write.get_created_at(self.timestamp),
            )),
            Event::Repeat(repeat) => {
                let first = &repeat.first.write;
                Some((first.bank_id, first.id, repeat.created_at))
            }
            _ => None,
        };
        RecordHeader {
            timestamp: self.timestamp,
            write,
            details_length: self.get_details_ref().map_or(0, |details| details.length),
            is_repeat: matches!(self.event, Event::Repeat(_)),
            is_payment_end: matches!(self.event, Event::PaymentEnded(_)),
            ended_write: match &self.event {
                Event::PaymentEnded(ended) => Some((ended.offer.bank_id, ended.offer.hold_id)),
                Event::HoldReleased { hold, .. } => Some((hold.bank_id, hold.hold_id)),
                _ => None,
            },
            charged_request: match self.event {
                Event::RequestCharged(digest_prefix) => Some(digest_prefix),
                _ => None,
            },
            link_id: match self.event {
                Event::Link(link_id) => Some(link_id),
                _ => None,
            },
        }
    }
}

#[inline]
fn subtract_age(timestamp: Timestamp, age_us: i64) -> Timestamp {
    Timestamp(timestamp.0.wrapping_sub(age_us.cast_unsigned()))
}

/// Removes the first record from `input` and returns its bytes, checking only the length prefix.
#[inline]
pub fn take_record<'a>(input: &mut &'a [u8]) -> Result<&'a [u8], FormatError> {
    let mut rest = *input;
    let length = decode_record_length(&mut rest)?;
    take_bytes(input, input.len() - rest.len() + length)
}

/// Splits `bytes` into encoded records, checking only the length prefixes. An error is the last item.
#[inline]
pub fn split_records(mut bytes: &[u8]) -> impl Iterator<Item = Result<&[u8], FormatError>> {
    std::iter::from_fn(move || {
        (!bytes.is_empty()).then(|| take_record(&mut bytes).inspect_err(|_| bytes = &[]))
    })
}

/// Decodes the records of `bytes`. An error is the last item.
#[inline]
pub fn decode_records(mut bytes: &[u8]) -> impl Iterator<Item = Result<Record<'_>, FormatError>> {
    std::iter::from_fn(move || {
        (!bytes.is_empty()).then(|| Record::decode_from(&mut bytes).inspect_err(|_| bytes = &[]))
    })
}
