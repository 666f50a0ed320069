//! Reads what a look-up does not return of a candidate: its record id, its details and its end.

use std::collections::{BTreeMap, BTreeSet};

use heronfield_client::Client;
use heronfield_client::payments::{FeedEntry, PaymentError};
use heronfield_protocol::{PaymentEnd, WriteKind};

use super::candidate::End;
use super::content::Content;
use super::{Candidate, Naming};
use crate::fingerprints::ElementKind;
use crate::{RecordedPayment, decode_details};

/// Bounds the memory of the details.
const CHUNK_LENGTH: usize = 2048;

/// Completes each candidate that its message does not confirm yet.
pub(crate) async fn read_missing_evidence(
    client: &Client,
    mut entries: Vec<(Naming<'_>, &mut Candidate)>,
) -> Result<(), PaymentError> {
    read_record_ids(client, &mut entries).await?;
    entries.retain(|(naming, candidate)| naming.needs_evidence(candidate));
    for chunk in entries.chunks_mut(CHUNK_LENGTH) {
        read_contents(client, chunk).await?;
    }
    entries.retain(|(naming, candidate)| {
        let mut kinds = naming.terms.elements.iter().map(|element| &element.kind);
        matches!(
            candidate.write.kind,
            WriteKind::OfferPayment | WriteKind::QueueTransfer
        ) && kinds.any(|kind| matches!(kind, ElementKind::SettlementDate | ElementKind::Sequence))
            && naming.needs_evidence(candidate)
    });
    read_ends(client, entries.into_iter().map(|entry| entry.1).collect()).await
}

/// After an error, no stated record id fits its candidate.
async fn read_record_ids(
    client: &Client,
    entries: &mut [(Naming<'_>, &mut Candidate)],
) -> Result<(), PaymentError> {
    let mut entries = Vec::from_iter(entries.iter_mut().filter(|entry| entry.0.has_record_id()));
    if entries.is_empty() {
        return Ok(());
    }
    let lineage = client.read_lookup_lineage().await;
    for (_, candidate) in &mut entries {
        let index = candidate.write.record_index;
        let record_ids = candidate.record_ids.insert(Vec::new());
        if let Ok(lineage) = &lineage {
            record_ids.push(lineage.build_record_id(index));
            // Release 0.4 has delivered every record under its index.
            record_ids.extend((!client.is_under_link_rules(index)).then_some(index));
        }
    }
    Ok(lineage.map(drop)?)
}

/// A rejected write is in no feed, and has no details.
async fn read_contents(
    client: &Client,
    entries: &mut [(Naming<'_>, &mut Candidate)],
) -> Result<(), PaymentError> {
    let indexes = entries
        .iter()
        .map(|entry| entry.1.write.record_index)
        .collect();
    let mut records = BTreeMap::new();
    for (index, entry) in client.read_feed_entries(indexes).await {
        if let FeedEntry::Payment(record) = entry? {
            records.insert(index, record);
        }
    }
    let payments = BTreeMap::from_iter(
        records
            .iter()
            .map(|(&index, record)| (index, &record.payment)),
    );
    let details = BTreeMap::from_iter(client.read_feed_details(&payments).await);
    for (_, candidate) in entries {
        let index = candidate.write.record_index;
        if let Some(record) = records.get(&index) {
            let details = decode_details(details.get(&index).cloned().unwrap_or(Ok(None)))?;
            candidate.credit_bank_id = record.payment.credit_bank_id;
            candidate.content = Some(Content::from_payment(&RecordedPayment::new(
                (**record).clone(),
                details,
            )));
        }
    }
    Ok(())
}

async fn read_ends(client: &Client, candidates: Vec<&mut Candidate>) -> Result<(), PaymentError> {
    let keys = Vec::from_iter(candidates.iter().map(|candidate| candidate.key));
    let mut ends = Vec::new();
    for (candidate, result) in candidates.into_iter().zip(client.get_payments(&keys).await) {
        match result {
            Ok(payment) if payment.record_index == candidate.write.record_index => {
                ends.extend(payment.end_record_index.map(|index| (candidate, index)))
            }
            // The id has left the id window.
            Ok(_) | Err(PaymentError::UnknownPayment(_)) => {}
            Err(error) => return Err(error),
        }
    }
    let entries = client
        .read_feed_entries(BTreeSet::from_iter(ends.iter().map(|end| end.1)))
        .await;
    for (candidate, index) in ends {
        if let FeedEntry::End {
            ended,
            sequence,
            timestamp,
        } = entries[&index].clone()?
        {
            let is_settled = ended.end == PaymentEnd::Settled;
            candidate.end = Some(End {
                sequence,
                timestamp,
                is_settled,
            });
        }
    }
    Ok(())
}
