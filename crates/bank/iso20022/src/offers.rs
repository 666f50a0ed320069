//! Sends payments with their details, and finds the state of those that wait for the credited bank.

use std::collections::HashMap;

use futures_util::future::join_all;
use heronfield_client::payments::{NewPayment, PaymentError};
use heronfield_client::{CallResult, Client, WriteId};
use heronfield_protocol::operation::MAX_REFERENCE_BYTES;
use heronfield_protocol::{BankId, Command, Operation, PaymentKey, ResultCode, Transfer, Write};
use heronfield_submission::execution::WriteStatus;

use super::decision::refuse_payment;
use super::{Payment, TransactionStatus};

/// The calls in flight.
const CHUNK_LENGTH: usize = 4096;

/// The plain transfer that would settle `payment`.
pub(super) struct Candidate<'a> {
    pub(super) write: Write<'a>,
    pub(super) payment: &'a Payment,
    /// Unknown for a marked account whose agent is no member.
    pub(super) credit_bank_id: Option<BankId>,
}

/// The write of a payment, and whether it has the details.
type Preparation<'a> = Result<(Operation<'a>, bool), Box<TransactionStatus>>;

impl<'a> Candidate<'a> {
    /// Without details, the ledger's reference carries the remittance information, as in earlier releases.
    async fn prepare_write(
        &self,
        client: &Client,
        has_details: bool,
    ) -> Result<Operation<'a>, PaymentError> {
        let (Command::Transfer(transfer), Some(credit_bank_id)) =
            (&self.write.command, self.credit_bank_id)
        else {
            return Ok(Operation::Write(self.write.clone()));
        };
        let details = has_details.then(|| self.payment.details.to_bytes());
        let transfer = match has_details {
            true => Transfer {
                reference: self.payment.get_plain_reference(),
                ..*transfer
            },
            false => transfer.clone(),
        };
        let write_id = WriteId {
            id: self.write.id,
            created_at: self.write.created_at,
        };
        let payment = NewPayment {
            details: details.as_deref(),
            terms_digest: self.write.terms_digest.clone(),
            deadline: self.payment.get_deadline(),
            ..NewPayment::new(write_id, transfer, credit_bank_id)
        };
        client.prepare_payment(payment).await
    }

    async fn prepare_with_key(
        &self,
        client: &Client,
        key_status: Option<&Result<(), PaymentError>>,
    ) -> Preparation<'a> {
        let has_details = match key_status {
            Some(Ok(())) => true,
            None | Some(Err(PaymentError::NoEncryptionKey(_))) => false,
            Some(Err(error)) => return Err(describe_error(error)),
        };
        if !has_details && self.payment.is_reference_truncated {
            let reason = format!(
                "the credited bank takes no details, and EndToEndId with RmtInf/Ustrd exceeds {MAX_REFERENCE_BYTES} bytes"
            );
            return Err(refuse_payment("NARR", &reason).into());
        }
        let result = self.prepare_write(client, has_details).await;
        result
            .map(|write| (write, has_details))
            .map_err(|error| describe_error(&error))
    }
}

fn describe_error(error: &PaymentError) -> Box<TransactionStatus> {
    refuse_payment("NARR", &format!("the details were not encrypted: {error}")).into()
}

/// Returns the write of each of `candidates`, or why it is refused.
pub(super) async fn prepare_writes<'a>(
    client: &Client,
    candidates: &[Candidate<'a>],
) -> Vec<Preparation<'a>> {
    let (mut writes, mut key_statuses) = (Vec::with_capacity(candidates.len()), HashMap::new());
    for chunk in candidates.chunks(CHUNK_LENGTH) {
        // The first payment to a bank waits for its key, so those of all banks start together.
        let mut first_payments = HashMap::<_, _>::from_iter(
            chunk
                .iter()
                .filter_map(|candidate| Some((candidate.credit_bank_id?, candidate))),
        );
        first_payments.retain(|bank_id, _| key_statuses.get(bank_id).is_none_or(Result::is_ok));
        let read_key = async |(bank_id, candidate): (BankId, &Candidate<'a>)| {
            (
                bank_id,
                candidate.prepare_write(client, true).await.map(drop),
            )
        };
        let mut reads = Vec::new();
        for entry in first_payments {
            reads.push(read_key(entry));
        }
        key_statuses.extend(join_all(reads).await);
        for candidate in chunk {
            let key_status = candidate
                .credit_bank_id
                .and_then(|bank_id| key_statuses.get(&bank_id));
            writes.push(candidate.prepare_with_key(client, key_status).await);
        }
        tokio::task::yield_now().await;
    }
    writes
}

/// Makes `answer` look like that of a settled transfer if it is `offered` or `queued`, and returns whether it was. The checks
/// that it is about the right payment are the same for both; [`read_offer_states`] corrects what passes them.
pub(super) fn treat_as_settled(answer: &mut CallResult) -> bool {
    let offered = answer
        .as_mut()
        .ok()
        .filter(|outcome| outcome.result.is_pending());
    offered
        .map(|outcome| outcome.result = ResultCode::Ok)
        .is_some()
}

/// Replaces each `ACSC` among `statuses` that is about an offer with the state of that offer.
pub(super) async fn read_offer_states(client: &Client, statuses: &mut [TransactionStatus]) {
    let offers = statuses
        .iter_mut()
        .filter(|status| status.status == WriteStatus::Applied);
    let mut offers = Vec::from_iter(offers.filter_map(|status| Some((status.offer?, status))));
    let mut failure = None;
    for chunk in offers.chunks_mut(CHUNK_LENGTH) {
        let keys = Vec::<PaymentKey>::from_iter(chunk.iter().map(|(key, _)| *key));
        let results = match &failure {
            Some(error) => vec![Err(PaymentError::clone(error)); keys.len()],
            None => join_all(keys.into_iter().map(|key| client.get_payment(key))).await,
        };
        // Without a quorum, each further chunk would take another timeout.
        if results
            .iter()
            .all(|result| matches!(result, Err(PaymentError::Call(_))))
        {
            failure = results[0].clone().err();
        }
        for ((_, status), result) in chunk.iter_mut().zip(results) {
            let state = match result {
                Ok(payment) => TransactionStatus::from_state(payment.state, status.sequence),
                Err(error) => TransactionStatus::from_unknown(format!(
                    "offered or queued, but its state was not read: {error}"
                )),
            };
            **status = TransactionStatus {
                repeat_of: status.repeat_of,
                lacks_details: status.lacks_details,
                ..state
            };
        }
    }
}
