//! Sends one query until it has an answer. Every query except a subscription takes this path.

use std::time::{Duration, Instant};

use futures_timer::Delay;
use heronfield_protocol::{ActivityQuery, Detail, ReplicaMask, ResultCode};
use rand::seq::SliceRandom;

use super::channel::{QueryEvent, QueryReceiver};
use super::{
    INITIAL_RETRY_TIMEOUT, QUERY_RESEND_DELAY, QueryError, decode_detail, get_known_switches,
};
use crate::Client;
use crate::timeout::run_with_timeout;

/// The time until a second replica is asked for details. All are asked after twice as long again, because that
/// multiplies the work of replicas that are merely busy.
const SINGLE_REPLICA_TIMEOUT: Duration = Duration::from_millis(500);

const THROTTLED: QueryError = QueryError::Refused(ResultCode::Throttled);

/// The reset number that f+1 replicas name, or 0 with an answer that carries its own proof, and the answer.
type QueryResult = Result<(u64, Detail), QueryError>;

/// How many replicas must lack the records before a query fails with the result `history_unavailable`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LackThreshold {
    /// 2f+1, so that no f+1 can answer now.
    Quorum,
    /// All, so that no archive can be refilled. With fewer, the query ends at its timeout with
    /// [`QueryError::HistoryUnavailable`].
    AllReplicas,
}

impl Client {
    /// Sends `query` until f+1 replicas agree on its answer, or `verify` accepts that of one.
    pub(super) async fn run_query(
        &self,
        query: ActivityQuery,
        verify: impl Fn(&[u8]) -> Option<Detail>,
    ) -> Result<Detail, QueryError> {
        Ok(self.run_numbered_query(query, verify).await?.1)
    }

    /// Like [`Self::run_query`], with the reset number.
    pub(super) async fn run_numbered_query(
        &self,
        query: ActivityQuery,
        verify: impl Fn(&[u8]) -> Option<Detail>,
    ) -> QueryResult {
        self.run_query_with_threshold(query, verify, LackThreshold::Quorum)
            .await
    }

    /// Like [`Self::run_numbered_query`], with another `threshold`.
    pub(super) async fn run_query_with_threshold(
        &self,
        query: ActivityQuery,
        verify: impl Fn(&[u8]) -> Option<Detail>,
        threshold: LackThreshold,
    ) -> QueryResult {
        let (client, limiter) = (&self.with_shared_timeout(), self.get_query_limiter());
        let (started_at, verify) = (Instant::now(), &verify);
        let permit = limiter.acquire_permit(query, self.get_caller_id().unwrap_or_default());
        // A query that is abandoned just after it is sent frees its permit, but still occupies its replica.
        let max_wait = match query {
            ActivityQuery::ReadDetails { .. } => client.get_remaining_time() / 2,
            _ => client.get_remaining_time(),
        };
        let permit = run_with_timeout(max_wait, permit).await;
        // The queries for which this one has waited tell why.
        let timeout_error = match limiter.is_throttled_since(started_at) {
            true => THROTTLED,
            false => QueryError::Timeout(self.get_limits().timeout),
        };
        let _permit = permit.ok_or_else(|| self.explain_timeout(timeout_error))?;
        let result = client
            .exchange_query(query, verify, threshold, timeout_error)
            .await;
        let count_throttled = |result: &QueryResult| usize::from(matches!(result, Err(THROTTLED)));
        let retry = |_| client.exchange_query(query, verify, threshold, THROTTLED);
        client
            .retry_while_throttled(result, count_throttled, retry)
            .await
    }

    /// Signs `query` again whenever its replies may be lost, and returns the ledger's first answer. Without
    /// one, it fails with `error` at the timeout.
    async fn exchange_query(
        &self,
        query: ActivityQuery,
        verify: &impl Fn(&[u8]) -> Option<Detail>,
        threshold: LackThreshold,
        mut error: QueryError,
    ) -> QueryResult {
        let deadline = Instant::now() + self.get_remaining_time();
        self.wait_for_budget_share(query).await?;
        let mut receiver = QueryReceiver::register_query(self, false);
        let (mut send_at, mut retry_timeout) = (Instant::now(), INITIAL_RETRY_TIMEOUT);
        let mut single_queries = self.list_single_replica_queries(query);
        let mut is_single = false;
        while Instant::now() < deadline {
            if Instant::now() >= send_at {
                let single_query = single_queries.pop();
                is_single = single_query.is_some();
                let (next_query, timeout) = single_query.unwrap_or((query, retry_timeout));
                receiver.send_query(next_query);
                send_at = Instant::now() + timeout;
                retry_timeout *= if is_single { 1 } else { 2 };
            }
            let Some(event) = receiver.receive_until(send_at.min(deadline)).await else {
                continue;
            };
            match event {
                QueryEvent::Agreed {
                    payload,
                    reset_number,
                } => match (decode_detail(&payload), query) {
                    (Ok(_), ActivityQuery::ReadDetails { .. }) => match verify(&payload) {
                        Some(detail) => return Ok((reset_number, detail)),
                        // These replicas are still refilling, or have lost the details. Others may have them.
                        None => error = QueryError::Refused(ResultCode::HistoryUnavailable),
                    },
                    (result, _) => {
                        if matches!(result, Err(THROTTLED)) {
                            self.get_query_limiter().record_throttling();
                        }
                        return Ok((reset_number, result?));
                    }
                },
                QueryEvent::Unconfirmed(payload) => match verify(&payload) {
                    Some(detail) => return Ok((0, detail)),
                    // All replicas send that answer.
                    None if is_single && matches!(decode_detail(&payload), Err(THROTTLED)) => {
                        continue;
                    }
                    None => {}
                },
                QueryEvent::Lacking {
                    lacking_count,
                    too_old_count,
                } => {
                    if let Some(lack) =
                        self.explain_lack(query, threshold, lacking_count, too_old_count)
                    {
                        error = lack?;
                    }
                }
                // Only then does no replica remain from which the others could get them.
                QueryEvent::AnsweredByAll => match query {
                    ActivityQuery::ReadDetails { .. } => return Err(QueryError::LOST_DETAILS),
                    _ => continue,
                },
                QueryEvent::Missed => {
                    send_at = send_at.min(Instant::now() + QUERY_RESEND_DELAY);
                    retry_timeout = INITIAL_RETRY_TIMEOUT;
                    continue;
                }
            }
            if is_single {
                single_queries.clear();
                send_at = Instant::now();
            }
        }
        Err(self.explain_timeout(error))
    }

    /// Waits until `query` is within its caller's share of the read budget, if the client has several callers.
    async fn wait_for_budget_share(&self, query: ActivityQuery) -> Result<(), QueryError> {
        let Some(caller_id) = self.get_caller_id() else {
            return Ok(());
        };
        let capacity = Duration::from_micros(self.get_genesis().parameters.read_budget_us);
        let switches = get_known_switches(self.get_current_committee().get_rules_version());
        let costs = [self.get_query_cost(query.is_short_read(switches)), capacity];
        let shares = &self.get_query_limiter().budget_shares;
        let delay =
            shares.reserve_cost(caller_id, costs, Instant::now(), self.get_remaining_time());
        match delay {
            Some(Duration::ZERO) => {}
            Some(delay) => Delay::new(delay).await,
            None if self.get_remaining_time().is_zero() => {}
            None => return Err(THROTTLED),
        }
        Ok(())
    }

    /// If the answer to `query` can be verified, returns forms of it that one connected replica answers, each with
    /// its timeout. The last is sent first.
    fn list_single_replica_queries(
        &self,
        mut query: ActivityQuery,
    ) -> Vec<(ActivityQuery, Duration)> {
        let ActivityQuery::ReadDetails { repliers, .. } = query else {
            return Vec::new();
        };
        let errors = self.list_connection_errors();
        let mut replicas = Vec::from_iter(
            repliers
                .list_replicas()
                .filter(|replica| errors.iter().all(|error| error.0 != *replica)),
        );
        replicas.shuffle(&mut rand::rng());
        let timeouts = [2 * SINGLE_REPLICA_TIMEOUT, SINGLE_REPLICA_TIMEOUT];
        Vec::from_iter(
            replicas
                .into_iter()
                .zip(timeouts)
                .map(|(replica, timeout)| {
                    if let ActivityQuery::ReadDetails { repliers, .. } = &mut query {
                        *repliers = ReplicaMask::from_iter([replica]);
                    }
                    (query, timeout)
                }),
        )
    }

    /// Returns the error of `query` once an honest replica lacks its records: as `Err` if it is final, and
    /// as `Ok` if the remaining replicas can still answer or change it.
    fn explain_lack(
        &self,
        query: ActivityQuery,
        threshold: LackThreshold,
        lacking_count: usize,
        too_old_count: usize,
    ) -> Option<Result<QueryError, QueryError>> {
        let committee = self.get_current_committee();
        let weak_quorum_size = committee.get_weak_quorum_size();
        if lacking_count < weak_quorum_size {
            return None;
        }
        let remaining_count = committee.get_replica_count().saturating_sub(lacking_count);
        let is_too_old =
            committee.get_replica_count().saturating_sub(too_old_count) < weak_quorum_size;
        let is_threshold_reached = match threshold {
            LackThreshold::Quorum => remaining_count < weak_quorum_size,
            LackThreshold::AllReplicas => remaining_count == 0,
        };
        let error = if is_too_old {
            QueryError::Refused(ResultCode::TooOld)
        } else if is_threshold_reached {
            QueryError::Refused(ResultCode::HistoryUnavailable)
        } else {
            QueryError::HistoryUnavailable {
                lacking_count,
                timeout: self.get_limits().timeout,
            }
        };
        // Otherwise the remaining replicas could still make it `too_old`.
        let is_decided = is_too_old || lacking_count - too_old_count >= weak_quorum_size;
        let is_final = match query {
            ActivityQuery::ReadDetails { .. } => is_too_old,
            ActivityQuery::GetReceipt { .. } => is_decided && remaining_count == 0,
            _ => is_too_old || is_decided && is_threshold_reached,
        };
        Some(if is_final { Err(error) } else { Ok(error) })
    }
}
