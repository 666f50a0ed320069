//! Tells why an offer or a queued transfer has expired, from the record of its write and that of its end.

use std::collections::BTreeSet;

use heronfield_client::Client;
use heronfield_client::payments::FeedEntry;
use heronfield_protocol::payment::DEFAULT_OFFER_TIMEOUT_US;
use heronfield_protocol::{PaymentEndEvent, PaymentKey, PaymentState};

use super::{RecordedPayment, TransactionStatus};

/// Gives `status` the cause of `ended`, which is the expiry of `recorded`.
pub(super) fn set_expiry_cause(
    status: &mut TransactionStatus,
    recorded: &RecordedPayment,
    ended: &PaymentEndEvent,
) {
    let payment = &recorded.payment;
    let (reason_code, description) = match payment.state {
        PaymentState::Pending { expires_at } | PaymentState::Queued { expires_at, .. }
            if ended.offer.expires_at < expires_at =>
        {
            (
                "DS02",
                "ended early: a key of the paying bank was revoked, or the operators have ended its payments",
            )
        }
        PaymentState::Queued { .. } => ("TM01", "the transfer was still queued at its expiry time"),
        // The record has no deadline, but nothing else shortens the timeout of an ISO 20022 payment.
        PaymentState::Pending { expires_at }
            if recorded.origin.is_some()
                && expires_at.0.saturating_sub(payment.timestamp.0) < DEFAULT_OFFER_TIMEOUT_US =>
        {
            (
                "TM01",
                "the sender's deadline has passed before the credited bank's answer",
            )
        }
        _ => ("AB05", "the credited bank has not answered in time"),
    };
    (status.reason_code, status.description) = (Some(reason_code), description.into());
}

/// Gives each status of an expired payment its cause. The rejection is final even if that cannot be read.
pub(super) async fn read_expiry_causes(
    client: &Client,
    mut entries: Vec<(PaymentKey, &mut TransactionStatus)>,
) {
    entries.retain(|(_, status)| status.is_expired);
    let (keys, statuses): (Vec<_>, Vec<_>) = entries.into_iter().unzip();
    let index_pairs = Vec::from_iter(client.get_payments(&keys).await.into_iter().map(|result| {
        let payment = result.ok()?;
        Some([payment.record_index, payment.end_record_index?])
    }));
    let indexes = BTreeSet::from_iter(index_pairs.iter().flatten().flatten().copied());
    let entries = client.read_feed_entries(indexes).await;
    for (status, indexes) in statuses.into_iter().zip(index_pairs) {
        if let Some(
            [
                Ok(FeedEntry::Payment(record)),
                Ok(FeedEntry::End { ended, .. }),
            ],
        ) = indexes.map(|indexes| indexes.map(|index| &entries[&index]))
        {
            set_expiry_cause(
                status,
                &RecordedPayment::new((**record).clone(), None),
                ended,
            );
        }
    }
}
