//! The ordered, resumable feed of everything that touches a bank's accounts.
//!
//! Live pages come from a subscription. Each names the index range that it covers, so a gap shows
//! whatever caused it (a restart, a slow consumer, a cursor from last week) and is read from the
//! history. Both kinds of page need f+1 matching replies, so f replicas can neither forge nor hide
//! an entry.

use std::ops::Range;
use std::pin::pin;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use futures_channel::oneshot;
use futures_util::future::{Either, FutureExt, Shared, select};
use heronfield_protocol::activity::Page;
use heronfield_protocol::{
    ActivityQuery, Compact, Detail, Event, ReleaseReason, ReplicaSet, ResultCode, Timestamp,
};

use super::channel::{QueryEvent, QueryReceiver};
use super::feed_history::FeedHistory;
use super::page_reader::PageReader;
use super::renewal::{RENEWAL_INTERVAL, SILENCE_TIMEOUT};
use super::{QueryError, decode_detail};
use crate::Client;
use crate::background::run_in_background;

/// How long [`Client::open_feed`] waits for the block time.
const START_QUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// How far block time advances when a leader whose clock is 10 s slow is replaced by one that is 10 s fast.
const MAX_BLOCK_TIME_STEP: Duration = Duration::from_secs(20);

pub(super) fn build_subscription(standby_replicas: ReplicaSet) -> ActivityQuery {
    ActivityQuery::Subscribe {
        // Pages of a busy bank are this far apart, which bounds the messages that its feed costs.
        interval_us: 10_000,
        duration_us: 2 * RENEWAL_INTERVAL.as_micros() as u64,
        standby_replicas,
    }
}

/// A bank's records in ledger order, without a gap or a repetition.
///
/// ```no_run
/// # async fn run_example(client: heronfield_client::Client, stored_cursor: u64) -> Result<(), heronfield_client::QueryError> {
/// let mut feed = client.open_feed(Some(stored_cursor));
/// loop {
///     let page = feed.read_page().await?;
///     for (record_index, record) in page.entries.iterate_records() {
///         println!("{record_index}: {:?}", record.get_movement());
///     }
///     // Store `page.end_index` in the same transaction as the effects of the page.
/// }
/// # }
/// ```
pub struct Feed {
    receiver: QueryReceiver,
    cursor: Option<u64>,
    /// Whether `cursor` is known to be within the history.
    is_cursor_checked: bool,
    /// The reader of missed records, the live page that follows them, and the number of reconnections
    /// that are known to precede all pages of that reader.
    gap: Option<(PageReader, Page, usize)>,
    /// The number of [`QueryEvent::Reconnected`] that were read from `receiver`.
    reconnection_count: usize,
    /// Set if the feed starts when it was opened, and has no `cursor` yet.
    start: Option<FeedStart>,
    /// The writes up to this sequence were answered before the feed was opened.
    known_sequence: u64,
    /// The reset number under which `known_sequence` was answered.
    reset_number: u64,
    history: FeedHistory,
}

struct FeedStart {
    opened_at: Instant,
    /// The block time at `opened_at`.
    block_time: Shared<oneshot::Receiver<Result<Timestamp, QueryError>>>,
    /// How much older than `block_time` a record may be that is saved after [`Client::open_feed`] has returned.
    margin: Duration,
}

impl Client {
    /// Returns the record indexes from `cursor`, or from the oldest retained record, to the present.
    pub async fn find_feed_range(&self, cursor: Option<u64>) -> Result<Range<u64>, QueryError> {
        let range = self.find_range(None, None, None).await?;
        let (cursor, record_count) = (cursor.unwrap_or(range.start_index), range.record_count);
        if cursor > record_count {
            return Err(QueryError::InvalidCursor {
                cursor,
                record_count,
            });
        }
        Ok(cursor..record_count)
    }

    /// Opens the feed at the record index `cursor`. The feeds of one client share a subscription.
    ///
    /// Without a cursor it has every record that is saved after this call, whenever it is first read.
    /// The call then blocks for one query, at most for a second. The feed may also have the records of
    /// the last round trip, and of 20 s more if that query takes longer, except for writes that this
    /// client knows to be older. During an outage of over 20 s it can miss a record that was proposed
    /// before the outage. For an exact start without blocking, pass the end of [`Self::find_feed_range`].
    pub fn open_feed(&self, cursor: Option<u64>) -> Feed {
        let mut feed = self.open_live_feed(cursor);
        if cursor.is_none() {
            (feed.reset_number, feed.known_sequence) = self.get_max_sequence();
            feed.start = Some(self.query_feed_start());
        }
        feed
    }

    /// Block time never decreases, so no record after an answered query is older than its answer. Without
    /// that answer, a record and then a step of block time may precede the query.
    fn query_feed_start(&self) -> FeedStart {
        let (client, opened_at) = (self.clone(), Instant::now());
        let (time_sender, block_time) = oneshot::channel();
        // `block_on` would panic inside the caller's own `block_on`.
        let (success_sender, success_receiver) = mpsc::channel();
        run_in_background(async move {
            let result = client.find_block_time(opened_at).await;
            _ = success_sender.send(result.is_ok());
            _ = time_sender.send(result);
        });
        FeedStart {
            opened_at,
            block_time: block_time.shared(),
            margin: match success_receiver.recv_timeout(START_QUERY_TIMEOUT) {
                Ok(true) => Duration::ZERO,
                _ => MAX_BLOCK_TIME_STEP,
            },
        }
    }

    /// Like [`Self::open_feed`], but without a cursor the feed starts only during the first
    /// [`Feed::read_page`] that succeeds, which saves two queries.
    pub fn open_live_feed(&self, cursor: Option<u64>) -> Feed {
        let receiver = QueryReceiver::register_query(self, true);
        // A new subscription starts with a page, so the feed need not wait for a heartbeat.
        receiver.request_renewal(Duration::ZERO);
        Feed {
            receiver,
            cursor,
            is_cursor_checked: false,
            gap: None,
            reconnection_count: 0,
            start: None,
            reset_number: 0,
            known_sequence: 0,
            history: FeedHistory::default(),
        }
    }

    /// Returns the block time at `time`, unless it has stepped since. It uses the elapsed time, so an offset
    /// between the bank's clock and block time does not matter.
    async fn find_block_time(&self, time: Instant) -> Result<Timestamp, QueryError> {
        let block_time = self.find_range(None, None, None).await?.timestamp;
        Ok(block_time.saturating_sub(time.elapsed()))
    }
}

impl Feed {
    /// Sets the cursor of a feed that starts at the time of [`Client::open_feed`].
    async fn resolve_start(&mut self) -> Result<(), QueryError> {
        let Some(start) = &self.start else {
            return Ok(());
        };
        let client = self.receiver.get_client().with_shared_timeout();
        let block_time = match start.block_time.clone().await {
            Ok(Ok(time)) => time,
            _ => client.find_block_time(start.opened_at).await?,
        };
        let from = block_time.saturating_sub(start.margin);
        let cursor = client.find_range(None, Some(from), None).await?.start_index;
        // After a reset, other writes may have the known sequences.
        if self.known_sequence > 0 && client.read_reset_number().await != Ok(self.reset_number) {
            self.known_sequence = 0;
        }
        (self.cursor, self.is_cursor_checked, self.start) = (Some(cursor), true, None);
        Ok(())
    }

    /// Returns the page that starts where the previous one ended. On a quiet ledger an empty page
    /// arrives every second. After an error, or if the future is dropped, call it again.
    ///
    /// Shortly after a view reset has replaced records before the cursor, every call fails with
    /// [`QueryError::InvalidCursor`].
    pub async fn read_page(&mut self) -> Result<Page, QueryError> {
        self.history.check_comparisons()?;
        self.resolve_start().await?;
        let mut may_precede_reconnection = false;
        let page = loop {
            if let Some((reader, live_page, reconnection_count)) = &mut self.gap {
                // Whatever commits without a subscription during this read becomes the next gap.
                let renewals = self.receiver.run_renewals();
                let Either::Left((result, _)) =
                    select(pin!(reader.read_page()), pin!(renewals)).await;
                // After a view reset, the reader may hold pages of both histories.
                let current_count = self.receiver.count_reconnections();
                if std::mem::replace(reconnection_count, current_count) != current_count {
                    self.history.start_comparison(self.receiver.get_client());
                    reader.discard_buffered_pages();
                    may_precede_reconnection = true;
                }
                match result.inspect_err(|error| self.history.record_error(*error))? {
                    Some(page) => break page,
                    None => {
                        let page = std::mem::take(live_page);
                        self.gap = None;
                        break page;
                    }
                }
            }
            let live_page = self.receive_live_page().await?;
            let cursor = self.cursor.unwrap_or(live_page.start_index);
            // The page may be older than a valid cursor, which only a new query can tell.
            if !self.is_cursor_checked && cursor > live_page.end_index {
                self.receiver
                    .get_client()
                    .find_feed_range(Some(cursor))
                    .await?;
            }
            self.is_cursor_checked = true;
            if cursor >= live_page.start_index {
                break skip_records_before(live_page, cursor);
            }
            let reader =
                (self.receiver.get_client()).open_gap_reader(cursor..live_page.start_index);
            self.gap = Some((reader, live_page, self.reconnection_count));
        };
        self.cursor = Some(page.end_index);
        self.history.record_page(&page);
        if may_precede_reconnection {
            self.history.start_comparison(self.receiver.get_client());
        }
        self.receiver.renew_if_due();
        Ok(skip_known_writes(page, self.known_sequence))
    }

    /// Returns the index at which the next page starts, once it is known.
    pub fn get_cursor(&self) -> Option<u64> {
        self.cursor
    }

    async fn receive_live_page(&mut self) -> Result<Page, QueryError> {
        let timeout = self
            .receiver
            .get_client()
            .get_limits()
            .timeout
            .max(SILENCE_TIMEOUT);
        let deadline = Instant::now() + timeout;
        while Instant::now() < deadline {
            let renewal_at = self.receiver.renew_if_due();
            let event = self.receiver.receive_until(deadline.min(renewal_at)).await;
            if event == Some(QueryEvent::Reconnected) {
                self.reconnection_count += 1;
                self.history.start_comparison(self.receiver.get_client());
            }
            let Some(QueryEvent::Agreed(payload)) = event else {
                continue;
            };
            match decode_detail(&payload) {
                Ok(Detail::Page(page)) => return Ok(*page),
                Ok(_) => return Err(QueryError::MalformedReply),
                Err(QueryError::Refused(ResultCode::Throttled)) => {
                    self.receiver.request_renewal(SILENCE_TIMEOUT);
                }
                Err(error) => return Err(error),
            }
        }
        Err(QueryError::Timeout(timeout))
    }
}

/// Removes the entries up to the last record of the write with `known_sequence`. An expiry has the
/// sequence of the write before it, however much later it happens.
fn skip_known_writes(mut page: Page, known_sequence: u64) -> Page {
    let known_records = (page.entries.iterate_records()).take_while(|(_, record)| {
        let is_expiry = matches!(
            record.event,
            Event::KeyExpired(_)
                | Event::HoldReleased {
                    reason: ReleaseReason::Expired,
                    ..
                }
        );
        record.sequence + u64::from(is_expiry) <= known_sequence
    });
    if let Some((last_index, _)) = known_records.last() {
        page.entries = skip_records_before(page.clone(), last_index + 1).entries;
    }
    page
}

/// Returns the part of `page` from `cursor`, which is not below its start.
fn skip_records_before(page: Page, cursor: u64) -> Page {
    if page.start_index == cursor {
        return page;
    }
    let mut remainder = Page {
        end_index: page.end_index.max(cursor),
        ..Page::build_empty(cursor)
    };
    for (index, record) in page
        .entries
        .iterate_records()
        .filter(|&(index, _)| index >= cursor)
    {
        remainder
            .entries
            .push_record(index, &record.encode_to_vec());
    }
    remainder
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::{Event, Record, Timestamp};

    use super::*;

    #[test]
    fn skip_records_that_an_earlier_page_covered() {
        let record = Record {
            sequence: 1,
            timestamp: Timestamp(1),
            event: Event::RetentionAdvanced {
                first_retained_index: 0,
            },
        };
        let mut page = Page {
            end_index: 20,
            ..Page::build_empty(10)
        };
        [11, 15, 19]
            .into_iter()
            .for_each(|index| page.entries.push_record(index, &record.encode_to_vec()));
        let remainder = skip_records_before(page.clone(), 15);
        assert_eq!((remainder.start_index, remainder.end_index), (15, 20));
        assert!(
            remainder
                .entries
                .iterate_records()
                .eq([(15, record.clone()), (19, record)])
        );
        assert_eq!(skip_records_before(page, 25), Page::build_empty(25));
    }
}
