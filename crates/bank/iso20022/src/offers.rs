//! Sends payments with their details, and finds the state of those that wait for the credited bank.

use std::collections::HashMap;

use futures_util::future::join_all;
use heronfield_client::payments::{NewPayment, PaymentError};
use heronfield_client::{CallResult, Client, ClientError, WriteId};
use heronfield_protocol::{
    BankId, BankName, Operation, PaymentKey, ResultCode, TermsDigest, Transfer,
};
use heronfield_submission::execution::WriteStatus;

use super::decision::refuse_payment;
use super::expiry::read_expiry_causes;
use super::{Payment, TransactionStatus};

/// The calls in flight.
const CHUNK_LENGTH: usize = 4096;

/// A payment that may settle now.
pub(super) struct Candidate<'a> {
    pub(super) write_id: WriteId,
    pub(super) terms_digest: Option<TermsDigest>,
    pub(super) transfer: Transfer<'a>,
    pub(super) payment: &'a Payment,
    /// The credited member, or the credited account if no agent is a member.
    pub(super) credited_bank: BankName,
}

/// The credited bank, and whether it has a usable encryption key.
type Receiver = (BankId, bool);

/// The write of a payment and whether it has the details, or why the payment is refused.
type Preparation = Result<(Operation<'static>, bool), Box<TransactionStatus>>;

impl Candidate<'_> {
    /// Every payment is an offer, so that the receiving mode applies, and the replicas see only its `EndToEndId`.
    async fn prepare_write(
        &self,
        client: &Client,
        (credit_bank_id, has_details): Receiver,
    ) -> Result<Operation<'static>, PaymentError> {
        let details = has_details.then(|| self.payment.details.to_bytes());
        let transfer = Transfer {
            reference: self.payment.get_plain_reference(),
            ..self.transfer
        };
        let payment = NewPayment {
            details: details.as_deref(),
            terms_digest: self.terms_digest.clone(),
            deadline: self.payment.get_deadline(),
            ..NewPayment::new(self.write_id, transfer, credit_bank_id)
        };
        client.prepare_payment(payment).await
    }

    /// The ledger names the owner of an account only to that owner.
    async fn find_receiver(&self, client: &Client) -> Result<Receiver, PaymentError> {
        let bank_id = match self.credited_bank {
            BankName::Id(bank_id) => bank_id,
            name => client.get_receiver(name).await?.bank_id,
        };
        match self.prepare_write(client, (bank_id, true)).await {
            Err(PaymentError::NoEncryptionKey(_)) => Ok((bank_id, false)),
            result => result.map(|_| (bank_id, true)),
        }
    }

    async fn prepare_for_receiver(
        &self,
        client: &Client,
        receiver @ (bank_id, has_details): Receiver,
    ) -> Result<(Operation<'static>, bool), PaymentError> {
        if !has_details && self.payment.has_remittance_information {
            return Err(PaymentError::NoEncryptionKey(bank_id));
        }
        Ok((self.prepare_write(client, receiver).await?, has_details))
    }
}

fn describe_refusal(error: &PaymentError) -> Box<TransactionStatus> {
    let reason = match error {
        PaymentError::NoEncryptionKey(bank_id) => format!(
            "RmtInf is sent only encrypted, and bank {bank_id} has published no valid encryption key"
        ),
        PaymentError::UnknownBank(BankName::Account(account_id)) => format!(
            "no agent names the member that owns ledger account {account_id}; state its MmbId"
        ),
        error => format!("the details were not encrypted: {error}"),
    };
    refuse_payment("NARR", &reason).into()
}

/// Appends the preparation of each of `candidates` to `preparations`, up to the first for which the ledger gave no answer.
pub(super) async fn prepare_writes(
    client: &Client,
    candidates: &[Candidate<'_>],
    preparations: &mut Vec<Preparation>,
) -> Result<(), ClientError> {
    let mut receivers = HashMap::<BankName, Result<Receiver, PaymentError>>::new();
    for chunk in candidates.chunks(CHUNK_LENGTH) {
        // The first payment to a bank waits for its key, so those of all banks start together.
        let mut first_payments = HashMap::<_, _>::from_iter(
            chunk
                .iter()
                .map(|candidate| (candidate.credited_bank, candidate)),
        );
        first_payments.retain(|name, _| matches!(receivers.get(name), None | Some(Ok((_, true)))));
        let mut reads = Vec::new();
        for (name, candidate) in first_payments {
            reads.push(async move { (name, candidate.find_receiver(client).await) });
        }
        receivers.extend(join_all(reads).await);
        for candidate in chunk {
            let result = match receivers[&candidate.credited_bank].clone() {
                Ok(receiver) => candidate.prepare_for_receiver(client, receiver).await,
                Err(error) => Err(error),
            };
            if let Err(PaymentError::Call(error)) = result {
                return Err(error);
            }
            preparations.push(result.map_err(|error| describe_refusal(&error)));
        }
        tokio::task::yield_now().await;
    }
    Ok(())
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
    let (keys, mut offers): (Vec<PaymentKey>, Vec<_>) = offers
        .filter_map(|status| Some((status.offer?, status)))
        .unzip();
    for (status, result) in offers
        .iter_mut()
        .zip(client.get_payment_states(&keys).await)
    {
        let state = match result {
            Ok(state) => TransactionStatus::from_state(state, status.sequence),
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
    read_expiry_causes(client, keys.into_iter().zip(offers).collect()).await;
}
