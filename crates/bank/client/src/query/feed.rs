//! The ordered, resumable feed of everything that touches a bank's accounts.
//!
//! Live pages come from a subscription. Each names the index range that it covers, so a gap shows
//! whatever caused it (a restart, a slow consumer, a cursor from last week) and is read from the
//! history. Both kinds of page need f+1 matching replies, so f replicas can neither forge nor hide
//! an entry.

mod polling;

use std::pin::pin;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use futures_util::future::{Either, select};
use heronfield_protocol::{ActivityQuery, Compact, Detail, Page, ReplicaMask, ResultCode};

pub use self::polling::PolledPage;
use super::channel::{QueryEvent, QueryReceiver};
use super::cursor::{Lineage, get_record_index};
use super::page_reader::PageReader;
use super::renewal::{RENEWAL_INTERVAL, SILENCE_TIMEOUT};
use super::{QueryError, decode_detail};
use crate::Client;
use crate::background::run_in_background;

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
    /// The cursor after the last entry that the feed has returned, or else that of its start.
    entry_cursor: Option<u64>,
    /// That of the history which was last found to have `cursor`.
    lineage: Option<Lineage>,
    /// The reader of missed records, and the live page that follows them.
    gap: Option<(PageReader, Page)>,
    /// The error that has ended the feed.
    failure: Option<QueryError>,
}

impl Client {
    /// Opens the feed at `cursor`. The feeds of one client share a subscription.
    ///
    /// Without a cursor the call blocks for one ordered query, and the feed has exactly the records after
    /// it. If the query times out, every read fails with [`QueryError::FeedNotStarted`]. For the same start
    /// without blocking, pass the end of [`Self::find_feed_range`].
    pub fn open_feed(&self, cursor: Option<u64>) -> Feed {
        let start = cursor.map_or_else(|| self.wait_for_end_cursor(), Ok);
        Feed {
            failure: start.err(),
            ..self.open_live_feed(start.ok())
        }
    }

    fn wait_for_end_cursor(&self) -> Result<u64, QueryError> {
        // `block_on` would panic inside the caller's own `block_on`.
        let (client, (sender, receiver)) = (self.clone(), mpsc::channel());
        run_in_background(async move { _ = sender.send(client.find_feed_range(None).await) });
        match receiver.recv() {
            Ok(Ok(cursors)) => Ok(cursors.end),
            Ok(Err(error)) if !error.is_transient() => Err(error),
            _ => Err(QueryError::FeedNotStarted(self.get_limits().timeout)),
        }
    }

    /// Like [`Self::open_feed`], but it never blocks: without a cursor the feed starts during the first
    /// [`Feed::read_page`] that succeeds.
    pub fn open_live_feed(&self, cursor: Option<u64>) -> Feed {
        let receiver = QueryReceiver::register_query(self, true);
        // A new subscription starts with a page, so the feed need not wait for a heartbeat.
        receiver.request_renewal(Duration::ZERO);
        Feed {
            receiver,
            cursor,
            entry_cursor: cursor,
            lineage: None,
            gap: None,
            failure: None,
        }
    }
}

impl Feed {
    /// Returns the page that starts where the previous one ended. Its `start_index` and `end_index` are
    /// cursors, which differ from record indexes after a view reset. On a quiet ledger an empty page
    /// arrives every second. After a [transient](QueryError::is_transient) error, or if the future is
    /// dropped, call it again.
    ///
    /// Once a view reset has dropped the feed's start or an entry that it has returned, every call fails
    /// with [`QueryError::InvalidCursor`], before any page of the new history. If the reset has dropped
    /// only the range of empty pages, the feed returns to where the new history begins.
    pub async fn read_page(&mut self) -> Result<Page, QueryError> {
        self.failure.map_or(Ok(()), Err)?;
        let result = self.read_next_page().await;
        if let Err(error @ QueryError::InvalidCursor { .. }) = result {
            self.failure = Some(error);
        }
        result
    }

    async fn read_next_page(&mut self) -> Result<Page, QueryError> {
        loop {
            if self.is_lineage_outdated() {
                self.follow_reset().await?;
            }
            let result = self.read_page_at_cursor().await.transpose();
            // Neither a page nor an error counts that may be from another history.
            let Some(page) = result.filter(|_| !self.is_lineage_outdated()) else {
                continue;
            };
            let mut page = page?;
            page.start_index = self.build_cursor(page.start_index);
            page.end_index = self.build_cursor(page.end_index);
            if let Some((record_index, _)) = page.entries.iterate_records().last() {
                self.entry_cursor = Some(self.build_cursor(record_index + 1));
            }
            self.cursor = Some(page.end_index);
            self.receiver.renew_if_due();
            return Ok(page);
        }
    }

    /// Returns whether any query of the client has been answered after a later reset.
    fn is_lineage_outdated(&self) -> bool {
        let reset_number = self.receiver.get_client().get_query_reset_number();
        let lineage = self.lineage.as_ref();
        lineage.is_some_and(|lineage| lineage.reset_number < reset_number)
    }

    /// Moves to the history after the last known reset, unless that lacks what the feed has returned.
    async fn follow_reset(&mut self) -> Result<(), QueryError> {
        self.gap = None;
        let lineage = self.receiver.get_client().read_lineage().await?;
        if let Some((cursor, entry_cursor)) = self.cursor.zip(self.entry_cursor)
            && let Err(QueryError::InvalidCursor { resume_cursor, .. }) =
                lineage.resolve_cursor(cursor)
        {
            let entry_index = lineage.resolve_cursor(entry_cursor)?;
            let resume_index = resume_cursor.map_or(0, get_record_index);
            self.cursor = Some(lineage.build_cursor(entry_index.max(resume_index)));
        }
        self.lineage = Some(lineage);
        Ok(())
    }

    /// Returns the next page of the gap or of the subscription, or `None` if the live page does not
    /// continue at the cursor. Sets `lineage` before it returns a page.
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
        match &self.lineage {
            Some(lineage) if lineage.reset_number != reset_number => return Ok(None),
            Some(_) => {}
            None => {
                let lineage = match self.cursor.map(get_record_index) > Some(live_page.end_index) {
                    // The page may be older than a valid cursor, which only a new query can tell.
                    true => client.locate_cursor(self.cursor).await?.1,
                    false => client.read_lineage().await?,
                };
                if lineage.reset_number != reset_number {
                    return Ok(None);
                }
                let start_cursor = lineage.build_cursor(live_page.start_index);
                lineage.resolve_cursor(*self.cursor.get_or_insert(start_cursor))?;
                (self.entry_cursor, self.lineage) = (self.cursor, Some(lineage));
            }
        }
        let next_index = self.cursor.map_or(live_page.start_index, get_record_index);
        if next_index >= live_page.start_index {
            return Ok(Some(skip_records_before(live_page, next_index)));
        }
        let reader = client.open_gap_reader(next_index..live_page.start_index);
        self.gap = Some((reader, live_page));
        Ok(None)
    }

    /// Returns whether the next page comes from the subscription, as far as the feed knows, and not from the history.
    pub fn is_live(&self) -> bool {
        self.gap.is_none()
    }

    /// Returns the cursor at which the next page starts, once it is known.
    pub fn get_cursor(&self) -> Option<u64> {
        self.cursor
    }

    /// Returns the cursor that precedes `record_index`, which is within the last page or at its end.
    pub fn build_cursor(&self, record_index: u64) -> u64 {
        let lineage = self.lineage.as_ref();
        lineage.map_or(record_index, |lineage| lineage.build_cursor(record_index))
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
        Err(self
            .receiver
            .get_client()
            .explain_timeout(QueryError::Timeout(timeout)))
    }
}

/// Returns the part of `page` from `start_index`, which is not below its start.
fn skip_records_before(page: Page, start_index: u64) -> Page {
    if page.start_index == start_index {
        return page;
    }
    let mut remainder = Page {
        end_index: page.end_index.max(start_index),
        ..Page::build_empty(start_index)
    };
    for (index, record) in page
        .entries
        .iterate_records()
        .filter(|&(index, _)| index >= start_index)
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
