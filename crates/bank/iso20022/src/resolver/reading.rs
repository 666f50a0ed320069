//! Reads what a look-up does not return of a candidate: its record id, its recall, its details and its end.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures_util::{StreamExt, stream};
use heronfield_client::payments::{FeedEntry, PaymentError};
use heronfield_client::{Client, QueryError};
use heronfield_protocol::activity::MAX_PAGE_ENTRIES;
use heronfield_protocol::{
    ActivityQuery, Command, Event, NoticeKind, PaymentEnd, PaymentKey, WriteKind,
};

use super::candidate::End;
use super::content::Content;
use super::{Candidate, Naming};
use crate::fingerprints::ElementKind;
use crate::{RecordedPayment, decode_details};

/// Bounds the memory of the details.
const CHUNK_LENGTH: usize = 2048;
/// The queries for recalls that are in flight.
const RECALL_QUERY_COUNT: usize = 32;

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
    for (_, candidate) in &mut entries {
        candidate.record_ids = Some(Vec::new());
    }
    let lineage = client.read_lookup_lineage().await?;
    // A recall follows its payment, in the same history.
    let find_recall_index = |naming: &Naming<'_>, candidate: &Candidate| {
        let index = lineage.resolve_cursor(naming.get_recall_record_id()?).ok();
        index.filter(|&index| index > candidate.write.record_index)
    };
    let recall_indexes = entries
        .iter()
        .filter_map(|(naming, candidate)| find_recall_index(naming, candidate));
    let recalled_keys = read_recalled_keys(client, recall_indexes.collect()).await?;
    for (naming, candidate) in entries {
        let recall_index = find_recall_index(naming, candidate)
            .filter(|index| recalled_keys.get(index) == Some(&candidate.key));
        let indexes = recall_index
            .into_iter()
            .chain([candidate.write.record_index]);
        candidate.record_ids = Some(
            indexes
                .map(|index| lineage.build_record_id(index))
                .collect(),
        );
    }
    Ok(())
}

/// Returns the key of the recalled payment for each of `indexes` at which the bank's feed has a recall.
async fn read_recalled_keys(
    client: &Client,
    indexes: BTreeSet<u64>,
) -> Result<BTreeMap<u64, PaymentKey>, QueryError> {
    // Neighbours share a short read, which costs little of the read budget.
    let mut windows = BTreeMap::new();
    for index in indexes {
        let window = windows.entry(index / ActivityQuery::SHORT_READ_RECORD_COUNT);
        window.or_insert(index..index).end = index + 1;
    }
    let mut reads = stream::iter(windows.into_values())
        .map(|window| read_recalls(client, window))
        .buffer_unordered(RECALL_QUERY_COUNT);
    let mut keys = BTreeMap::new();
    while let Some(recalls) = reads.next().await {
        keys.extend(recalls?);
    }
    Ok(keys)
}

async fn read_recalls(
    client: &Client,
    mut indexes: Range<u64>,
) -> Result<Vec<(u64, PaymentKey)>, QueryError> {
    let mut recalls = Vec::new();
    while !indexes.is_empty() {
        let page = client
            .read_page(None, indexes.clone(), MAX_PAGE_ENTRIES)
            .await?;
        for (index, record) in page.entries.iterate_records() {
            if let Event::Write(write) = &record.event
                && let Command::SendNotice(notice) = &write.command
                && notice.kind == NoticeKind::Recall
            {
                recalls.push((index, notice.original.key));
            }
        }
        // The history ends before `indexes`.
        if page.end_index <= indexes.start {
            break;
        }
        indexes.start = page.end_index;
    }
    Ok(recalls)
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
