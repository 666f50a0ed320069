//! Maps the ledger's answers to ISO 20022 statuses.

use std::borrow::Cow;

use heronfield_client::CallResult;
use heronfield_formats::time::format_time;
use heronfield_protocol::{
    BankName, Outcome, PaymentKey, PaymentState, ReasonCode, ResultCode, StoredWrite, Timestamp,
    Transfer, WriteKind,
};
use heronfield_submission::duplicates::is_same_time;
use heronfield_submission::execution::{
    WriteStatus, get_first_created_at, get_result_code, get_sequence, get_stored_write,
};

use super::decision::{Denial, find_credited_bank, resolve_transfer};
use super::directory::{BankDirectory, OwnerClaim};
use super::fingerprints::get_message_digest;
use super::origin::Origin;
use super::shared_ids::has_unknown_agent;
use super::terms::is_same_reference;
use super::{Payment, Transaction};

/// The content of one `TxInfAndSts`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransactionStatus {
    /// `ACSC`, `RJCT` or `PDNG`.
    pub status: WriteStatus,
    /// A code from the external status reason list, unless the payment is settled.
    pub reason_code: Option<&'static str>,
    /// The ledger's result, or a description of why there is none.
    pub description: Cow<'static, str>,
    /// The position of the write in the ledger's order, if it has one.
    pub sequence: Option<u64>,
    /// Whether the payment is known not to be settled, and was refused without using its id.
    pub is_refused: bool,
    /// The `CreDtTm` of the first message with this payment, if that is another message.
    pub repeat_of: Option<Timestamp>,
    /// Whether the write with the id of this payment is, or may be, another payment.
    pub(super) is_conflict: bool,
    /// The code with which the credited bank has refused the payment. It replaces `reason_code`.
    pub(super) receiver_reason: Option<ReasonCode>,
    /// Set while an `ACSC` only means that this offer was made.
    pub(super) offer: Option<PaymentKey>,
    /// Whether the payment has expired. Its records show why.
    pub(super) is_expired: bool,
    /// Whether the other bank gets no details.
    pub(super) lacks_details: bool,
    pub(super) acknowledgement: Option<Acknowledgement>,
}

/// The result of an action whose success is not a settlement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Acknowledgement {
    /// The other bank has the recall or its refusal.
    Delivered,
    /// The payment that was to be rejected has moved no money.
    Rejected,
    /// It had settled.
    TooLateToReject,
}

impl TransactionStatus {
    /// Returns `TxSts`.
    pub fn get_status_code(&self) -> &'static str {
        match (self.acknowledgement, self.status) {
            (Some(Acknowledgement::Delivered), _) => "RCVD",
            (_, WriteStatus::Applied) => "ACSC",
            (_, WriteStatus::Rejected) => "RJCT",
            (_, WriteStatus::Unknown) => "PDNG",
        }
    }

    /// Returns the code of `StsRsnInf`.
    pub fn get_reason(&self) -> Option<&str> {
        self.receiver_reason
            .as_ref()
            .map(ReasonCode::as_str)
            .or(self.reason_code)
    }

    /// Returns whether the transaction has had the effect that it asks for, and the name of its result.
    pub fn get_effect(&self) -> (WriteStatus, &str) {
        match self.acknowledgement {
            Some(Acknowledgement::Rejected) => (WriteStatus::Applied, "ok"),
            Some(Acknowledgement::TooLateToReject) => {
                (WriteStatus::Rejected, ResultCode::AlreadySettled.as_str())
            }
            _ => (self.status, self.get_reason().unwrap_or("ok")),
        }
    }

    pub(super) fn from_unknown(description: String) -> Self {
        Self {
            status: WriteStatus::Unknown,
            ..Self::reject_payment("NARR", description)
        }
    }

    /// Builds the status of a payment in `state`, whose write is at `sequence`.
    pub(super) fn from_state(state: PaymentState, sequence: Option<u64>) -> Self {
        let from_result = |result| Self::from_answer(&Ok(Outcome::new(result, 0)));
        let status = match state {
            PaymentState::Pending { expires_at } => Self::from_unknown(format!(
                "offered: the credited bank may answer until {}",
                format_time(expires_at)
            )),
            PaymentState::Queued { expires_at, .. } => {
                Self::from_unknown(format!("queued until {}", format_time(expires_at)))
            }
            PaymentState::Cancelled => from_result(ResultCode::PaymentCancelled),
            PaymentState::Settled => from_result(ResultCode::Ok),
            PaymentState::Rejected(result) => from_result(result),
            PaymentState::Refused(reason) => Self {
                receiver_reason: Some(reason),
                ..Self::reject_payment("NARR", "the credited bank has rejected it".into())
            },
            PaymentState::Expired => Self {
                is_expired: true,
                ..Self::reject_payment(
                    "NARR",
                    "expired: the payment has not settled in time".into(),
                )
            },
        };
        Self { sequence, ..status }
    }

    /// Builds the status of a payment that the gateway rejects.
    pub(super) fn reject_payment(reason_code: &'static str, description: String) -> Self {
        Self {
            status: WriteStatus::Rejected,
            reason_code: Some(reason_code),
            description: description.into(),
            sequence: None,
            repeat_of: None,
            is_refused: false,
            is_conflict: false,
            receiver_reason: None,
            offer: None,
            is_expired: false,
            lacks_details: false,
            acknowledgement: None,
        }
    }

    /// Builds the status of a payment whose id belongs to the other write at `sequence`.
    pub(super) fn from_conflict(sequence: u64) -> Self {
        Self::from_answer(&Ok(Outcome::new(ResultCode::IdConflict, sequence)))
    }

    /// Builds the status of a payment that may or may not be the write at `sequence`.
    pub(super) fn from_ambiguity(
        sequence: Option<u64>,
        description: impl Into<Cow<'static, str>>,
    ) -> Self {
        Self {
            status: WriteStatus::Unknown,
            description: description.into(),
            sequence,
            ..Self::from_conflict(0)
        }
    }

    pub(super) fn from_answer(answer: &CallResult) -> Self {
        let description = match answer {
            Ok(outcome) => outcome.result.as_str().into(),
            Err(error) => error.to_string().into(),
        };
        Self {
            status: WriteStatus::from_answer(answer),
            reason_code: get_result_code(answer).map_or(Some("NARR"), get_reason_code),
            description,
            sequence: get_sequence(answer),
            repeat_of: get_first_created_at(answer),
            is_conflict: get_result_code(answer) == Some(ResultCode::IdConflict),
            ..Self::reject_payment("NARR", String::new())
        }
    }
}

fn get_reason_code(result: ResultCode) -> Option<&'static str> {
    Some(match result {
        ResultCode::Ok => return None,
        ResultCode::InsufficientFunds => "AM04",
        ResultCode::UnknownAccount => "AC01",
        ResultCode::CurrencyMismatch => "AM03",
        ResultCode::SameAccount | ResultCode::MissingRole => "AG01",
        ResultCode::InvalidAmount => "AM12",
        ResultCode::BalanceOverflow | ResultCode::LimitExceeded => "AM13",
        ResultCode::AccountBlocked => "AC06",
        ResultCode::AccountClosed => "AC04",
        ResultCode::BankSuspended | ResultCode::BankRestricted => "AG10",
        ResultCode::IdConflict => "AM05",
        ResultCode::NotFound => "AG09",
        ResultCode::ReceiverOffline => "AB08",
        ResultCode::PaymentExpired => "TM01",
        _ => "NARR",
    })
}

/// `answer` is the outcome of the transfer or of the cancellation of its id, or a look-up of that id. The outcome of
/// an earlier submission of `payment` takes precedence over `denial`.
pub(super) fn build_payment_status(
    transaction: &Transaction,
    payment: &Payment,
    answer: &CallResult,
    denial: Option<Box<Denial>>,
    directory: &BankDirectory,
) -> TransactionStatus {
    let status = match (
        build_repeat_status(transaction, payment, answer, directory),
        denial,
    ) {
        (Some(status), _) => status,
        (None, Some(denial)) => build_denied_status(*denial, answer, payment),
        (None, None) => build_status(answer, Some(payment)),
    };
    // Equal terms under the date of the first write are its own message, sent again.
    let may_be_other_payment = status.is_conflict || status.repeat_of.is_some();
    if status.status != WriteStatus::Unknown
        && may_be_other_payment
        && has_unknown_agent(transaction, answer)
    {
        return TransactionStatus::from_ambiguity(
            status.sequence,
            "id used, maybe by another DbtrAgt; resend the original for its outcome, or give a new payment a UETR",
        );
    }
    let is_settled_repeat = status.status == WriteStatus::Applied && status.repeat_of.is_some();
    if is_settled_repeat && transaction.references.may_be_placeholder() {
        return TransactionStatus::from_ambiguity(
            status.sequence,
            "another message settled this id, which may be a placeholder; another payment needs its own",
        );
    }
    status
}

/// Returns the status of `payment` if the look-up `answer` has found a transfer that is, or may be, that payment.
fn build_repeat_status(
    transaction: &Transaction,
    payment: &Payment,
    answer: &CallResult,
    directory: &BankDirectory,
) -> Option<TransactionStatus> {
    let write = get_stored_write(answer)?;
    let get_movement = |transfer: &Transfer| {
        let currency = transfer.currency.unwrap_or(payment.currency);
        (
            transfer.debit_account,
            transfer.credit_account,
            transfer.amount,
            currency,
        )
    };
    let has_earlier_accounts = find_owner_claim(payment, write, directory)
        .is_some_and(|claim| directory.is_confirmed(claim));
    if !has_earlier_accounts
        && get_movement(write.transfer.as_ref()?)
            != get_movement(&resolve_transfer(payment, directory)?)
    {
        return None;
    }
    let has_same_text = get_candidate_transfer(write, payment).is_some_and(|stored| {
        is_same_reference(&payment.reference, &stored.reference)
            || get_message_digest(write).is_some()
                && stored.reference == payment.get_plain_reference()
    });
    if !has_same_text {
        // A program may have converted the text. A rejection would tell the bank to pay again under a new id.
        return is_same_time(write.created_at, transaction.created_at).then(|| {
            TransactionStatus::from_ambiguity(
                Some(write.sequence),
                "a transfer with this id differs only in its text; send the original again for its outcome",
            )
        });
    }
    let get_elements = |digest| Origin::split_fingerprints(digest).1;
    let is_other_message = write.created_at != transaction.created_at
        || get_message_digest(write)
            .is_some_and(|digest| get_elements(digest) != get_elements(&payment.terms_digest));
    Some(TransactionStatus {
        repeat_of: is_other_message.then_some(write.created_at),
        ..TransactionStatus::from_answer(answer)
    })
}

/// If `write` differs from `payment` only in settlement accounts that the directory has replaced, returns the claim that
/// its credited account belongs to the bank that `payment` credits.
pub(super) fn find_owner_claim(
    payment: &Payment,
    write: &StoredWrite,
    directory: &BankDirectory,
) -> Option<OwnerClaim> {
    get_message_digest(write)?;
    let stored =
        get_candidate_transfer(write, payment).filter(|stored| can_resolve_to(payment, stored))?;
    let present = resolve_transfer(payment, directory)?;
    let owner = find_credited_bank(payment, directory).map(BankName::Id);
    ((stored.debit_account, stored.credit_account)
        != (present.debit_account, present.credit_account))
        .then_some((stored.credit_account, owner))
}

/// Returns the transfer of `write`, unless its digest shows that it is not for `payment`.
fn get_candidate_transfer<'a>(
    write: &'a StoredWrite,
    payment: &Payment,
) -> Option<&'a Transfer<'a>> {
    let has_same_digest =
        get_message_digest(write).is_none_or(|digest| digest.has_same_terms(&payment.terms_digest));
    write.transfer.as_ref().filter(|_| has_same_digest)
}

fn build_denied_status(
    denial: Denial,
    answer: &CallResult,
    payment: &Payment,
) -> TransactionStatus {
    let may_be_settled = answer.is_err()
        || get_stored_write(answer)
            .and_then(|write| get_candidate_transfer(write, payment))
            .is_some_and(|transfer| can_resolve_to(payment, transfer));
    let is_cancelled = get_result_code(answer) == Some(ResultCode::Cancelled);
    match (denial.is_final(), is_cancelled) {
        (true, true) => TransactionStatus {
            sequence: get_sequence(answer),
            ..denial.status
        },
        (false, false) if may_be_settled => TransactionStatus {
            description: format!("possibly settled before; {}", denial.status.description).into(),
            is_refused: false,
            ..denial.status
        },
        (false, false) => denial.status,
        _ => build_status(answer, Some(payment)),
    }
}

/// `payment` is `None` for a status request. Otherwise a stored write in `answer` conflicts with it.
pub(super) fn build_status(answer: &CallResult, payment: Option<&Payment>) -> TransactionStatus {
    let status = TransactionStatus::from_answer(answer);
    let Some(write) = get_stored_write(answer) else {
        return status;
    };
    let conflict = TransactionStatus::from_conflict(write.sequence);
    let may_be_settled = |payment| {
        status.status == WriteStatus::Applied
            && get_candidate_transfer(write, payment)
                .is_some_and(|transfer| can_resolve_to(payment, transfer))
    };
    match (payment, write.kind) {
        (Some(payment), _) if may_be_settled(payment) => TransactionStatus {
            status: WriteStatus::Unknown,
            description:
                "this id is settled between other accounts; the directory may have changed since"
                    .into(),
            is_conflict: false,
            ..conflict
        },
        (None, WriteKind::Transfer | WriteKind::OfferPayment | WriteKind::QueueTransfer)
        | (_, WriteKind::CancelId) => status,
        _ => conflict,
    }
}

/// Returns whether some state of the directory resolves `payment` to `transfer`.
fn can_resolve_to(payment: &Payment, transfer: &Transfer<'_>) -> bool {
    payment
        .payer
        .ledger_account
        .is_none_or(|id| id == transfer.debit_account)
        && payment
            .payee
            .ledger_account
            .is_none_or(|id| id == transfer.credit_account)
        && (payment.amount, Some(payment.currency)) == (transfer.amount, transfer.currency)
        && (is_same_reference(&payment.reference, &transfer.reference)
            || transfer.reference == payment.get_plain_reference())
}
