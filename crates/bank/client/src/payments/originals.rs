//! Reads the payments that records of the feed end, return or recall, and verifies what their senders claim.
//!
//! The ledger does not compare a return or a notice with its original, so any bank can name any record. No failure to read
//! one is an error of the call, unless the ledger answers nothing at all.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures_util::future::{join, join_all, try_join_all};
use heronfield_protocol::{
    BankId, Command, Detail, Event, Operation, Payment, PaymentRef, PaymentState, Record,
    ResultCode, WriteEvent,
};

use super::reader::{
    FeedEntry, LONG_WINDOW_RECORD_COUNT, MIN_DENSE_RECORD_COUNT, OVER_BUDGET, PaymentRecord,
    Reader, is_outage,
};
use super::{PaymentError, convert_read_error};
use crate::{Client, QueryError};

/// An earlier payment with its details.
#[derive(Debug)]
pub struct LinkedPayment {
    /// Its write.
    pub record: PaymentRecord,
    /// Its decrypted details, or why they are missing. They are not read if its record is among those of the call.
    pub details: Option<Result<Vec<u8>, String>>,
}

/// The payment that a record ends, returns or recalls.
#[derive(Clone, Debug)]
pub enum Original<T = LinkedPayment> {
    /// The payment exists, and the record fits it. A return is the only one of a payment that had settled.
    Verified(Arc<T>),
    /// The claim could not be checked, for this reason.
    Unverified(String),
    /// The claim is false.
    Contradicted,
}

/// Returns the payment that `record` ends, returns or recalls.
pub fn get_linked_payment(record: &Record<'_>) -> Option<PaymentRef> {
    match &record.event {
        Event::PaymentEnded(ended) => Some(ended.get_payment_ref()),
        Event::Write(write) => match &write.command {
            Command::ReturnPayment(payment_return) => Some(payment_return.original),
            Command::SendNotice(notice) => Some(notice.original),
            _ => None,
        },
        _ => None,
    }
}

/// A record that names an earlier payment.
#[derive(Clone, Copy)]
struct Claim<'a> {
    record_index: u64,
    original: PaymentRef,
    /// A return or a notice. An end is the ledger's own record.
    write: Option<&'a WriteEvent<'a>>,
}

impl Claim<'_> {
    fn fits_payment(self, original: &Payment) -> bool {
        let fits_terms = |write: &WriteEvent<'_>| match &write.command {
            Command::ReturnPayment(payment_return) => {
                let (back, forth) = (&payment_return.transfer, &original.transfer);
                original.credit_bank_id == Some(write.bank_id)
                    && (back.debit_account, back.credit_account)
                        == (forth.credit_account, forth.debit_account)
                    && back.amount <= forth.amount
            }
            Command::SendNotice(notice) => original.credit_bank_id == Some(notice.credit_bank_id),
            _ => false,
        };
        original.get_ref() == self.original
            && self
                .write
                .is_none_or(|write| original.original.is_none() && fits_terms(write))
    }
}

/// Fails if the ledger answers nothing now, or a replica may still have `subject`. Otherwise it describes why `subject` is missing.
fn describe_error(
    client: &Client,
    error: PaymentError,
    subject: &str,
) -> Result<String, QueryError> {
    Ok(match error {
        PaymentError::Query(query_error) if is_outage(&error) => return Err(query_error),
        PaymentError::Query(error @ QueryError::HistoryUnavailable { .. }) => return Err(error),
        _ if is_outage(&error) => {
            let result = convert_read_error(client, error).get_result_code();
            return Err(result.map_or(
                QueryError::Timeout(client.get_limits().timeout),
                QueryError::Refused,
            ));
        }
        OVER_BUDGET => format!(
            "throttled: the sender names more earlier payments than can be read now; read this record again later for {subject}"
        ),
        PaymentError::Query(QueryError::Refused(ResultCode::TooOld)) => {
            format!("too_old: the replicas no longer have {subject}")
        }
        PaymentError::Query(error) if error.is_history_lacking() => {
            format!(
                "history_unavailable: no replica has {subject} now; read this record again later"
            )
        }
        error => format!("{subject} cannot be read: {error}"),
    })
}

impl Client {
    /// Returns the payment that each of `records` ends, returns or recalls, by the index of that record. They are from the
    /// bank's feed or statements.
    ///
    /// With `limits_senders`, the records of one other bank get only a share of this client's queries, so that they cannot
    /// delay a feed. Beyond that share they are [`Original::Unverified`].
    pub async fn read_originals(
        &self,
        records: &[(u64, &Record<'_>)],
        limits_senders: bool,
    ) -> Result<BTreeMap<u64, Original>, QueryError> {
        let claims = Vec::from_iter(records.iter().filter_map(|&(record_index, record)| {
            let write = match &record.event {
                Event::Write(write) => Some(write),
                _ => None,
            };
            Some(Claim {
                record_index,
                original: get_linked_payment(record)?,
                write,
            })
        }));
        let get_window = |claim: &Claim<'_>| claim.original.record_index / LONG_WINDOW_RECORD_COUNT;
        let mut end_counts = BTreeMap::<_, usize>::new();
        for claim in claims.iter().filter(|claim| claim.write.is_none()) {
            *end_counts.entry(get_window(claim)).or_default() += 1;
        }
        let mut groups = BTreeMap::<Option<BankId>, Vec<_>>::new();
        for claim in claims {
            let sender_id = match claim.write {
                Some(write) => Some(write.bank_id),
                // The ends of a busy bank's offers share their queries, whoever has sent them.
                None if end_counts[&get_window(&claim)] >= MIN_DENSE_RECORD_COUNT => None,
                None => Some(claim.original.key.debit_bank_id),
            };
            let sender_id = sender_id.filter(|&id| limits_senders && id != self.get_bank_id());
            groups.entry(sender_id).or_default().push(claim);
        }
        let (records, mut reads) = (BTreeMap::from_iter(records.iter().copied()), Vec::new());
        for (&sender_id, claims) in &groups {
            reads.push(
                Reader {
                    client: self,
                    sender_id,
                }
                .verify_claims(claims, &records),
            );
        }
        Ok(try_join_all(reads).await?.into_iter().flatten().collect())
    }
}

impl Reader<'_> {
    /// `records` need no query.
    async fn verify_claims(
        self,
        claims: &[Claim<'_>],
        records: &BTreeMap<u64, &Record<'_>>,
    ) -> Result<Vec<(u64, Original)>, QueryError> {
        let earlier = claims
            .iter()
            .filter(|claim| claim.original.record_index < claim.record_index);
        let (known, missing): (BTreeSet<_>, _) = earlier
            .map(|claim| claim.original.record_index)
            .partition(|index| records.contains_key(index));
        let mut entries = self.read_entries(missing).await;
        entries.extend(
            known
                .iter()
                .map(|&index| (index, Ok(FeedEntry::from_record(index, records[&index])))),
        );
        let (mut originals, mut fitting, mut unread) = (Vec::new(), Vec::new(), Vec::new());
        for &claim in claims {
            let entry = entries.get(&claim.original.record_index);
            match entry.filter(|_| claim.original.record_index < claim.record_index) {
                Some(Ok(FeedEntry::Payment(record))) if claim.fits_payment(&record.payment) => {
                    fitting.push((claim, &**record))
                }
                Some(Err(error)) => unread.push((
                    claim,
                    describe_error(self.client, error.clone(), "the original payment")?,
                )),
                _ => originals.push((claim.record_index, Original::Contradicted)),
            }
        }
        originals.extend(self.verify_keys(unread).await);
        let payments = fitting
            .iter()
            .map(|(_, record)| (record.payment.record_index, &record.payment));
        let payments = BTreeMap::from_iter(payments.filter(|(index, _)| !known.contains(index)));
        let (details, verdicts) = join(
            self.read_details(&payments),
            self.verify_histories(&fitting),
        )
        .await;
        let (mut details, mut linked) = (BTreeMap::from_iter(details), BTreeMap::new());
        for ((claim, record), verdict) in fitting.into_iter().zip(verdicts) {
            let index = record.payment.record_index;
            if let Entry::Vacant(entry) = linked.entry(index) {
                let subject = "the details of the original payment";
                let details = match details.remove(&index).and_then(Result::transpose) {
                    // Details that no replica has are `QueryError::LOST_DETAILS`.
                    Some(Err(PaymentError::Query(error))) if error.is_transient() => {
                        return Err(error);
                    }
                    Some(Err(error)) => Some(Err(describe_error(self.client, error, subject)?)),
                    result => result.and_then(Result::ok).map(Ok),
                };
                let record = record.clone();
                entry.insert(Arc::new(LinkedPayment { record, details }));
            }
            let original = match verdict {
                Ok(true) => Original::Verified(linked[&index].clone()),
                Ok(false) => Original::Contradicted,
                Err(error) => Original::Unverified(describe_error(
                    self.client,
                    error,
                    "the history of the original payment",
                )?),
            };
            originals.push((claim.record_index, original));
        }
        Ok(originals)
    }

    /// Checks the claims whose originals were not read, each with the reason, against the payment that had their key.
    async fn verify_keys(self, unread: Vec<(Claim<'_>, String)>) -> Vec<(u64, Original)> {
        let lookups = Vec::from_iter(
            unread
                .iter()
                .map(|(claim, _)| Operation::GetPayment(claim.original.key)),
        );
        let answers = self.execute_lookups(&lookups).await;
        let to_original = |((claim, reason), answer): ((Claim<'_>, String), crate::CallResult)| {
            let is_false = claim.write.is_some() && answer.is_ok_and(|outcome| {
                matches!(outcome.detail, Detail::Payment(payment) if payment.record_index < claim.record_index && !claim.fits_payment(&payment))
            });
            (
                claim.record_index,
                if is_false {
                    Original::Contradicted
                } else {
                    Original::Unverified(reason)
                },
            )
        };
        unread.into_iter().zip(answers).map(to_original).collect()
    }

    /// Returns whether each payment had settled before its claim, and had no earlier return if that is one.
    async fn verify_histories(
        self,
        claims: &[(Claim<'_>, &PaymentRecord)],
    ) -> Vec<Result<bool, PaymentError>> {
        let writes = claims.iter().filter(|(claim, _)| claim.write.is_some());
        let mut payments = Vec::from_iter(writes.map(|(_, record)| Ok(record.payment.clone())));
        self.update_states(&mut payments).await;
        let (mut payments, mut checks) = (payments.into_iter(), Vec::new());
        for &(claim, _) in claims {
            let write = claim
                .write
                .and_then(|write| Some((write, payments.next()?)));
            checks.push(async move {
                let Some((write, payment)) = write else {
                    return Ok(true);
                };
                let payment = payment?;
                if payment.state != PaymentState::Settled
                    || payment.end_record_index > Some(claim.record_index)
                {
                    return Ok(false);
                }
                let attempt = match &write.command {
                    Command::ReturnPayment(payment_return) if !self.has_links(&payment) => {
                        payment_return.attempt
                    }
                    _ => return Ok(true),
                };
                match self.search_return(&payment, false).await?.location {
                    Some(first) if first.record_index <= claim.record_index => {
                        Ok(first.record_index == claim.record_index)
                    }
                    // The ids have left the id window. Any other return of the payment has another attempt.
                    None if attempt == 0 => Ok(true),
                    _ => Err(PaymentError::Rejected(ResultCode::BeyondIdWindow)),
                }
            });
        }
        join_all(checks).await
    }
}
