//! Fetches encrypted details. The records have their hashes, so one replica's reply is enough, and the
//! others are asked only if it fails.

use std::collections::BTreeMap;

use heronfield_protocol::{ActivityQuery, Detail, DetailsRef, ResultCode};

use super::{QueryError, decode_detail};
use crate::Client;

impl Client {
    /// Fetches the `missing` details, by the index of a record in the bank's feed. With `includes_ends`,
    /// such a record may be the settlement of an offer. Each query has its own timeout.
    pub(crate) async fn fetch_details(
        &self,
        mut missing: BTreeMap<u64, DetailsRef>,
        includes_ends: bool,
    ) -> BTreeMap<u64, Result<Vec<u8>, QueryError>> {
        let mut results = BTreeMap::new();
        while !missing.is_empty() {
            match self.fetch_first_details(&missing, includes_ends).await {
                Ok(entries) => results.extend(entries.into_iter().map(|(record_index, bytes)| {
                    missing.remove(&record_index);
                    (record_index, Ok(bytes))
                })),
                Err(error @ QueryError::Refused(ResultCode::TooOld)) => {
                    for _ in 0..self.count_expired_details(&missing, includes_ends).await {
                        results.extend(
                            missing
                                .pop_first()
                                .map(|(record_index, _)| (record_index, Err(error))),
                        );
                    }
                }
                // The replies may have ended before the later ones.
                Err(error @ QueryError::LOST_DETAILS) => {
                    let first = missing.pop_first();
                    results.extend(first.map(|(record_index, _)| (record_index, Err(error))));
                }
                Err(error) => {
                    let indexes = std::mem::take(&mut missing).into_keys();
                    results.extend(indexes.map(|record_index| (record_index, Err(error))));
                }
            }
        }
        results
    }

    /// Returns by bisection how many of `missing` are too old, given that the first is. Archives are
    /// pruned from their oldest end.
    async fn count_expired_details(
        &self,
        missing: &BTreeMap<u64, DetailsRef>,
        includes_ends: bool,
    ) -> usize {
        let entries = Vec::from_iter(missing.clone());
        let (mut low, mut high) = (1, entries.len());
        while low < high {
            let middle = low.midpoint(high);
            match self
                .fetch_first_details(&[entries[middle]].into(), includes_ends)
                .await
            {
                Err(QueryError::Refused(ResultCode::TooOld)) => low = middle + 1,
                _ => high = middle,
            }
        }
        low
    }

    /// Returns verified details of at least one of `missing`.
    async fn fetch_first_details(
        &self,
        missing: &BTreeMap<u64, DetailsRef>,
        includes_ends: bool,
    ) -> Result<Vec<(u64, Vec<u8>)>, QueryError> {
        let mut indexes = missing.keys().copied();
        let start_index = indexes.next().unwrap_or_default();
        let query = ActivityQuery::ReadDetails {
            start_index,
            end_index: indexes.next_back().unwrap_or(start_index) + 1,
            includes_ends,
            repliers: self.get_current_committee().list_replicas().collect(),
        };
        let verify_payload = |payload: &[u8]| {
            let Ok(Detail::Details(mut page)) = decode_detail(payload) else {
                return None;
            };
            page.entries.retain(|(record_index, bytes)| {
                missing
                    .get(record_index)
                    .is_some_and(|reference| reference.verify_bytes(bytes))
            });
            (!page.entries.is_empty()).then_some(Detail::Details(page))
        };
        match self.run_query(query, verify_payload).await? {
            Detail::Details(page) => Ok(page.entries),
            _ => Err(QueryError::MalformedReply),
        }
    }
}
