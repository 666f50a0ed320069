//! The bytes that a replica relays for banks, and the sessions that it redirects to stay within its budget.
//!
//! The largest sessions go first. They have the most bytes per signature, so they cost the least on another route.

use std::cmp::Reverse;
use std::time::Duration;

use hashbrown::HashMap;
use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::block::MAX_BLOCK_BYTES;
use heronfield_protocol::request::REQUEST_OVERHEAD_BYTES;
use heronfield_protocol::{BankId, BankMessage, Delivery, Request, SessionId};

use super::uplink::MIN_UPLINK_BYTES;

/// The bytes are compared with the budget this often.
const PERIOD: Duration = Duration::from_millis(100);
/// The windows stay small for this long after the link was full. The pools may hold what the banks sent until it expires.
const THIN_LINK_DURATION: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(super) struct RelayBudget {
    budget_mbit: u64,
    period_start: Duration,
    /// What the previous period has left of its budget. It covers a burst, such as the backlog of a view change.
    spare_bytes: usize,
    /// The bytes of the period, and the part of them that each session could avoid.
    total_bytes: usize,
    session_bytes: HashMap<(BankId, SessionId), usize>,
    /// The first and the last time at which the window was full, with gaps of less than a period between them.
    full_window_times: Option<(Duration, Duration)>,
    /// When admission last reported that the banks fill this replica's link.
    pub(super) link_full_at: Option<Duration>,
}

impl RelayBudget {
    pub(super) fn new(budget_mbit: u64) -> Self {
        Self {
            budget_mbit,
            period_start: Duration::ZERO,
            spare_bytes: 0,
            total_bytes: 0,
            session_bytes: HashMap::new(),
            full_window_times: None,
            link_full_at: None,
        }
    }

    /// Returns what the uplink window admits beyond the bytes that the link has recently delivered.
    pub(super) fn get_min_window_bytes(&self, now: Duration) -> usize {
        match self.is_link_thin(now) {
            true => MIN_UPLINK_BYTES,
            false => self
                .count_allowed_bytes(PERIOD / 4)
                .clamp(MIN_UPLINK_BYTES, MAX_BLOCK_BYTES),
        }
    }

    pub(super) fn is_link_full(&self, now: Duration) -> bool {
        self.link_full_at
            .is_some_and(|time| now < time + 2 * PERIOD)
    }

    /// Returns whether the link is known to carry less than the banks may send.
    pub(super) fn is_link_thin(&self, now: Duration) -> bool {
        self.link_full_at
            .is_some_and(|time| now < time + THIN_LINK_DURATION)
    }

    fn count_allowed_bytes(&self, duration: Duration) -> usize {
        (duration.as_micros() * u128::from(self.budget_mbit) / 8) as usize
    }

    pub(super) fn charge_bytes(&mut self, byte_count: usize) {
        self.total_bytes += byte_count;
    }

    /// Charges the copies of `request` for `receiver_count` peers.
    pub(super) fn charge_request(&mut self, request: &Request, receiver_count: usize) {
        let byte_count = receiver_count * (REQUEST_OVERHEAD_BYTES + request.get_payload().len());
        self.charge_bytes(byte_count);
        let header = request.get_header();
        if byte_count > 0 && matches!(header.get_delivery(), Delivery::Relayed(_)) {
            let session = (header.bank_id, header.session_id);
            *self.session_bytes.entry(session).or_default() += byte_count;
        }
    }

    /// Records that flow control allows no further relay.
    pub(super) fn record_full_window(&mut self, now: Duration) {
        let times = self
            .full_window_times
            .filter(|&(_, last)| now < last + PERIOD);
        self.full_window_times = Some((times.map_or(now, |(first, _)| first), now));
    }

    /// Returns whether the window has been full for a period, so that the link carries less than the budget.
    /// A burst or a short stall fills it for less.
    pub(super) fn is_congested(&self, now: Duration) -> bool {
        self.full_window_times
            .is_some_and(|(first, last)| first + PERIOD <= last && now < last + PERIOD)
    }

    /// Ends the period if it is over. Returns a redirect for each of the largest sessions, until the others fit
    /// into the budget, and into three quarters of what was sent if the link is congested.
    pub(super) fn take_redirects(&mut self, now: Duration) -> Vec<AddressedMessage> {
        let elapsed = now.saturating_sub(self.period_start);
        if elapsed < PERIOD {
            return Vec::new();
        }
        let mut byte_count = std::mem::take(&mut self.total_bytes);
        let mut max_bytes = self.count_allowed_bytes(elapsed);
        self.period_start = now;
        let spare_bytes =
            std::mem::replace(&mut self.spare_bytes, max_bytes.saturating_sub(byte_count));
        if self.is_congested(now) {
            max_bytes = max_bytes.min(byte_count / 4 * 3);
        } else if byte_count <= max_bytes + spare_bytes {
            max_bytes += spare_bytes;
        }
        let mut sessions = Vec::from_iter(
            self.session_bytes
                .drain()
                .filter(|_| byte_count > max_bytes),
        );
        sessions.sort_unstable_by_key(|&(session, bytes)| (Reverse(bytes), session));
        let redirects = sessions
            .into_iter()
            .map_while(|((bank_id, session_id), bytes)| {
                let is_redirected = byte_count > max_bytes;
                byte_count -= bytes;
                is_redirected.then_some(AddressedMessage {
                    bank_id,
                    session_id,
                    message: BankMessage::Redirect,
                })
            });
        redirects.collect()
    }
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::{ClusterId, ReplicaIndex, RequestHeader, Route, SigningKey};

    use super::*;
    use crate::dissemination::request_pool::tests::build_request;

    /// Returns the redirected banks after bank k has caused k times 10 kB within one period, for k from 1 to 4.
    fn list_redirected_banks(budget: &mut RelayBudget, now: Duration) -> Vec<u32> {
        for bank_id in 1..=4 {
            let header = RequestHeader {
                route: Route::build_direct([], 0),
                nonce: RequestHeader::build_nonce(0, Delivery::Relayed(ReplicaIndex(0)), 0),
                ..*build_request(bank_id, 0, 1).get_header()
            };
            let (payload, key) = (
                [0; 10_000 - REQUEST_OVERHEAD_BYTES],
                SigningKey::from_seed([1; 32]),
            );
            let request = Request::build_signed(header, &payload, ClusterId::default(), &key);
            budget.charge_request(&request.unwrap(), bank_id as usize);
        }
        let redirects = budget.take_redirects(now);
        Vec::from_iter(redirects.iter().map(|redirect| redirect.bank_id.0))
    }

    #[test]
    fn redirect_the_largest_sessions_until_the_others_fit() {
        let actual =
            [8, 7, 4].map(|mbit| list_redirected_banks(&mut RelayBudget::new(mbit), PERIOD));
        assert_eq!(actual, [vec![], vec![4], vec![4, 3]]);
    }

    #[test]
    fn redirect_for_a_lasting_excess_but_not_for_one_burst() {
        let mut budget = RelayBudget::new(5);
        assert_eq!(budget.take_redirects(PERIOD), []);
        let actual = [2, 3].map(|count| list_redirected_banks(&mut budget, count * PERIOD));
        assert_eq!(actual, [vec![], vec![4]]);
    }

    #[test]
    fn start_with_a_window_that_a_slow_link_delivers_in_time() {
        let sizes = [14, 70, 700].map(|mbit| RelayBudget::new(mbit).get_min_window_bytes(PERIOD));
        assert_eq!(sizes, [128 << 10, 218_750, MAX_BLOCK_BYTES]);
    }

    #[test]
    fn redirect_only_while_the_window_stays_full() {
        let list_redirects = |full_times_ms: &[u64]| {
            let mut budget = RelayBudget::new(1_000);
            for &time_ms in full_times_ms {
                budget.record_full_window(Duration::from_millis(time_ms));
            }
            list_redirected_banks(&mut budget, 3 * PERIOD)
        };
        assert_eq!(list_redirects(&[150, 200, 250]), [4]);
        for full_times_ms in [&[210, 290][..], &[150, 290], &[0, 50, 100]] {
            assert!(
                list_redirects(full_times_ms).is_empty(),
                "{full_times_ms:?}"
            );
        }
    }
}
