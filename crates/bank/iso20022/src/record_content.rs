//! Reads what a record of the feed lacks: its decrypted details, and the payment that it ends, returns or recalls.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::future::join;
pub(super) use heronfield_client::payments::get_linked_payment;
use heronfield_client::payments::{self, PaymentError, PaymentRecord};
use heronfield_client::{Client, QueryError};
use heronfield_protocol::{Event, Payment, Record, ResultCode, Timestamp};

use super::PaymentDetails;
use super::origin::Origin;

/// The details of one call of [`read_contents`]. Another bank can make their elements take 40 times as much memory.
const MAX_BATCH_BYTES: u32 = 512 << 10;
/// What the details of an earlier payment count for if their size is not known yet.
const ASSUMED_DETAILS_BYTES: u32 = 1 << 10;

/// The details of a write, or why they cannot be read.
pub type DetailsResult = Result<PaymentDetails, String>;

/// A payment as its write has left it.
#[derive(Clone, Debug)]
pub struct RecordedPayment {
    /// The terms. Those of an offer are `Pending`, whatever has happened since.
    pub payment: Payment,
    /// Its details, if it has any.
    pub details: Option<DetailsResult>,
    pub(super) sequence: u64,
    pub(super) created_at: Timestamp,
    pub(super) origin: Option<Origin>,
}

impl RecordedPayment {
    pub(super) fn new(record: PaymentRecord, details: Option<DetailsResult>) -> Arc<Self> {
        Arc::new(Self {
            origin: Origin::from_digest(record.terms_digest.as_ref()),
            payment: record.payment,
            details,
            sequence: record.sequence,
            created_at: record.created_at,
        })
    }

    pub(super) fn get_details(&self) -> Option<&PaymentDetails> {
        self.details.as_ref()?.as_ref().ok()
    }
}

/// The payment that a return, a recall or its refusal names.
pub type Original = payments::Original<RecordedPayment>;

/// What belongs to one record.
#[derive(Clone, Debug, Default)]
pub struct RecordContent {
    /// The payment or return that the record writes, or the offer that it ends.
    pub payment: Option<Arc<RecordedPayment>>,
    /// Set for a return, a recall and its refusal.
    pub original: Option<Original>,
    /// The details of a recall or its refusal.
    pub(super) notice_details: Option<DetailsResult>,
    /// Why `payment` is missing, if the record ends an offer.
    pub(super) offer_error: Option<String>,
}

impl RecordContent {
    /// Returns the details of the record's payment, return or notice.
    pub fn get_details(&self) -> Option<&PaymentDetails> {
        self.get_details_result()?.as_ref().ok()
    }

    fn get_details_result(&self) -> Option<&DetailsResult> {
        let payment_details = self
            .payment
            .as_ref()
            .and_then(|payment| payment.details.as_ref());
        payment_details.or(self.notice_details.as_ref())
    }

    /// Returns the payment that a return, a recall or its refusal is known to concern.
    pub fn get_original(&self) -> Option<&RecordedPayment> {
        match &self.original {
            Some(Original::Verified(original)) => Some(original),
            _ => None,
        }
    }

    /// Describes what is missing or false.
    pub fn describe_error(&self) -> Option<&str> {
        let details_error = self
            .get_details_result()
            .and_then(|result| result.as_ref().err());
        let error = self.describe_original_error();
        error.or(details_error
            .or(self.offer_error.as_ref())
            .map(String::as_str))
    }

    /// Describes why the original is false, unverified or without its details.
    pub fn describe_original_error(&self) -> Option<&str> {
        match self.original.as_ref()? {
            Original::Contradicted => {
                Some("the sender names an original payment that does not fit")
            }
            Original::Unverified(reason) => Some(reason),
            Original::Verified(original) => Some(original.details.as_ref()?.as_ref().err()?),
        }
    }

    /// Returns the reference of the record's payment, followed by each line of its remittance information.
    pub fn join_reference(&self) -> Option<String> {
        let reference = self.payment.as_ref()?.payment.transfer.reference.as_str();
        let lines = self
            .get_details()
            .into_iter()
            .flat_map(PaymentDetails::list_remittance_lines);
        let parts = Vec::from_iter(
            [reference]
                .into_iter()
                .chain(lines)
                .filter(|part| !part.is_empty()),
        );
        Some(parts.join(" "))
    }
}

/// Splits `records` into the arguments of [`read_contents`], whose memory is then bounded.
pub fn split_batches<'a, 'b>(
    mut records: &'a [(u64, Record<'b>)],
) -> impl Iterator<Item = &'a [(u64, Record<'b>)]> {
    std::iter::from_fn(move || {
        let mut byte_count = 0;
        let is_within_limit = |(index, record): &&(u64, Record<'_>)| {
            let assumed_bytes = get_linked_payment(record).map_or(0, |_| ASSUMED_DETAILS_BYTES);
            byte_count += record
                .locate_details(*index)
                .map_or(assumed_bytes, |(_, details)| details.length);
            byte_count <= MAX_BATCH_BYTES
        };
        let length = records.iter().take_while(is_within_limit).count();
        records.split_off(..length.max(1))
    })
}

/// Returns the content of each of `records`, which are from the bank's feed. Plain transfers need no query.
/// The records of other banks, which a supervisor reads, have no content.
///
/// Details that will stay unreadable are an error of their record alone. So is an earlier payment that cannot be read, or
/// not within its sender's [share](Client::read_originals) of the queries. After any other error, repeat the call.
pub async fn read_contents(
    client: &Client,
    records: &[(u64, Record<'_>)],
) -> Result<Vec<RecordContent>, QueryError> {
    read_batch(client, records, true).await
}

/// Like [`read_contents`], for a statement, which waits for every earlier payment that can be read.
pub async fn read_statement_contents(
    client: &Client,
    records: &[(u64, Record<'_>)],
) -> Result<Vec<RecordContent>, QueryError> {
    read_batch(client, records, false).await
}

async fn read_batch(
    client: &Client,
    records: &[(u64, Record<'_>)],
    limits_senders: bool,
) -> Result<Vec<RecordContent>, QueryError> {
    let own_records = records
        .iter()
        .filter(|(_, record)| record.is_visible_to(client.get_bank_id()));
    let own_records = Vec::from_iter(own_records.map(|(index, record)| (*index, record)));
    let mut writes = own_records.clone();
    writes.retain(|(_, record)| matches!(record.event, Event::Write(_)));
    let (details, originals) = join(
        client.read_details(&writes),
        client.read_originals(&own_records, limits_senders),
    )
    .await;
    let (mut originals, mut payments, mut notice_details) =
        (originals?, BTreeMap::new(), BTreeMap::new());
    for (&(index, record), result) in writes.iter().zip(details) {
        let details = decode_details(result)?;
        match PaymentRecord::from_record(index, record) {
            Some(record) => drop(payments.insert(index, RecordedPayment::new(record, details))),
            None => notice_details.extend(details.map(|details| (index, details))),
        }
    }
    let build_content = |(index, record): &(u64, Record<'_>)| {
        let mut content = RecordContent {
            payment: payments.get(index).cloned(),
            notice_details: notice_details.remove(index),
            ..RecordContent::default()
        };
        let original = originals.remove(index).map(|original| match original {
            payments::Original::Verified(linked) => {
                let recorded = payments
                    .entry(linked.record.payment.record_index)
                    .or_insert_with(|| {
                        let details = linked.details.clone().map(|bytes| decode_bytes(&bytes?));
                        RecordedPayment::new(linked.record.clone(), details)
                    });
                Original::Verified(recorded.clone())
            }
            payments::Original::Unverified(reason) => Original::Unverified(reason),
            payments::Original::Contradicted => Original::Contradicted,
        });
        match (&record.event, original) {
            (Event::PaymentEnded(_), Some(Original::Verified(offer))) => {
                content.payment = Some(offer)
            }
            (Event::PaymentEnded(_), Some(Original::Unverified(reason))) => {
                content.offer_error = Some(reason)
            }
            (_, original) => content.original = original,
        }
        content
    };
    Ok(records.iter().map(build_content).collect())
}

fn decode_bytes(bytes: &[u8]) -> DetailsResult {
    PaymentDetails::decode_bytes(bytes).map_err(|error| error.to_string())
}

/// Separates the errors of one payment's details from those after which the read must be repeated.
pub fn decode_details(
    result: Result<Option<Vec<u8>>, PaymentError>,
) -> Result<Option<DetailsResult>, QueryError> {
    Ok(match result {
        Ok(bytes) => bytes.map(|bytes| decode_bytes(&bytes)),
        Err(PaymentError::Query(QueryError::Refused(ResultCode::TooOld))) => {
            Some(Err("too_old: the retention of the details has ended".into()))
        }
        Err(PaymentError::Query(QueryError::LOST_DETAILS)) => Some(Err(
            "lost: every replica has answered, and none has the details".into(),
        )),
        Err(PaymentError::Query(error)) => return Err(error),
        Err(error) => Some(Err(error.to_string())),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pass_no_details_that_a_later_read_may_find() {
        let unavailable = QueryError::Refused(ResultCode::HistoryUnavailable);
        assert_eq!(
            decode_details(Err(unavailable.into())).err(),
            Some(unavailable)
        );
        let lost = decode_details(Err(QueryError::LOST_DETAILS.into()));
        assert!(matches!(lost, Ok(Some(Err(_)))));
    }
}
