//! Fetches encrypted details. The records have their hashes, so one replica's reply is enough, and the
//! others are asked only if it fails.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use heronfield_protocol::{
    ActivityQuery, Detail, DetailsRef, ReplicaIndex, ReplicaMask, ResultCode,
};
use rand::seq::IteratorRandom;

use super::channel::{QueryEvent, QueryReceiver};
use super::{INITIAL_RETRY_TIMEOUT, MAX_THROTTLE_DELAY, QueryError, decode_detail};
use crate::Client;
use crate::timeout::run_with_timeout;

/// The time until all replicas are asked instead of one.
const SINGLE_REPLICA_TIMEOUT: Duration = Duration::from_millis(500);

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
        let build_query = |repliers| ActivityQuery::ReadDetails {
            start_index,
            end_index: indexes.clone().next_back().unwrap_or(start_index) + 1,
            includes_ends,
            repliers,
        };
        let (committee, timeout) = (self.get_current_committee(), self.get_remaining_time());
        let all_replicas = ReplicaMask::from_iter(committee.list_replicas());
        let (deadline, mut error) = (Instant::now() + timeout, QueryError::Timeout(timeout));
        let permit = self
            .get_query_limiter()
            .acquire_permit(build_query(all_replicas));
        let _permit = run_with_timeout(timeout, permit).await.ok_or(error)?;
        let mut receiver = QueryReceiver::register_query(self, false);
        let mut single_replica = self.select_connected_replica();
        let (mut send_at, mut is_single) = (Instant::now(), false);
        while Instant::now() < deadline {
            if Instant::now() >= send_at {
                is_single = single_replica.is_some();
                receiver.send_query(build_query(
                    single_replica
                        .take()
                        .map_or(all_replicas, |replica| ReplicaMask::from_iter([replica])),
                ));
                send_at = Instant::now()
                    + if is_single {
                        SINGLE_REPLICA_TIMEOUT
                    } else {
                        INITIAL_RETRY_TIMEOUT
                    };
            }
            let (payload, is_agreed) = match receiver.receive_until(send_at.min(deadline)).await {
                None => continue,
                Some(QueryEvent::Lacking { too_old_count, .. })
                    if too_old_count >= committee.get_quorum_size() =>
                {
                    return Err(QueryError::Refused(ResultCode::TooOld));
                }
                Some(QueryEvent::Lacking { .. }) => (Default::default(), false),
                Some(QueryEvent::Unconfirmed(payload)) => (payload, false),
                Some(QueryEvent::Agreed { payload, .. }) => (payload, true),
            };
            match decode_detail(&payload) {
                Ok(Detail::Details(mut page)) => {
                    page.entries.retain(|(record_index, bytes)| {
                        missing
                            .get(record_index)
                            .is_some_and(|reference| reference.verify_bytes(bytes))
                    });
                    if !page.entries.is_empty() {
                        return Ok(page.entries);
                    }
                    // The replicas that have replied are still refilling, or have lost the details.
                    if is_agreed {
                        error = QueryError::Refused(ResultCode::HistoryUnavailable);
                    }
                }
                Err(throttled @ QueryError::Refused(ResultCode::Throttled)) => {
                    if is_agreed {
                        (error, receiver) = (throttled, QueryReceiver::register_query(self, false));
                        single_replica = self.select_connected_replica();
                        send_at = Instant::now() + MAX_THROTTLE_DELAY;
                    }
                    continue;
                }
                Err(refusal) if is_agreed => return Err(refusal),
                _ => {}
            }
            if is_single {
                send_at = Instant::now();
            }
        }
        Err(error)
    }

    fn select_connected_replica(&self) -> Option<ReplicaIndex> {
        let errors = self.list_connection_errors();
        let replicas = self.get_current_committee().list_replicas();
        replicas
            .filter(|replica| errors.iter().all(|error| error.0 != *replica))
            .choose(&mut rand::rng())
    }
}
