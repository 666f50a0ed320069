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
    ActivityQuery, Compact, Detail, Event, ReleaseReason, ReplicaMask, ResultCode, Timestamp,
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
/// How closely [`FeedStart::find_early_cursor`] finds the time of a record.
const START_RESOLUTION: Duration = Duration::from_secs(1);

pub(super) fn build_subscription(standby_replicas: ReplicaMask) -> ActivityQuery {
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
    opened_at: Instant,
    /// The reader of missed records, and the live page that follows them.
    gap: Option<(PageReader, Page)>,
    /// Set if the feed starts when it was opened, and has no `cursor` yet.
    start: Option<FeedStart>,
    /// The writes up to this sequence were answered before the feed was opened.
    known_sequence: u64,
    /// The reset number under which `known_sequence` was answered.
    reset_number: u64,
    /// Set once `cursor` is known to be within the history.
    history: Option<FeedHistory>,
    /// The [`QueryError::InvalidCursor`] that has ended the feed.
    failure: Option<QueryError>,
}

struct FeedStart {
    /// The block time when the feed was opened.
    block_time: Shared<oneshot::Receiver<Result<Timestamp, QueryError>>>,
    /// Whether `block_time` was known before [`Client::open_feed`] returned, so that no later record is older.
    is_exact: bool,
    /// The progress of [`Self::find_early_cursor`]: the last record before `block_time` is in this period.
    last_record_period: Option<Range<Timestamp>>,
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
    /// the last round trip, except for writes that this client knows to be older. If that query takes
    /// longer, the feed starts 20 s before the ledger's last record before the call, however old that is.
    /// It then misses a record only if that was proposed even earlier and is saved after the call. For an
    /// exact start without blocking, pass the end of [`Self::find_feed_range`].
    pub fn open_feed(&self, cursor: Option<u64>) -> Feed {
        let mut feed = self.open_live_feed(cursor);
        if cursor.is_none() {
            (feed.reset_number, feed.known_sequence) = self.get_max_sequence();
            feed.start = Some(self.query_feed_start(feed.opened_at));
        }
        feed
    }

    /// Block time never decreases, so no record after an answered query is older than its answer. Without
    /// that answer, a record and then a step of block time, or an outage, may precede the query.
    fn query_feed_start(&self, opened_at: Instant) -> FeedStart {
        let client = self.clone();
        let (time_sender, block_time) = oneshot::channel();
        // `block_on` would panic inside the caller's own `block_on`.
        let (success_sender, success_receiver) = mpsc::channel();
        run_in_background(async move {
            let result = client.find_block_time(opened_at).await;
            _ = success_sender.send(result.is_ok());
            _ = time_sender.send(result);
        });
        FeedStart {
            block_time: block_time.shared(),
            last_record_period: None,
            is_exact: success_receiver.recv_timeout(START_QUERY_TIMEOUT) == Ok(true),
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
            opened_at: Instant::now(),
            gap: None,
            start: None,
            reset_number: 0,
            known_sequence: 0,
            history: None,
            failure: None,
        }
    }

    /// Returns the block time at `time`, unless it has stepped since. It uses the elapsed time, so an offset
    /// between the bank's clock and block time does not matter.
    async fn find_block_time(&self, time: Instant) -> Result<Timestamp, QueryError> {
        let block_time = self.find_range(None, None, None).await?.timestamp;
        Ok(block_time.saturating_sub(time.elapsed()))
    }

    async fn find_start_index(&self, from: Option<Timestamp>) -> Result<u64, QueryError> {
        Ok(self.find_range(None, from, None).await?.start_index)
    }
}

impl FeedStart {
    /// Returns the cursor at [`MAX_BLOCK_TIME_STEP`] before the last record that precedes `block_time`.
    /// A block keeps the time of its proposal, however long an outage delays its commit.
    async fn find_early_cursor(
        &mut self,
        client: &Client,
        block_time: Timestamp,
    ) -> Result<u64, QueryError> {
        let period = self
            .last_record_period
            .get_or_insert(Timestamp(0)..block_time);
        let retained_index = client.find_start_index(None).await?;
        let end_index = client.find_start_index(Some(period.end)).await?;
        // The archives may lack what precedes the retention.
        let find_index = async |time| match client.find_start_index(Some(time)).await {
            Err(
                QueryError::Refused(ResultCode::TooOld) | QueryError::HistoryUnavailable { .. },
            ) => Ok(retained_index.min(end_index)),
            result => result,
        };
        // The step doubles until it has passed a record, and then halves.
        while end_index > 0 && period.end.duration_since(period.start) > START_RESOLUTION {
            let step = block_time
                .duration_since(period.end)
                .max(START_RESOLUTION)
                .min(period.end.duration_since(period.start) / 2);
            let time = period.end.saturating_sub(step);
            match find_index(time).await? < end_index {
                true => period.start = time,
                false => period.end = time,
            }
        }
        find_index(period.start.saturating_sub(MAX_BLOCK_TIME_STEP)).await
    }
}

impl Feed {
    /// Sets the cursor of a feed that starts at the time of [`Client::open_feed`].
    async fn resolve_start(&mut self) -> Result<(), QueryError> {
        let Some(start) = &mut self.start else {
            return Ok(());
        };
        let client = self.receiver.get_client().with_shared_timeout();
        let block_time = match start.block_time.clone().await {
            Ok(Ok(time)) => time,
            _ => client.find_block_time(self.opened_at).await?,
        };
        let reset_number = client.get_query_reset_number();
        let cursor = match start.is_exact {
            true => client.find_start_index(Some(block_time)).await?,
            false => start.find_early_cursor(&client, block_time).await?,
        };
        self.history = Some(FeedHistory::new(
            self.receiver.get_client(),
            reset_number,
            cursor,
            self.opened_at,
        ));
        (self.cursor, self.start) = (Some(cursor), None);
        Ok(())
    }

    /// Returns the page that starts where the previous one ended. On a quiet ledger an empty page
    /// arrives every second. After an error, or if the future is dropped, call it again.
    ///
    /// Once a view reset has replaced records before the cursor, every call fails with
    /// [`QueryError::InvalidCursor`]. No page of the new history precedes that error.
    pub async fn read_page(&mut self) -> Result<Page, QueryError> {
        self.failure.map_or(Ok(()), Err)?;
        let result = self.read_next_page().await;
        if let Err(error @ QueryError::InvalidCursor { .. }) = result {
            self.failure = Some(error);
        }
        result
    }

    async fn read_next_page(&mut self) -> Result<Page, QueryError> {
        self.resolve_start().await?;
        let client = self.receiver.get_client().clone();
        loop {
            if let Some(history) = &mut self.history
                && history.is_outdated(&client)
            {
                self.gap = None;
                history.follow_reset(&client).await?;
            }
            let Some(page) = self.read_page_at_cursor().await.transpose() else {
                continue;
            };
            // Neither a page nor an error counts that may be from another history.
            let history = match &mut self.history {
                Some(history) if history.is_outdated(&client) => continue,
                Some(history) => history,
                None => return page,
            };
            let page = page?;
            self.cursor = Some(page.end_index);
            history.record_page(&page);
            self.receiver.renew_if_due();
            // After a reset, other writes may have the known sequences.
            return Ok(match history.get_reset_number() == self.reset_number {
                true => skip_known_writes(page, self.known_sequence),
                false => page,
            });
        }
    }

    /// Returns the next page of the gap or of the subscription, or `None` if the live page does not
    /// continue at the cursor. Sets `history` before it returns a page.
    async fn read_page_at_cursor(&mut self) -> Result<Option<Page>, QueryError> {
        if let Some((reader, _)) = &mut self.gap {
            // Whatever commits without a subscription during this read becomes the next gap.
            let page = {
                let renewals = self.receiver.run_renewals();
                let Either::Left((result, _)) =
                    select(pin!(reader.read_page()), pin!(renewals)).await;
                result?
            };
            return Ok(page.or_else(|| self.gap.take().map(|(_, live_page)| live_page)));
        }
        let (reset_number, live_page) = self.receive_live_page().await?;
        let client = self.receiver.get_client();
        let cursor = self.cursor.unwrap_or(live_page.start_index);
        match &self.history {
            Some(history) if history.get_reset_number() != reset_number => return Ok(None),
            Some(_) => {}
            None => {
                // The page may be older than a valid cursor, which only a new query can tell.
                if cursor > live_page.end_index {
                    client.find_feed_range(Some(cursor)).await?;
                }
                let started_at = self.cursor.map_or_else(Instant::now, |_| self.opened_at);
                self.history = Some(FeedHistory::new(client, reset_number, cursor, started_at));
                self.cursor = Some(cursor);
            }
        }
        if cursor >= live_page.start_index {
            return Ok(Some(skip_records_before(live_page, cursor)));
        }
        self.gap = Some((
            client.open_gap_reader(cursor..live_page.start_index),
            live_page,
        ));
        Ok(None)
    }

    /// Returns the index at which the next page starts, once it is known.
    pub fn get_cursor(&self) -> Option<u64> {
        self.cursor
    }

    /// Returns the next page of the subscription, after its reset number.
    async fn receive_live_page(&mut self) -> Result<(u64, Page), QueryError> {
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
            let Some(QueryEvent::Agreed {
                payload,
                reset_number,
            }) = event
            else {
                continue;
            };
            match decode_detail(&payload) {
                Ok(Detail::Page(page)) => return Ok((reset_number, *page)),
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
    let known_records = page.entries.iterate_records().take_while(|(_, record)| {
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
