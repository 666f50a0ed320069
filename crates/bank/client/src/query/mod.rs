//! Statements, the feed and receipts.
//!
//! An [`ActivityQuery`] is alone in its request and may get many replies, so it bypasses the
//! session's batching. The network thread counts replies ([`QueryTable`]); timeouts and retries run
//! in the caller's future.

mod budget_shares;
mod channel;
mod cursor;
mod details;
mod exchange;
mod fair_semaphore;
mod feed;
mod limiter;
mod listing;
mod page_reader;
mod page_window;
mod receipt;
mod renewal;
mod sources;
mod statement;
mod table;
mod tally;

use std::ops::Range;
use std::time::Duration;

use heronfield_protocol::activity::{HistoryRange, Page};
use heronfield_protocol::outcome::decode_outcomes;
use heronfield_protocol::{
    AccountId, ActivityQuery, Detail, ResultCode, RuleSwitches, RulesVersion, Timestamp,
};

pub use self::cursor::{Lineage, get_record_index};
pub(crate) use self::exchange::LackThreshold;
pub use self::feed::{Feed, PolledPage};
pub(crate) use self::limiter::QueryLimiter;
pub use self::listing::ListPage;
pub use self::page_reader::PageReader;
pub(crate) use self::renewal::RenewalTimer;
pub use self::statement::{Balances, Statement, StatementEntry};
pub(crate) use self::table::{QueryCommand, QueryTable};
use crate::Client;

/// The time until an unanswered query is signed again. It doubles with each attempt.
const INITIAL_RETRY_TIMEOUT: Duration = Duration::from_secs(2);
/// The time until a query is sent again that a replica was not ready for, or may have missed.
pub(crate) const QUERY_RESEND_DELAY: Duration = Duration::from_millis(100);
/// A long query costs the bank's read budget as much as this many short ones.
const LONG_QUERY_COST_FACTOR: u32 = 25;
/// An upper bound on the size of an outcome without a detail.
const MAX_REFUSAL_BYTES: usize = 32;

/// Why a query has no answer. A query has no effect, so it is always safe to repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QueryError {
    /// f+1 replicas answered with this result, such as `unauthorized`. The result is `too_old` if
    /// 2f+1 replicas have pruned or discarded the records, so that no f+1 can confirm them. It is
    /// `history_unavailable` if 2f+1 lack them, but some of those only for now.
    #[error("the ledger answered {0}")]
    Refused(ResultCode),
    /// No f+1 replicas sent matching replies in time.
    #[error("no matching replies within {0:?}")]
    Timeout(Duration),
    /// The query timed out because 2f+1 replicas refuse connections under the client's key. Replicas that are still
    /// loading their state may not know a valid key either, so the error is transient.
    #[error(
        "the replicas do not know this key: it is revoked, retired or not yet added, or bank_id or key_file is wrong"
    )]
    UnknownKey,
    /// More than f replicas have not kept the records, and too few of the others answered in time.
    #[error(
        "{lacking_count} replicas lack the records in their archives, and too \
         few of the others answered within {timeout:?}; repeat the query when they are ready"
    )]
    HistoryUnavailable {
        /// The number of replicas that lack the records.
        lacking_count: usize,
        /// The timeout of the query.
        timeout: Duration,
    },
    /// The replicas agree on a reply that does not answer the query.
    #[error("the reply does not match the query; the SDK and the replicas may differ in version")]
    MalformedReply,
    /// The cursor is not from this ledger, or a view reset has dropped records before it. Accepting it
    /// would skip the records that have replaced them.
    #[error("cursor={cursor} {}", match resume_cursor {
        None => format!("is beyond the end of the history (record_count={record_count})"),
        Some(resume_cursor) => format!(
            "follows records that a view reset has replaced; undo what was read after \
             resume_cursor={resume_cursor}, and resume there"
        ),
    })]
    InvalidCursor {
        /// The cursor.
        cursor: u64,
        /// The number of records in the history.
        record_count: u64,
        /// After a reset, the last cursor that both histories are known to share.
        resume_cursor: Option<u64>,
    },
    /// [`Client::open_feed`] got no position to start from. A later start could skip records.
    #[error(
        "the feed has no start, because the ledger did not answer within {0:?}; open another feed"
    )]
    FeedNotStarted(Duration),
    /// The period of a statement does not start or end within the timeout, so later transfers would change it.
    #[error(
        "the period has not ended: `to`, or else `from`, is {remaining:?} after the ledger's time; repeat the query then"
    )]
    OpenPeriod {
        /// The block time until `to`, or until `from` if there is no `to`.
        remaining: Duration,
    },
    /// No readable key decrypts the details, and a key file or its directory has this error. The log has the path.
    #[error(
        "an encryption-*.key file cannot be read ({0}); repair the path in the log, and repeat the read"
    )]
    UnreadableKeyFile(std::io::ErrorKind),
}

impl QueryError {
    /// Every replica has answered a query for details, and none has them. This is final.
    pub const LOST_DETAILS: Self = Self::Refused(ResultCode::NotFound);

    /// Returns whether the same query may succeed later without any change.
    pub fn is_transient(self) -> bool {
        matches!(
            self,
            Self::Timeout(_)
                | Self::UnknownKey
                | Self::UnreadableKeyFile(_)
                | Self::HistoryUnavailable { .. }
                | Self::Refused(ResultCode::Throttled | ResultCode::HistoryUnavailable)
        )
    }

    /// Returns whether too few replicas have the expired records, for now or for good.
    pub fn is_history_lacking(self) -> bool {
        matches!(
            self,
            Self::Refused(ResultCode::TooOld | ResultCode::HistoryUnavailable)
                | Self::HistoryUnavailable { .. }
        )
    }

    /// Returns how long to wait before repeating the query. Other transient errors have already taken a timeout.
    pub fn get_retry_delay(self) -> Duration {
        match self {
            Self::Refused(ResultCode::HistoryUnavailable) | Self::UnreadableKeyFile(_) => {
                Duration::from_secs(1)
            }
            _ => Duration::ZERO,
        }
    }
}

/// Returns the detail of a reply that holds one successful outcome.
fn decode_detail(payload: &[u8]) -> Result<Detail, QueryError> {
    let outcome = decode_outcomes(payload, 1)
        .or(Err(QueryError::MalformedReply))?
        .remove(0);
    match outcome.result {
        ResultCode::Ok => Ok(outcome.detail),
        result => Err(QueryError::Refused(result)),
    }
}

/// Returns the result with which `payload` says that its sender lacks the records, without decoding a page.
fn decode_lack(payload: &[u8]) -> Option<ResultCode> {
    match (payload.len() <= MAX_REFUSAL_BYTES).then(|| decode_detail(payload))? {
        Err(error @ QueryError::Refused(result)) if error.is_history_lacking() => Some(result),
        _ => None,
    }
}

/// The operators may have activated rules that this SDK lacks, which have at least the switches of its newest.
pub(crate) fn get_known_switches(rules: RulesVersion) -> RuleSwitches {
    rules.min(RulesVersion::CURRENT).get_switches()
}

impl Client {
    /// Returns what a query takes of the bank's read budget. `is_short` is [`ActivityQuery::is_short_read`].
    pub(crate) fn get_query_cost(&self, is_short: bool) -> Duration {
        let read_cost = Duration::from_micros(self.get_genesis().parameters.old_read_cost_us);
        read_cost * if is_short { 1 } else { LONG_QUERY_COST_FACTOR }
    }

    /// Converts the block times `from..to` to record indexes, and reads `account_id` at the same
    /// position. `None` stands for the oldest retained record and for now.
    pub async fn find_range(
        &self,
        account_id: Option<AccountId>,
        from: Option<Timestamp>,
        to: Option<Timestamp>,
    ) -> Result<HistoryRange, QueryError> {
        match self
            .run_query(
                ActivityQuery::FindRange {
                    account_id,
                    from,
                    to,
                },
                |_| None,
            )
            .await?
        {
            Detail::Range(range) => Ok(*range),
            _ => Err(QueryError::MalformedReply),
        }
    }

    /// Reads the movements of `account_id`, or without one the bank's feed, from the start of
    /// `record_indexes`. The page may end early: continue from its end.
    pub async fn read_page(
        &self,
        account_id: Option<AccountId>,
        record_indexes: Range<u64>,
        max_entry_count: u32,
    ) -> Result<Page, QueryError> {
        let threshold = LackThreshold::Quorum;
        self.read_page_with_threshold(account_id, record_indexes, max_entry_count, threshold)
            .await
    }

    /// Like [`Self::read_page`], with another `threshold`.
    pub(crate) async fn read_page_with_threshold(
        &self,
        account_id: Option<AccountId>,
        record_indexes: Range<u64>,
        max_entry_count: u32,
        threshold: LackThreshold,
    ) -> Result<Page, QueryError> {
        let Range {
            start: start_index,
            end: end_index,
        } = record_indexes;
        match self
            .run_query_with_threshold(
                ActivityQuery::ReadPage {
                    account_id,
                    start_index,
                    end_index,
                    max_entry_count,
                },
                |_| None,
                threshold,
            )
            .await?
            .1
        {
            Detail::Page(page) => Ok(*page),
            _ => Err(QueryError::MalformedReply),
        }
    }
}

#[cfg(test)]
fn build_test_committee() -> heronfield_protocol::Committee {
    use heronfield_protocol::{ClusterId, Committee, PublicKey};
    Committee::new(ClusterId::default(), vec![PublicKey([0; 32]); 7])
}
