//! The JSON form of a record in a bank's feed.

use heronfield_iso20022::RecordContent;
use heronfield_protocol::record::{Movement, ReleaseReason};
use heronfield_protocol::{
    AccountId, Command, Event, GovernanceAction, NoticeKind, OperationId, PaymentEnd, Record,
    Restriction, ResultCode, Timestamp, WriteEvent,
};
use serde::Serialize;
use utoipa::ToSchema;

use super::feed_payment::{OriginalPayment, describe_original, describe_payment};
use super::feed_subject::FeedSubject;
use super::holds::Hold;
use super::payment_view::PaymentView;
use super::values::{AccountNumber, CurrencyCode, Decimal, Id, KeyText, Time};

/// Something that touched the bank or one of its accounts.
#[derive(Serialize, ToSchema)]
pub struct FeedEvent {
    #[serde(rename = "type")]
    event_type: FeedEventType,
    /// The key of the event: its position in the history, by which a receipt is requested.
    record_index: u64,
    sequence: u64,
    executed_at: Time,
    /// The id of the write; for the end of a hold, the id of the hold. It is no key: other senders may use it too,
    /// and the legs of a group share it and `sequence`. A bank's own restriction that a view reset imposes has the nil UUID.
    id: Id,
    /// Set for `write_rejected`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    result: Option<&'static str>,
    /// Set for `transfer`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    transfer: Option<FeedTransfer>,
    /// Set for the `payment_` types, and for a `transfer` that has details, settles an offer or is a return.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    payment: Option<Box<PaymentView>>,
    /// Set for a return, `recall` and `recall_refused`, unless the sender has named a payment that does not fit.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    original: Option<Box<OriginalPayment>>,
    /// Set for the `hold_` types.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    hold: Option<Hold>,
    /// Set for `hold_created`: the text of the hold. Its transfer has that of the posting.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    reference: Option<String>,
    /// Set for `account_opened`, `account_changed` and `account_closed`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    account_id: Option<AccountNumber>,
    /// What a write did or, for `write_rejected`, asked for. Set for every write except an applied plain transfer.
    ///
    /// A bank's actions are `transfer`, `transfer_group`, `create_hold`, `post_hold`, `void_hold`, `open_account`,
    /// `set_account_blocks`, `close_account`, `add_key`, `retire_key`, `cancel_id`, `marker`, `tombstone`,
    /// `offer_payment`, `answer_payment`, `return_payment`, `send_notice`, `set_encryption_key`, `set_receiving`,
    /// `queue_transfer`, `cancel_queued` and `set_urgent`.
    /// The operators' are `admit_bank`, `suspend_bank`, `reinstate_bank`, `set_quotas`, `revoke_key`, `replace_keys`,
    /// `add_currency`, `set_credit_limit`, `fund`, `defund`, `set_directory_entry`, `delegate`, `set_restriction` and
    /// `release_holds`. A delegate's are `restrict`, `fund` and `defund`, and `restriction_lapsed` has the nil UUID. A view reset that imposes a
    /// dropped restriction again uses these and `revoke_all_keys`. Later versions may add more.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    action: Option<&'static str>,
    /// Set with `action`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    subject: Option<FeedSubject>,
    /// For an action of the operators: the keys that have approved it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    approvers: Option<Vec<KeyText>>,
}

/// Money moves only in `transfer` events, one of which follows each `hold_posted`.
/// `account_changed` covers blocks and credit limits; `bank_changed` admission, keys, quotas, suspension, restrictions, the
/// directory and currencies. `action` and `subject` say which.
/// `write_applied` precedes the effects of the bank's own group, or posting or voiding of a hold.
/// `payment_offered` is followed by one of `transfer`, `payment_refused` and `payment_expired`, and
/// `payment_queued` by one of those or `payment_cancelled`.
/// `write_rejected` occurs in receipts but never in the feed.
#[derive(Clone, Copy, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum FeedEventType {
    Transfer,
    PaymentOffered,
    PaymentRefused,
    PaymentExpired,
    PaymentQueued,
    PaymentCancelled,
    Recall,
    RecallRefused,
    HoldCreated,
    HoldPosted,
    HoldVoided,
    HoldExpired,
    AccountOpened,
    AccountChanged,
    AccountClosed,
    BankChanged,
    WriteApplied,
    WriteRejected,
}

/// A movement of money. An account is absent where it is the operators' issuance account.
#[derive(Serialize, ToSchema)]
struct FeedTransfer {
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    debit_account: Option<AccountNumber>,
    debit_bank_id: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    credit_account: Option<AccountNumber>,
    credit_bank_id: u32,
    amount: Decimal,
    currency: CurrencyCode,
    /// The plain reference, followed by the remittance information of the details.
    reference: String,
}

/// What distinguishes one event from another, apart from its position.
enum Content {
    Transfer(FeedTransfer),
    Hold(Hold),
    Account(AccountId),
    Rejection(ResultCode),
    None,
}

impl FeedEvent {
    /// Describes a record of a receipt, without its details. Returns `None` for the ledger's own
    /// bookkeeping, which no bank sees.
    pub fn from_record(record_index: u64, record: &Record<'_>) -> Option<Self> {
        Self::from_content(record_index, record, &RecordContent::default())
    }

    pub(super) fn from_content(
        record_index: u64,
        record: &Record<'_>,
        record_content: &RecordContent,
    ) -> Option<Self> {
        let (event_type, id, content) = describe_record(record)?;
        let (action, subject) = match &record.event {
            Event::Write(WriteEvent {
                command: Command::Transfer(_),
                result: ResultCode::Ok,
                ..
            }) => None,
            Event::Write(write) => Some(FeedSubject::describe_write(write, record.timestamp)),
            Event::RestrictionLapsed(restriction) => {
                Some(FeedSubject::describe_lapse(*restriction))
            }
            Event::Restricted(imposed) => Some(FeedSubject::describe_restriction(imposed)),
            _ => None,
        }
        .unzip();
        let mut event = Self {
            event_type,
            record_index,
            sequence: record.sequence,
            executed_at: Time(record.timestamp),
            id: Id(id),
            result: None,
            transfer: None,
            payment: describe_payment(record_index, record, record_content).map(Box::new),
            original: describe_original(record, record_content).map(Box::new),
            hold: None,
            reference: match &record.event {
                Event::Write(WriteEvent {
                    command: Command::CreateHold(hold),
                    result: ResultCode::Ok,
                    ..
                }) => Some(hold.transfer.reference.as_str().to_owned()),
                _ => None,
            },
            account_id: None,
            action,
            subject,
            approvers: match &record.event {
                Event::Write(WriteEvent {
                    command: Command::Govern(governance),
                    ..
                }) => {
                    let approvals = governance.approvals.iter();
                    Some(
                        approvals
                            .map(|approval| KeyText(approval.public_key))
                            .collect(),
                    )
                }
                _ => None,
            },
        };
        match content {
            Content::Transfer(transfer) => {
                let reference = record_content
                    .join_reference()
                    .unwrap_or(transfer.reference);
                event.transfer = Some(FeedTransfer {
                    reference,
                    ..transfer
                });
            }
            Content::Hold(hold) => event.hold = Some(hold),
            Content::Account(account_id) => event.account_id = Some(AccountNumber(account_id)),
            Content::Rejection(result) => event.result = Some(result.as_str()),
            Content::None => {}
        }
        Some(event)
    }
}

fn describe_record(record: &Record) -> Option<(FeedEventType, OperationId, Content)> {
    if let Some(movement) = record.get_movement() {
        return Some((
            FeedEventType::Transfer,
            movement.id,
            Content::Transfer(movement.into()),
        ));
    }
    match &record.event {
        Event::Write(write) => describe_write(write, record.timestamp)
            .map(|(event_type, content)| (event_type, write.id, content)),
        Event::HoldReleased { hold, reason } => {
            let event_type = match reason {
                ReleaseReason::Posted => FeedEventType::HoldPosted,
                ReleaseReason::Voided => FeedEventType::HoldVoided,
                ReleaseReason::Expired => FeedEventType::HoldExpired,
            };
            Some((event_type, hold.hold_id, Content::Hold(Hold::from(&**hold))))
        }
        Event::PaymentEnded(ended) => {
            let event_type = match ended.end {
                PaymentEnd::Expired => FeedEventType::PaymentExpired,
                PaymentEnd::Cancelled => FeedEventType::PaymentCancelled,
                _ => FeedEventType::PaymentRefused,
            };
            Some((event_type, ended.offer.hold_id, Content::None))
        }
        Event::RestrictionLapsed(_) => Some((
            FeedEventType::BankChanged,
            OperationId::default(),
            Content::None,
        )),
        Event::Restricted(imposed) => {
            let id = imposed.proposal_id.unwrap_or_default();
            Some(match imposed.restriction {
                Restriction::LimitCredit { account_id, .. }
                | Restriction::BlockAccount { account_id, .. } => (
                    FeedEventType::AccountChanged,
                    id,
                    Content::Account(account_id),
                ),
                _ => (FeedEventType::BankChanged, id, Content::None),
            })
        }
        _ => None,
    }
}

fn describe_write(write: &WriteEvent, timestamp: Timestamp) -> Option<(FeedEventType, Content)> {
    Some(match &write.command {
        _ if write.result != ResultCode::Ok => (
            FeedEventType::WriteRejected,
            Content::Rejection(write.result),
        ),
        Command::CreateHold(hold) => (
            FeedEventType::HoldCreated,
            Content::Hold(Hold::from_command(write.id, hold, timestamp)?),
        ),
        &Command::OpenAccount { account_id, .. } => {
            (FeedEventType::AccountOpened, Content::Account(account_id))
        }
        &Command::SetAccountBlocks { account_id, .. } => {
            (FeedEventType::AccountChanged, Content::Account(account_id))
        }
        &Command::CloseAccount(account_id) => {
            (FeedEventType::AccountClosed, Content::Account(account_id))
        }
        Command::Govern(governance) => match governance.action {
            GovernanceAction::SetCreditLimit(limit) => (
                FeedEventType::AccountChanged,
                Content::Account(limit.account_id),
            ),
            _ => (FeedEventType::BankChanged, Content::None),
        },
        Command::AddKey(_)
        | Command::AddKeyWithPermissions(_)
        | Command::Restrict(_)
        | Command::RetireKey { .. }
        | Command::SetEncryptionKey(_)
        | Command::SetReceiving(_) => (FeedEventType::BankChanged, Content::None),
        Command::OfferPayment(_) => (FeedEventType::PaymentOffered, Content::None),
        Command::QueueTransfer(_) => (FeedEventType::PaymentQueued, Content::None),
        Command::SendNotice(notice) => match notice.kind {
            NoticeKind::Recall => (FeedEventType::Recall, Content::None),
            NoticeKind::RecallRefused => (FeedEventType::RecallRefused, Content::None),
        },
        Command::Transfer(_)
        | Command::TransferGroup(_)
        | Command::PostHold { .. }
        | Command::PostHoldInCurrency(_)
        | Command::AnswerPayment { .. }
        | Command::ReturnPayment(_)
        | Command::Fund(_)
        | Command::Defund(_)
        | Command::CancelQueued(_)
        | Command::SetUrgent { .. }
        | Command::Marker
        | Command::CancelId
        | Command::Tombstone
        | Command::VoidHold(_) => (FeedEventType::WriteApplied, Content::None),
    })
}

impl From<Movement<'_>> for FeedTransfer {
    fn from(movement: Movement) -> Self {
        Self {
            debit_account: movement.debit_account.map(AccountNumber),
            debit_bank_id: movement.debit_bank_id.0,
            credit_account: movement.credit_account.map(AccountNumber),
            credit_bank_id: movement.credit_bank_id.0,
            amount: Decimal::from_amount(movement.amount, movement.currency),
            currency: CurrencyCode(movement.currency),
            reference: movement.reference.to_owned(),
        }
    }
}
