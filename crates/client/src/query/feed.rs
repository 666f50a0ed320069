//! The ordered, resumable feed of everything that touches a bank's accounts.
//!
//! Live pages come from a subscription. Each names the index range that it covers, so a gap shows
//! whatever caused it (a restart, a slow consumer, a cursor from last week) and is read from the
//! history. Both kinds of page need f+1 matching replies, so f replicas can neither forge nor hide
//! an entry.

use std::convert::Infallible;
use std::ops::Range;
use std::pin::pin;
use std::time::{Duration, Instant};

use futures_timer::Delay;
use futures_util::future::{Either, select};
use heronfield_protocol::activity::{HEARTBEAT_INTERVAL_US, Page};
use heronfield_protocol::{ActivityQuery, Compact, Detail, ReplicaSet, ResultCode};

use super::channel::{QueryEvent, QueryReceiver};
use super::page_reader::PageReader;
use super::{QueryCommand, QueryError, decode_detail};
use crate::Client;

/// The subscription is renewed after this time without a page: replicas forget it on a restart.
const SILENCE_TIMEOUT: Duration = Duration::from_micros(2 * HEARTBEAT_INTERVAL_US);
/// It is also renewed after half to all of this time, which brings restarted replicas back into it.
/// The time is random, because after an outage all banks renew at once.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(30);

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
    /// The reader of missed records, and the live page that follows them.
    gap: Option<(PageReader, Page)>,
    renewal: RenewalTimer,
}

/// Decides when a feed subscribes again.
struct RenewalTimer {
    subscribed_at: Instant,
    /// The time of the next renewal if live pages keep arriving.
    due_at: Instant,
}

impl RenewalTimer {
    fn get_deadline(&self, receiver: &QueryReceiver) -> Instant {
        let silent_since = receiver.get_last_event_time().max(self.subscribed_at);
        self.due_at.min(silent_since + SILENCE_TIMEOUT)
    }

    fn renew_if_due(&mut self, receiver: &QueryReceiver) {
        let now = Instant::now();
        if now >= self.get_deadline(receiver) {
            (receiver.get_client()).send_query_command(QueryCommand::Subscribe);
            self.subscribed_at = now;
            self.due_at = now + RENEWAL_INTERVAL.mul_f64(rand::random_range(0.5..1.0));
        }
    }

    async fn run_renewals(&mut self, receiver: &QueryReceiver) -> Infallible {
        loop {
            let deadline = self.get_deadline(receiver);
            Delay::new(deadline.saturating_duration_since(Instant::now())).await;
            self.renew_if_due(receiver);
        }
    }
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

    /// Opens the feed at the record index `cursor`, or without one at the present. The feeds of one
    /// client share a subscription.
    pub fn open_feed(&self, cursor: Option<u64>) -> Feed {
        Feed {
            receiver: QueryReceiver::register_query(self, true),
            cursor,
            is_cursor_checked: false,
            gap: None,
            renewal: RenewalTimer {
                subscribed_at: Instant::now(),
                due_at: Instant::now(),
            },
        }
    }
}

impl Feed {
    /// Returns the page that starts where the previous one ended. On a quiet ledger an empty page
    /// arrives every second. After an error, or if the future is dropped, call it again.
    pub async fn read_page(&mut self) -> Result<Page, QueryError> {
        let page = loop {
            if let Some((reader, live_page)) = &mut self.gap {
                // Whatever commits without a subscription during this read becomes the next gap.
                let renewals = self.renewal.run_renewals(&self.receiver);
                let Either::Left((result, _)) =
                    select(pin!(reader.read_page()), pin!(renewals)).await;
                match result? {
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
                (self.receiver.get_client()).open_page_reader(None, cursor..live_page.start_index);
            self.gap = Some((reader, live_page));
        };
        self.cursor = Some(page.end_index);
        self.renewal.renew_if_due(&self.receiver);
        Ok(page)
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
            self.renewal.renew_if_due(&self.receiver);
            let Some(QueryEvent::Agreed(payload)) = self
                .receiver
                .receive_until(deadline.min(Instant::now() + SILENCE_TIMEOUT))
                .await
            else {
                self.renewal.due_at = Instant::now();
                continue;
            };
            match decode_detail(&payload) {
                Ok(Detail::Page(page)) => return Ok(*page),
                Ok(_) => return Err(QueryError::MalformedReply),
                Err(QueryError::Refused(ResultCode::Throttled)) => {
                    self.renewal.due_at = self.renewal.due_at.min(Instant::now() + SILENCE_TIMEOUT);
                }
                Err(error) => return Err(error),
            }
        }
        Err(QueryError::Timeout(timeout))
    }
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
