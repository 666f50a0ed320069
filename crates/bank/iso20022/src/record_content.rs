//! Reads what a record of the feed lacks: its decrypted details, and the payment that it ends, returns or recalls.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use heronfield_client::payments::PaymentError;
use heronfield_client::{Client, QueryError};
use heronfield_protocol::activity::{MAX_PAGE_ENTRIES, PageEntries};
use heronfield_protocol::{
    BankId, Command, Event, Payment, PaymentRef, Record, ResultCode, Timestamp,
};

use super::PaymentDetails;
use super::origin::Origin;

/// Originals that are further apart are read by separate queries.
const MAX_QUERY_SPAN: u64 = 1 << 16;

/// The details of one call of [`read_contents`]. Another bank can make their elements take 40 times as much memory.
const MAX_BATCH_BYTES: u32 = 512 << 10;
/// What the details of an earlier payment count for if their size is not known yet.
const ASSUMED_DETAILS_BYTES: u32 = 1 << 10;

/// The details of a write, or why they cannot be read.
pub type DetailsResult = Result<PaymentDetails, String>;

/// A payment as its write has left it.
#[derive(Debug)]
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
    pub(super) fn get_details(&self) -> Option<&PaymentDetails> {
        self.details.as_ref()?.as_ref().ok()
    }
}

/// The payment that a return, a recall or its refusal names. The ledger does not check that claim.
#[derive(Clone, Debug)]
pub enum Original {
    /// The payment exists, and the record fits it.
    Verified(Arc<RecordedPayment>),
    /// The replicas no longer have its record.
    Expired,
    /// The claim is false.
    Contradicted,
}

/// What belongs to one record.
#[derive(Clone, Debug, Default)]
pub struct RecordContent {
    /// The payment or return that the record writes, or the offer that it ends.
    pub payment: Option<Arc<RecordedPayment>>,
    /// Set for a return, a recall and its refusal.
    pub original: Option<Original>,
    /// The details of a recall or its refusal.
    pub(super) notice_details: Option<DetailsResult>,
    /// Whether the record ends an offer whose record the replicas no longer have.
    pub(super) has_expired_offer: bool,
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
        match (&self.original, self.get_details_result()) {
            (Some(Original::Contradicted), _) => {
                Some("the sender names an original payment that does not fit")
            }
            (_, Some(Err(reason))) => Some(reason),
            (Some(Original::Expired), _) => {
                Some("too_old: the replicas no longer have the original payment")
            }
            _ => self
                .has_expired_offer
                .then_some("too_old: the replicas no longer have the offer"),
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

/// Returns the payment that `record` ends, returns or recalls.
pub(super) fn get_linked_payment(record: &Record<'_>) -> Option<PaymentRef> {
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

/// Returns the content of each of `records`, which are from the bank's feed or statements. Plain transfers need no query.
/// The records of other banks, which a supervisor reads, have no content.
///
/// Details that will stay unreadable are an error of their record alone. After any other error, repeat the call.
pub async fn read_contents(
    client: &Client,
    records: &[(u64, Record<'_>)],
) -> Result<Vec<RecordContent>, QueryError> {
    let is_own = |record: &Record<'_>| record.is_visible_to(client.get_bank_id());
    let own_records = records.iter().filter(|(_, record)| is_own(record));
    let mut all_records =
        BTreeMap::from_iter(own_records.clone().map(|(index, record)| (*index, record)));
    let links = own_records.filter_map(|(index, record)| {
        Some(get_linked_payment(record)?.record_index).filter(|link| link < index)
    });
    let mut missing_indexes =
        BTreeSet::from_iter(links.filter(|index| !all_records.contains_key(index)));
    let (pages, expired_indexes) = read_records(client, missing_indexes.clone()).await?;
    let linked_records = pages.iter().flat_map(PageEntries::iterate_records);
    let linked_records =
        Vec::from_iter(linked_records.filter(|(index, _)| missing_indexes.remove(index)));
    all_records.extend(
        linked_records
            .iter()
            .map(|(index, record)| (*index, record)),
    );

    let writes = Vec::from_iter(
        all_records
            .into_iter()
            .filter(|(_, record)| matches!(record.event, Event::Write(_))),
    );
    let (mut payments, mut notice_details) = (BTreeMap::new(), BTreeMap::new());
    for (&(index, record), result) in writes.iter().zip(client.read_details(&writes).await) {
        let details = decode_details(result)?;
        let write = record
            .clone()
            .into_recorded_write(index)
            .expect("the record is a write");
        let Some(payment) = write.to_payment() else {
            notice_details.extend(details.map(|details| (index, details)));
            continue;
        };
        let (created_at, origin) = (
            write.get_created_at(),
            Origin::from_digest(write.write.terms_digest.as_ref()),
        );
        payments.insert(
            index,
            Arc::new(RecordedPayment {
                payment,
                details,
                sequence: record.sequence,
                created_at,
                origin,
            }),
        );
    }
    let build_content = |(index, record): &(u64, Record<'_>)| {
        let mut content = RecordContent {
            payment: payments.get(index).cloned(),
            notice_details: notice_details.remove(index),
            ..RecordContent::default()
        };
        let Some(link) = get_linked_payment(record).filter(|_| is_own(record)) else {
            return content;
        };
        let linked = payments
            .get(&link.record_index)
            .filter(|linked| linked.payment.get_ref() == link);
        match (&record.event, linked) {
            (Event::PaymentEnded(_), _) => {
                (content.payment, content.has_expired_offer) = (linked.cloned(), linked.is_none())
            }
            (Event::Write(write), Some(linked))
                if link.record_index < *index
                    && fits_original(write.bank_id, &write.command, &linked.payment) =>
            {
                content.original = Some(Original::Verified(linked.clone()));
            }
            _ if expired_indexes.contains(&link.record_index) => {
                content.original = Some(Original::Expired)
            }
            _ => content.original = Some(Original::Contradicted),
        }
        content
    };
    Ok(records.iter().map(build_content).collect())
}

fn fits_original(sender_id: BankId, command: &Command<'_>, original: &Payment) -> bool {
    match command {
        Command::ReturnPayment(payment_return) => {
            let (back, forth) = (&payment_return.transfer, &original.transfer);
            original.credit_bank_id == Some(sender_id)
                && (back.debit_account, back.credit_account)
                    == (forth.credit_account, forth.debit_account)
                && back.amount <= forth.amount
        }
        Command::SendNotice(notice) => original.credit_bank_id == Some(notice.credit_bank_id),
        _ => false,
    }
}

/// Separates the errors of one payment's details from those after which the read must be repeated.
pub fn decode_details(
    result: Result<Option<Vec<u8>>, PaymentError>,
) -> Result<Option<DetailsResult>, QueryError> {
    Ok(match result {
        Ok(bytes) => bytes
            .map(|bytes| PaymentDetails::decode_bytes(&bytes).map_err(|error| error.to_string())),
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

/// Returns pages with the records of the bank's feed at `indexes`, and the indexes that have expired.
pub(super) async fn read_records(
    client: &Client,
    mut indexes: BTreeSet<u64>,
) -> Result<(Vec<PageEntries>, BTreeSet<u64>), QueryError> {
    let (mut pages, mut expired_indexes) = (Vec::new(), BTreeSet::new());
    while let Some(&start_index) = indexes.first() {
        let last_index = *indexes
            .range(..=start_index + MAX_QUERY_SPAN)
            .next_back()
            .unwrap_or(&start_index);
        match client
            .read_page(None, start_index..last_index + 1, MAX_PAGE_ENTRIES)
            .await
        {
            Ok(page) => {
                indexes = indexes.split_off(&page.end_index.max(start_index + 1));
                pages.push(page.entries);
            }
            Err(QueryError::Refused(ResultCode::TooOld)) => {
                expired_indexes.extend(indexes.pop_first())
            }
            Err(error) => return Err(error),
        }
    }
    Ok((pages, expired_indexes))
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
