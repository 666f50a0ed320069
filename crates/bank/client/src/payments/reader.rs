//! Reads scattered records of the bank's feed in few queries.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use heronfield_protocol::activity::MAX_PAGE_ENTRIES;
use heronfield_protocol::{
    ActivityQuery, BankId, Event, Operation, Page, Payment, PaymentEndEvent, Record, ResultCode,
    TermsDigest, Timestamp,
};

use super::PaymentError;
use super::ends::EndScans;
use super::sender_budget::SenderBudgets;
use crate::query::{LackThreshold, get_known_switches};
use crate::{CallResult, Client, ClientError, OutcomeUnknown, QueryError};

/// The error of a read that its sender's budget does not allow.
pub(super) const OVER_BUDGET: PaymentError = PaymentError::Rejected(ResultCode::Throttled);

/// The look-ups in flight, which share one timeout.
const LOOKUP_CHUNK_LENGTH: usize = 4096;
/// The queries for records that the client has in flight.
const PAGE_QUERY_COUNT: usize = 128;
/// The same for details.
const DETAILS_QUERY_COUNT: usize = 12;
/// A long query covers at most this many records.
pub(super) const LONG_WINDOW_RECORD_COUNT: u64 = 1 << 16;
/// A long query for fewer records would transfer more than it saves.
pub(super) const MIN_DENSE_RECORD_COUNT: usize = 16;
/// A query that takes longer has waited for the ledger, and not because of its sender.
const MAX_CHARGED_LATENCY: Duration = Duration::from_secs(1);

/// A payment as its write has left it, with the other fields of that record.
#[derive(Clone, Debug)]
pub struct PaymentRecord {
    /// An offer is `Pending` and a queued transfer `Queued`, whatever has happened since.
    pub payment: Payment,
    /// The write's position in the total order.
    pub sequence: u64,
    /// Its `created_at`.
    pub created_at: Timestamp,
    /// Its digest of external terms.
    pub terms_digest: Option<TermsDigest>,
}

impl PaymentRecord {
    /// Returns `None` unless `record` is the write of a payment, or a repeat of one.
    pub fn from_record(record_index: u64, record: &Record<'_>) -> Option<Self> {
        let write = record.clone().into_recorded_write(record_index)?;
        Some(Self {
            payment: write.to_payment()?,
            sequence: write.sequence,
            created_at: write.get_created_at(),
            terms_digest: write.write.terms_digest,
        })
    }
}

/// What the bank's feed has at one index.
#[derive(Clone, Debug)]
pub enum FeedEntry {
    /// The write of a payment.
    Payment(Box<PaymentRecord>),
    /// The end of an offer or a queued transfer.
    End {
        /// Its event.
        ended: Box<PaymentEndEvent>,
        /// The sequence of the last write before it.
        sequence: u64,
        /// The timestamp of its block.
        timestamp: Timestamp,
    },
    /// Any other record, or one that is not in the feed.
    Other,
}

impl FeedEntry {
    pub(super) fn from_record(record_index: u64, record: &Record<'_>) -> Self {
        match &record.event {
            Event::PaymentEnded(ended) => Self::End {
                ended: ended.clone(),
                sequence: record.sequence,
                timestamp: record.timestamp,
            },
            _ => PaymentRecord::from_record(record_index, record)
                .map_or(Self::Other, |payment| Self::Payment(Box::new(payment))),
        }
    }
}

/// Returns whether `error` means that the ledger does not answer now, whichever record is read.
pub(super) fn is_outage(error: &PaymentError) -> bool {
    match error {
        PaymentError::Query(error) => error.is_transient() && !error.is_history_lacking(),
        PaymentError::Call(error) => error.get_result_code().is_none_or(|result| {
            matches!(result, ResultCode::Throttled | ResultCode::Unauthorized)
        }),
        _ => false,
    }
}

/// What the readers of one client share.
#[derive(Default)]
pub(crate) struct PaymentReads {
    senders: SenderBudgets,
    pub(super) scans: EndScans,
}

/// Each query and each chunk of look-ups has its own timeout, unless the client shares one. So a read of any size
/// continues while it makes progress.
#[derive(Clone, Copy)]
pub(super) struct Reader<'a> {
    pub client: &'a Client,
    /// The bank whose budget limits the queries.
    pub sender_id: Option<BankId>,
}

impl Client {
    /// Returns the entry of the bank's feed at each of `indexes`, or why it cannot be read. Neighbours share a query.
    pub async fn read_feed_entries(
        &self,
        indexes: BTreeSet<u64>,
    ) -> BTreeMap<u64, Result<FeedEntry, PaymentError>> {
        self.build_reader().read_entries(indexes).await
    }

    /// Returns the decrypted details of those of `payments` that have any. The key of each is its record index.
    pub async fn read_feed_details(
        &self,
        payments: &BTreeMap<u64, &Payment>,
    ) -> Vec<(u64, Result<Option<Vec<u8>>, PaymentError>)> {
        self.build_reader().read_details(payments).await
    }

    pub(super) fn build_reader(&self) -> Reader<'_> {
        Reader {
            client: self,
            sender_id: None,
        }
    }
}

impl Reader<'_> {
    /// Returns the index from which on every record is under rules that link payments.
    pub fn get_first_link_index(self) -> Option<u64> {
        let committee = self.client.get_current_committee();
        let committees = committee.list_committees();
        let first = committees
            .take_while(|committee| {
                get_known_switches(committee.get_rules_version()).links_payments
            })
            .last()?;
        let proof = first.get_opening_proof();
        Some(proof.map_or(0, |proof| proof.summary.record_count))
    }

    /// Executes `lookups`, and leaves each `id_used` unresolved.
    pub async fn execute_lookups(self, lookups: &[Operation<'_>]) -> Vec<CallResult> {
        let mut answers = Vec::with_capacity(lookups.len());
        for chunk in lookups.chunks(LOOKUP_CHUNK_LENGTH) {
            let results = self.client.execute_unresolved(chunk).await;
            let has_reply = |result: &CallResult| crate::get_result_code(result).is_some();
            let failure = (!results.iter().any(has_reply)).then(|| results[0].clone());
            answers.extend(results);
            // Without a quorum, each further chunk would take another timeout.
            if let Some(failure) = failure {
                answers.resize(lookups.len(), failure);
                break;
            }
        }
        answers
    }

    fn has_short_reads(self) -> bool {
        let rules = self.client.get_current_committee().get_rules_version();
        get_known_switches(rules).discounts_short_pages
    }

    /// Runs `query` of `record_indexes`, of whose kind the client has `parallel_count` in flight, within the sender's budget.
    /// `is_lacking` holds only for a final result: an exhausted budget would let a repeated read pass the record.
    async fn run_query<T>(
        self,
        record_indexes: &Range<u64>,
        parallel_count: usize,
        query: impl Future<Output = T>,
        is_lacking: impl Fn(&T) -> bool,
    ) -> Result<T, PaymentError> {
        let Some(sender_id) = self.sender_id else {
            return Ok(query.await);
        };
        let (budgets, started_at) = (&self.client.get_payment_reads().senders, Instant::now());
        if !budgets.has_budget(sender_id, started_at) {
            return Err(OVER_BUDGET);
        }
        let is_short = self.has_short_reads()
            && record_indexes.end - record_indexes.start <= ActivityQuery::SHORT_READ_RECORD_COUNT;
        let ledger_cost = self.client.get_query_cost(is_short);
        budgets.add_cost(sender_id, ledger_cost, started_at);
        let output = query.await;
        let latency = started_at.elapsed();
        let client_cost = match is_lacking(&output) && latency > MAX_CHARGED_LATENCY {
            true => latency,
            false => latency.min(MAX_CHARGED_LATENCY) / parallel_count as u32,
        };
        budgets.add_cost(
            sender_id,
            client_cost.saturating_sub(ledger_cost),
            Instant::now(),
        );
        Ok(output)
    }

    /// Reads a page of the feed.
    pub async fn read_page(self, record_indexes: Range<u64>) -> Result<Page, PaymentError> {
        let query = self.client.read_page_with_threshold(
            None,
            record_indexes.clone(),
            MAX_PAGE_ENTRIES,
            LackThreshold::AllReplicas,
        );
        let is_lacking = |result: &Result<_, QueryError>| matches!(result, Err(error @ QueryError::Refused(_)) if error.is_history_lacking());
        Ok(self
            .run_query(&record_indexes, PAGE_QUERY_COUNT, query, is_lacking)
            .await??)
    }

    /// Groups `indexes` by query. A window lies in one segment, because the archives may have one and not the next.
    fn list_windows(self, mut indexes: BTreeSet<u64>) -> Vec<Vec<u64>> {
        let segment_size = self.client.get_genesis().parameters.segment_record_count;
        let min_dense_count = if self.has_short_reads() {
            MIN_DENSE_RECORD_COUNT
        } else {
            1
        };
        let mut windows = Vec::new();
        while let Some(&start) = indexes.first() {
            let segment_last = start.saturating_add(segment_size - 1 - start % segment_size);
            let mut last = segment_last.min(start.saturating_add(LONG_WINDOW_RECORD_COUNT - 1));
            if indexes.range(..=last).nth(min_dense_count - 1).is_none() {
                last = last.min(start.saturating_add(ActivityQuery::SHORT_READ_RECORD_COUNT - 1));
            }
            windows.push(Vec::from_iter(indexes.extract_if(..=last, |_| true)));
        }
        windows
    }

    /// Returns the entry at each of `indexes`, or why it cannot be read.
    pub async fn read_entries(
        self,
        mut indexes: BTreeSet<u64>,
    ) -> BTreeMap<u64, Result<FeedEntry, PaymentError>> {
        let mut entries = BTreeMap::new();
        // A page may end before its window.
        while !indexes.is_empty() {
            let mut reads = Vec::new();
            for window in self.list_windows(indexes.clone()) {
                let range = window[0]..window[window.len() - 1].saturating_add(1);
                reads.push(async move { (window, self.read_page(range).await) });
            }
            let mut reads = stream::iter(reads).buffer_unordered(PAGE_QUERY_COUNT);
            while let Some((mut window, result)) = reads.next().await {
                match result {
                    Ok(page) => {
                        window.retain(|&index| {
                            index < page.end_index || page.end_index <= page.start_index
                        });
                        entries.extend(window.iter().map(|&index| (index, Ok(FeedEntry::Other))));
                        for (index, record) in page.entries.iterate_records() {
                            if window.binary_search(&index).is_ok() {
                                entries.insert(index, Ok(FeedEntry::from_record(index, &record)));
                            }
                        }
                    }
                    Err(error) if is_outage(&error) => {
                        entries.extend(indexes.iter().map(|&index| (index, Err(error.clone()))));
                        return entries;
                    }
                    Err(error) => {
                        entries.extend(window.iter().map(|&index| (index, Err(error.clone()))));
                    }
                }
                for index in window {
                    indexes.remove(&index);
                }
            }
        }
        entries
    }

    /// Returns the decrypted details of those of `payments` that have any, by the index of their record.
    pub async fn read_details(
        self,
        payments: &BTreeMap<u64, &Payment>,
    ) -> Vec<(u64, Result<Option<Vec<u8>>, PaymentError>)> {
        let detailed = payments.iter().filter(|entry| entry.1.details.is_some());
        let mut reads = Vec::new();
        for window in self.list_windows(detailed.map(|entry| *entry.0).collect()) {
            reads.push(async move {
                let window_payments = Vec::from_iter(window.iter().map(|index| payments[index]));
                let query = self.client.read_payment_details(&window_payments);
                let is_lacking = |results: &Vec<Result<_, PaymentError>>| {
                    results.iter().any(|result| {
                        matches!(
                            result,
                            Err(PaymentError::Query(QueryError::Refused(ResultCode::TooOld)))
                        )
                    })
                };
                let range = window[0]..window[window.len() - 1] + 1;
                let results = self
                    .run_query(&range, DETAILS_QUERY_COUNT, query, is_lacking)
                    .await;
                let results = results.unwrap_or_else(|error| vec![Err(error); window.len()]);
                Vec::from_iter(window.into_iter().zip(results))
            });
        }
        stream::iter(reads)
            .buffer_unordered(DETAILS_QUERY_COUNT)
            .concat()
            .await
    }
}

/// Returns the index that `answer` names if it is `id_used`.
pub(super) fn get_expired_index(answer: &CallResult) -> Option<u64> {
    match *answer {
        Err(ClientError::OutcomeUnknown(OutcomeUnknown::IdUsed { record_index, .. })) => {
            Some(record_index)
        }
        _ => None,
    }
}
