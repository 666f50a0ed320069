//! Executes the transactions of a document and maps the answers to ISO 20022 statuses.

use std::borrow::Cow;

use heronfield_client::{CallResult, ClientError};
use heronfield_protocol::{
    Command, Operation, Outcome, ResultCode, StoredWrite, Timestamp, Transfer, WriteKind,
};

use super::decision::{Denial, decide_payment, refuse_payment};
use super::directory::BankDirectory;
use super::document::is_word;
use super::passes::{WithheldPayments, execute_transactions};
use super::refused_ids::record_refusals;
use super::reused_ids::{record_reused_ids, verify_status_requests};
use super::{DirectoryCache, Document, IsoError, Payment, Transaction};
use crate::execution::{
    WriteStatus, get_first_created_at, get_result_code, get_sequence, get_stored_write,
};
use crate::id_index::IndexedClient;
use crate::reencoded_ids::{TextId, find_reencoded_ids};
use crate::reencoded_terms::find_reencoded_transfer;
use crate::text::Quoted;
use crate::time::check_not_in_future;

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
}

impl TransactionStatus {
    /// Builds the status of a payment that the gateway rejects.
    pub(super) fn reject_payment(reason_code: &'static str, description: String) -> Self {
        Self {
            status: WriteStatus::Rejected,
            reason_code: Some(reason_code),
            description: description.into(),
            sequence: None,
            repeat_of: None,
            is_refused: false,
        }
    }

    /// Builds the status of a payment whose id belongs to the other write at `sequence`.
    pub(super) fn from_conflict(sequence: u64) -> Self {
        Self::from_answer(&Ok(Outcome::new(ResultCode::IdConflict, sequence)))
    }

    pub(super) fn is_too_early(&self) -> bool {
        self.reason_code == Some("DT01")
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
            is_refused: false,
        }
    }
}

fn get_reason_code(result: ResultCode) -> Option<&'static str> {
    Some(match result {
        ResultCode::Ok => return None,
        ResultCode::InsufficientFunds => "AM04",
        ResultCode::UnknownAccount => "AC01",
        ResultCode::CurrencyMismatch => "AM03",
        ResultCode::SameAccount => "AG01",
        ResultCode::InvalidAmount => "AM12",
        ResultCode::BalanceOverflow => "AM13",
        ResultCode::AccountBlocked => "AC06",
        ResultCode::AccountClosed => "AC04",
        ResultCode::BankSuspended => "AG10",
        ResultCode::IdConflict => "AM05",
        ResultCode::NotFound => "AG09",
        _ => "NARR",
    })
}

/// Executes the transactions of `document` in order and returns one status each.
/// `report_progress` receives the number of transactions that the ledger has answered.
pub async fn process_document(
    client: &IndexedClient,
    cache: &DirectoryCache,
    document: &Document,
    report_progress: impl Fn(usize),
) -> Result<Vec<TransactionStatus>, IsoError> {
    check_document(document, Timestamp::read_clock())?;
    let prepare_payments = async {
        let directory = cache.read_directory(client.get_client(), document).await?;
        let withheld = find_reencoded_payments(client, &directory, document).await?;
        Ok((directory, withheld))
    };
    let (directory, mut withheld) = match prepare_payments.await {
        Ok(result) => result,
        Err(error) => {
            let status = TransactionStatus::from_answer(&Err(error));
            return Ok(vec![status; document.transactions.len()]);
        }
    };
    let (mut answers, denials) = execute_transactions(
        client,
        &directory,
        &mut withheld,
        &document.transactions,
        report_progress,
    )
    .await;
    look_up_conflicts(client, &document.transactions, &mut answers).await;
    let mut statuses = Vec::from_iter(
        document.transactions.iter().zip(&answers).zip(denials).map(
            |((transaction, answer), denial)| match (denial, transaction.get_payment()) {
                (_, Some(payment))
                    if is_reencoded_payment(
                        answer,
                        payment,
                        transaction.created_at,
                        &directory,
                    ) =>
                {
                    TransactionStatus {
                        status: WriteStatus::Unknown,
                        description: "this id was executed with text that may differ only in its encoding; look it up".into(),
                        ..TransactionStatus::from_conflict(get_sequence(answer).unwrap_or_default())
                    }
                }
                (Some(denial), Some(payment)) => {
                    build_denied_status(*denial, answer.clone(), payment, transaction)
                }
                (_, payment) => build_status(answer.clone(), payment),
            },
        ),
    );
    for (transaction, status) in document.transactions.iter().zip(&mut statuses) {
        // The payment may be settled, although not under this id.
        status.is_refused &= withheld
            .get(&transaction.id)
            .is_none_or(TransactionStatus::is_too_early);
    }
    let unrecorded = record_refusals(client, &document.transactions, &answers, &mut statuses).await;
    record_reused_ids(
        client,
        &document.transactions,
        &answers,
        &unrecorded,
        &mut statuses,
    )
    .await;
    verify_status_requests(client, &document.transactions, &answers, &mut statuses).await;
    withhold_ambiguous_repeats(client, &document.transactions, &mut statuses).await;
    Ok(statuses)
}

/// No list has every placeholder, so a repeat under a bare word is confirmed only if it equals the
/// settled payment in `MsgId` and in every other element with a fingerprint. Senders reuse a `MsgId` too.
async fn withhold_ambiguous_repeats(
    client: &IndexedClient,
    transactions: &[Transaction],
    statuses: &mut [TransactionStatus],
) {
    let (repeats, lookups): (Vec<_>, Vec<_>) = transactions
        .iter()
        .zip(statuses)
        .filter(|(transaction, status)| {
            status.status == WriteStatus::Applied
                && status.repeat_of.is_some()
                && transaction.references.has_only_words()
        })
        .map(|(transaction, status)| ((transaction, status), build_lookup(transaction)))
        .unzip();
    let answers = client.execute_in_order(&lookups, |_| {}).await;
    for ((transaction, status), answer) in repeats.into_iter().zip(&answers) {
        let digest = get_stored_write(answer).and_then(|write| write.terms_digest.as_ref());
        let has_message_id = transaction
            .references
            .message
            .as_deref()
            .is_some_and(|message| !is_word(&message.id));
        let has_same_message = has_message_id
            && digest
                .zip(transaction.get_payment())
                .is_some_and(|(digest, payment)| {
                    payment
                        .terms_digest
                        .get_fingerprints()
                        .iter()
                        .all(|fingerprint| digest.get_fingerprints().contains(fingerprint))
                });
        if !has_same_message {
            *status = TransactionStatus {
                status: WriteStatus::Unknown,
                description: "an earlier message settled this TxId, which may be a placeholder; another payment needs its own".into(),
                ..TransactionStatus::from_conflict(status.sequence.unwrap_or_default())
            };
        }
    }
}

/// Returns the payments that may have been applied in another encoding.
async fn find_reencoded_payments(
    client: &IndexedClient,
    directory: &BankDirectory,
    document: &Document,
) -> Result<WithheldPayments, ClientError> {
    let (transactions, now) = (&document.transactions, Timestamp::read_clock());
    let payments = transactions
        .iter()
        .enumerate()
        .filter_map(|(index, transaction)| {
            let (message_id, text) = transaction.references.get_id_texts()?;
            let payment = transaction
                .get_payment()
                .filter(|payment| payment.has_non_ascii_id)?;
            let transfer =
                decide_payment(payment, directory, now).map_or_else(|denial| denial.transfer, Some);
            Some(TextId {
                index,
                message_id,
                text,
                created_at: transaction.created_at,
                accounts: transfer
                    .map(|transfer| (transfer.debit_account, transfer.credit_account)),
                amount: Some(payment.amount),
                reference: payment.reference.as_str(),
                digest_fields: payment.digest_fields.as_deref(),
            })
        });
    let (payments, file_ids) = (
        Vec::from_iter(payments),
        Vec::from_iter(transactions.iter().map(|transaction| transaction.id)),
    );
    let spellings =
        find_reencoded_ids(client, document.encoding, payments, file_ids.into_iter()).await?;
    Ok(WithheldPayments::from_iter(spellings.into_iter().map(
        |(index, (text, encoding))| {
            let (text, name) = (Quoted(&text), encoding.name());
            let reason = format!("equal terms were executed as {text} under {name}");
            (transactions[index].id, refuse_payment("AM05", &reason))
        },
    )))
}

/// Returns whether `answer` is a look-up that may have found `payment` under another decoding of its text.
fn is_reencoded_payment(
    answer: &CallResult,
    payment: &Payment,
    created_at: Timestamp,
    directory: &BankDirectory,
) -> bool {
    let Some(write) = get_stored_write(answer).filter(|_| payment.has_non_ascii_terms) else {
        return false;
    };
    let Some(stored) = find_reencoded_transfer(write, created_at, payment.reference.as_str())
    else {
        return false;
    };
    let has_other_text =
        stored.reference != payment.reference || get_candidate_transfer(write, payment).is_none();
    let transfer = decide_payment(payment, directory, Timestamp::read_clock())
        .map_or_else(|denial| denial.transfer, Some);
    let reference = stored.reference.clone();
    has_other_text
        && transfer.is_some_and(|transfer| {
            *stored
                == Transfer {
                    reference,
                    ..transfer
                }
        })
}

/// Returns the transfer of `write`, unless its digest shows that it is not for `payment`.
fn get_candidate_transfer<'a>(
    write: &'a StoredWrite,
    payment: &Payment,
) -> Option<&'a Transfer<'a>> {
    let has_same_digest = write
        .terms_digest
        .as_ref()
        .is_none_or(|digest| digest.has_same_terms(&payment.terms_digest));
    write.transfer.as_ref().filter(|_| has_same_digest)
}

/// `answer` is that to the cancellation or the look-up of the id. The outcome of an earlier
/// submission of `payment` takes precedence over `denial`.
fn build_denied_status(
    denial: Denial,
    answer: CallResult,
    payment: &Payment,
    transaction: &Transaction,
) -> TransactionStatus {
    let write = get_stored_write(&answer);
    let stored_transfer = write.and_then(|write| get_candidate_transfer(write, payment));
    let is_other_message = |write: &&StoredWrite| {
        write.created_at != transaction.created_at
            || write
                .terms_digest
                .as_ref()
                .is_some_and(|digest| *digest != payment.terms_digest)
    };
    // Under a placeholder, equal terms in another message may be another payment.
    let may_be_other_payment =
        transaction.references.find_placeholder().is_some() && write.iter().any(is_other_message);
    if stored_transfer.is_some()
        && stored_transfer == denial.transfer.as_ref()
        && !may_be_other_payment
    {
        return TransactionStatus {
            repeat_of: write.filter(is_other_message).map(|write| write.created_at),
            ..TransactionStatus::from_answer(&answer)
        };
    }
    let may_be_settled = answer.is_err()
        || stored_transfer.is_some_and(|transfer| can_resolve_to(payment, transfer));
    let is_cancelled = get_result_code(&answer) == Some(ResultCode::Cancelled);
    match (denial.is_final(), is_cancelled) {
        (true, true) => TransactionStatus {
            sequence: get_sequence(&answer),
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

/// Replaces each `id_conflict` among `answers` with the look-up of the earlier write.
async fn look_up_conflicts(
    client: &IndexedClient,
    transactions: &[Transaction],
    answers: &mut [CallResult],
) {
    let (conflicts, lookups): (Vec<_>, Vec<_>) = answers
        .iter_mut()
        .zip(transactions)
        .filter(|(answer, _)| get_result_code(answer) == Some(ResultCode::IdConflict))
        .map(|(answer, transaction)| (answer, build_lookup(transaction)))
        .unzip();
    let earlier_writes = client.execute_in_order(&lookups, |_| {}).await;
    for (answer, earlier_write) in conflicts.into_iter().zip(earlier_writes) {
        *answer = earlier_write;
    }
}

/// `payment` is `None` for a status request. Otherwise a stored write in `answer` conflicts with it.
pub(super) fn build_status(answer: CallResult, payment: Option<&Payment>) -> TransactionStatus {
    let status = TransactionStatus::from_answer(&answer);
    let Some(write) = get_stored_write(&answer) else {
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
            ..conflict
        },
        (None, WriteKind::Transfer) | (_, WriteKind::CancelId) => status,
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
        && payment.reference == transfer.reference
}

pub(super) fn build_lookup(
    &Transaction { id, created_at, .. }: &Transaction,
) -> Operation<'static> {
    Operation::GetTransfer { id, created_at }
}

fn check_document(document: &Document, now: Timestamp) -> Result<(), IsoError> {
    if !document.inconsistencies.is_empty() {
        return Err(IsoError::Inconsistent(document.inconsistencies.join("; ")));
    }
    document
        .transactions
        .iter()
        .try_for_each(|transaction| check_not_in_future(transaction.created_at, now))
        .map_err(|error| IsoError::Inconsistent(format!("GrpHdr, element CreDtTm: {error}")))
}

pub(super) fn build_operation<'a>(
    transaction: &'a Transaction,
    directory: &BankDirectory,
    now: Timestamp,
) -> Result<Operation<'a>, Box<Denial<'a>>> {
    let &Transaction { id, created_at, .. } = transaction;
    let Some(payment) = transaction.get_payment() else {
        return Ok(build_lookup(transaction));
    };
    Ok(Operation::build_write(
        id,
        created_at,
        Command::Transfer(decide_payment(payment, directory, now)?),
    )
    .with_terms_digest(Some(payment.terms_digest.clone())))
}
