//! A customer's payment between two banks: its encrypted details, the receiver's answer, its return and
//! its recall. Every call is safe to repeat. `docs/payments.md` describes the life of a payment.
//!
//! ```no_run
//! use heronfield_client::payments::NewPayment;
//! use heronfield_client::{Client, WriteId};
//! use heronfield_protocol::{BankId, PaymentKey, Transfer};
//!
//! # async fn run_example(payer: Client, payee: Client, transfer: Transfer<'_>) -> Result<(), Box<dyn std::error::Error>> {
//! let write_id = WriteId::generate_unique();
//! let payment = NewPayment::new(write_id, transfer, BankId(2)).with_details(b"for the payee's bank");
//! payer.send_payment(payment).await?;
//!
//! let key = PaymentKey { debit_bank_id: payer.get_bank_id(), id: write_id.id };
//! let details = payee.get_payment_details(&payee.get_payment(key).await?).await?;
//! let state = payee.accept_payment(key).await?;
//! # Ok(())
//! # }
//! ```

mod dependent_writes;
mod details;
mod encryption;
mod ends;
mod error;
mod keyring;
mod keys;
mod lookup;
mod notices;
mod originals;
mod reader;
mod return_search;
mod returns;
mod sender_budget;
mod settings;
mod targets;

use std::time::Duration;

pub(crate) use encryption::Encryption;
pub use encryption::MAX_PLAINTEXT_BYTES;
pub use error::PaymentError;
use futures_util::future::join;
use heronfield_protocol::payment::DEFAULT_OFFER_TIMEOUT_US;
use heronfield_protocol::{
    BankId, Command, Digest, Offer, Operation, Outcome, Payment, PaymentKey, PaymentState,
    ReasonCode, RefusalReason, ResultCode, TermsDigest, Timestamp, Transfer,
};
pub use keyring::Keyring;
pub use lookup::get_end_result;
pub use notices::{NewNotice, NoticeOutcome};
pub use originals::{LinkedPayment, Original, get_linked_payment};
pub(crate) use reader::PaymentReads;
pub use reader::{FeedEntry, PaymentRecord};
pub use returns::{ReturnOptions, ReturnOutcome};

use self::encryption::Binding;
use crate::{Client, ClientError, OutcomeUnknown, QueryError, WriteId};

/// A payment to send.
#[derive(Clone, Debug)]
pub struct NewPayment<'a> {
    /// Its identity, which every retry must repeat.
    pub write_id: WriteId,
    /// The accounts and the amount. The replicas' operators can read the reference.
    pub transfer: Transfer<'a>,
    /// The bank of the credit account.
    pub credit_bank_id: BankId,
    /// Up to [`MAX_PLAINTEXT_BYTES`] that only the two banks can read.
    pub details: Option<&'a [u8]>,
    /// What a retry must repeat beyond `transfer`. By default it is a hash of `details`.
    pub terms_digest: Option<TermsDigest>,
    /// The time for the answer of a bank that gives one: 1 to 60 s.
    pub timeout: Duration,
    /// The block time at which that ends at the latest.
    pub deadline: Option<Timestamp>,
}

impl<'a> NewPayment<'a> {
    /// Returns a payment without details, whose timeout is 20 s.
    pub fn new(write_id: WriteId, transfer: Transfer<'a>, credit_bank_id: BankId) -> Self {
        Self {
            write_id,
            transfer,
            credit_bank_id,
            details: None,
            terms_digest: None,
            timeout: Duration::from_micros(DEFAULT_OFFER_TIMEOUT_US),
            deadline: None,
        }
    }

    /// Sets [`Self::details`].
    pub fn with_details(self, details: &'a [u8]) -> Self {
        Self {
            details: Some(details),
            ..self
        }
    }
}

impl Client {
    /// Encrypts the details of `payment`, and returns the write that sends it.
    pub async fn prepare_payment(
        &self,
        payment: NewPayment<'_>,
    ) -> Result<Operation<'static>, PaymentError> {
        let NewPayment {
            write_id,
            credit_bank_id,
            ..
        } = payment;
        let binding = Binding::new(self.get_bank_id(), write_id.id, Some(&payment.transfer));
        let details = self
            .seal_details(credit_bank_id, binding, payment.details)
            .await?;
        let terms_digest = payment.terms_digest.or_else(|| {
            let bytes = [&write_id.id.0, payment.details?].concat();
            let digest = Digest::hash_bytes("heronfield/details-terms", &bytes);
            Some(TermsDigest::from_bytes(digest.0.as_chunks().0[0]))
        });
        let offer = Offer {
            transfer: payment.transfer.into_owned(),
            credit_bank_id,
            timeout_us: payment.timeout.as_micros().try_into().unwrap_or(u64::MAX),
            deadline: payment.deadline,
        };
        let write = write_id.build_write(Command::OfferPayment(Box::new(offer)));
        Ok(write.with_terms_digest(terms_digest).with_details(details))
    }

    /// Sends `payment`, and returns its [present result](Self::read_current_result): `ok` if it has settled,
    /// `offered` while the credited bank may answer, or else why it has moved no money.
    pub async fn send_payment(&self, payment: NewPayment<'_>) -> Result<Outcome, PaymentError> {
        let client = self.with_shared_timeout();
        let id = payment.write_id.id;
        let write = client.prepare_payment(payment).await?;
        // This read is queued ahead of the write and draws on no budget. A write with a later sequence has executed
        // during this call, so only a repeat needs another round trip.
        let position = client.execute_submission(&[Operation::CheckTime(Timestamp(0))], None);
        let (positions, answer) = join(position, client.execute_operation(write)).await;
        let mut outcome = answer?;
        if !matches!(&positions[0], Ok(position) if position.sequence < outcome.sequence) {
            let result = client.read_current_result(id, outcome.result).await;
            outcome.result = result.map_err(|error| client.mark_as_sent(error))?;
        }
        Ok(outcome)
    }

    /// Accepts an offer to this bank, and returns its final state. That is not `Settled` if the offer
    /// had ended otherwise, or if an account was blocked or a bank suspended meanwhile.
    ///
    /// It fails with [`PaymentError::AmbiguousOffer`] if a view reset may have dropped another offer with `key`.
    /// [`Self::accept_offer`] and [`Self::answer_found_payment`] work then too.
    pub async fn accept_payment(&self, key: PaymentKey) -> Result<PaymentState, PaymentError> {
        self.answer_payment(key, None, None).await
    }

    /// Like [`Self::accept_payment`], for the offer that the caller has seen as pending until `expires_at`. An offer that
    /// was resent after a view reset is [`PaymentError::AmbiguousOffer`], unless it has the same deadline.
    pub async fn accept_offer(
        &self,
        key: PaymentKey,
        expires_at: Timestamp,
    ) -> Result<PaymentState, PaymentError> {
        let client = self.with_shared_timeout();
        let offer = client.get_payment(key).await?;
        client.require_credited_bank(&offer)?;
        match offer.state {
            PaymentState::Pending { expires_at: time } if time != expires_at => {
                Err(PaymentError::AmbiguousOffer)
            }
            state if state.is_final() => Ok(state),
            _ => client.answer_found_payment(&offer, None).await,
        }
    }

    /// Refuses an offer to this bank, and returns its final state. That is `Settled` if it had been
    /// accepted or needed no answer; only a return then takes the money back.
    pub async fn reject_payment(
        &self,
        key: PaymentKey,
        reason: ReasonCode,
    ) -> Result<PaymentState, PaymentError> {
        self.answer_payment(key, None, Some(reason)).await
    }

    /// Accepts `offer`, or refuses it with `refusal`. Unlike an answer by key, it fails if a view reset has dropped `offer`
    /// since its look-up, even if its id is used again.
    pub async fn answer_found_payment(
        &self,
        offer: &Payment,
        refusal: Option<ReasonCode>,
    ) -> Result<PaymentState, PaymentError> {
        self.answer_payment(offer.key, Some(offer), refusal).await
    }

    async fn answer_payment(
        &self,
        key: PaymentKey,
        offer: Option<&Payment>,
        refusal: Option<ReasonCode>,
    ) -> Result<PaymentState, PaymentError> {
        let client = self.with_shared_timeout();
        loop {
            let answer =
                WriteId::generate_unique().build_write(Command::AnswerPayment { key, refusal });
            let outcome = match (offer, refusal) {
                (Some(offer), _) => Some(client.execute_dependent_write(offer, answer).await?),
                (None, None) => client.execute_acceptance_by_key(key, answer).await,
                (None, Some(_)) => Some(client.execute_operation(answer).await),
            };
            let is_ambiguous = outcome.is_none();
            let result = outcome.transpose()?.map(|outcome| outcome.result);
            return Ok(match result.unwrap_or(ResultCode::UnknownPayment) {
                ResultCode::Ok => refusal.map_or(PaymentState::Settled, PaymentState::Refused),
                ResultCode::AlreadySettled => PaymentState::Settled,
                ResultCode::PaymentExpired => PaymentState::Expired,
                ResultCode::PaymentCancelled => PaymentState::Cancelled,
                ResultCode::AlreadyRefused | ResultCode::UnknownPayment => {
                    let payment = client
                        .get_payment(key)
                        .await
                        .map_err(|error| client.mark_as_sent(error))?;
                    client.require_credited_bank(&payment)?;
                    match payment.state {
                        PaymentState::Pending { .. } if is_ambiguous => {
                            return Err(PaymentError::AmbiguousOffer);
                        }
                        // The offer was executed after the answer.
                        PaymentState::Pending { .. } => continue,
                        PaymentState::Queued { .. } => {
                            return Err(PaymentError::Rejected(ResultCode::UnknownPayment));
                        }
                        state => state,
                    }
                }
                result => PaymentState::Rejected(result),
            });
        }
    }

    /// Fails unless `payment` credits this bank.
    fn require_credited_bank(&self, payment: &Payment) -> Result<(), PaymentError> {
        match payment.credit_bank_id == Some(self.get_bank_id()) {
            true => Ok(()),
            false => Err(PaymentError::WrongParty("credited")),
        }
    }
}

/// Returns the digest that tells one return or notice of a payment from another.
fn hash_message_id(message_id: &[u8]) -> TermsDigest {
    let digest = Digest::hash_bytes("heronfield/message-terms", message_id);
    TermsDigest::from_bytes(digest.0.as_chunks().0[0])
}

/// Returns `message_digest` with a random nonce as its fingerprints. Concurrent calls derive one id and may read one time,
/// so only the nonce lets the ledger tell the repeat by another call from a retransmission.
fn add_call_nonce(message_digest: Option<TermsDigest>) -> TermsDigest {
    message_digest
        .unwrap_or_else(|| TermsDigest::from_bytes(TermsDigest::NO_MESSAGE_ID))
        .with_call_nonce(rand::random())
}

impl Client {
    /// Returns `error` for a read that follows a write of the same call. It must not look like a refusal of that write.
    pub fn mark_as_sent(&self, error: PaymentError) -> PaymentError {
        let is_unauthorized = match &error {
            PaymentError::Call(error) => error.get_result_code() == Some(ResultCode::Unauthorized),
            error => *error == QueryError::Refused(ResultCode::Unauthorized).into(),
        };
        match error {
            _ if is_unauthorized => self.build_timeout(Some(RefusalReason::Unauthorized)).into(),
            PaymentError::Call(error) => error.mark_as_sent().into(),
            error => error,
        }
    }

    fn build_timeout(&self, last_refusal: Option<RefusalReason>) -> ClientError {
        ClientError::OutcomeUnknown(OutcomeUnknown::Timeout {
            timeout: self.get_limits().timeout,
            connected_count: self.get_connected_count(),
            last_refusal,
        })
    }
}

/// Converts the failure to read the state of a payment to the answer to a write that concerns it.
pub fn convert_read_error(client: &Client, error: PaymentError) -> ClientError {
    match error {
        PaymentError::Call(error) => error.mark_as_sent(),
        PaymentError::Query(QueryError::Refused(result)) => {
            OutcomeUnknown::Indeterminate(result).into()
        }
        PaymentError::Query(_) => client.build_timeout(None),
        // The id has left the id window since the ledger answered it.
        _ => OutcomeUnknown::Indeterminate(ResultCode::TooOld).into(),
    }
}
