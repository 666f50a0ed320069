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

/// The bytes are compared with the budget this often.
const PERIOD: Duration = Duration::from_millis(100);

/// The smallest uplink window halves in each period in which it is full, this many times at most, and doubles in
/// any other. On a slow link it would otherwise hold more than the leader's timeout.
const MAX_HALVING_COUNT: u32 = 4;

#[derive(Debug)]
pub(super) struct RelayBudget {
    budget_mbit: u64,
    period_start: Duration,
    /// The bytes of the period, and the part of them that each session could avoid.
    total_bytes: usize,
    session_bytes: HashMap<(BankId, SessionId), usize>,
    full_window_at: Option<Duration>,
    halving_count: u32,
    /// When admission last reported that the banks fill this replica's link.
    pub(super) link_full_at: Option<Duration>,
}

impl RelayBudget {
    pub(super) fn new(budget_mbit: u64) -> Self {
        Self {
            budget_mbit,
            period_start: Duration::ZERO,
            total_bytes: 0,
            session_bytes: HashMap::new(),
            full_window_at: None,
            halving_count: 0,
            link_full_at: None,
        }
    }

    /// Returns what the uplink window admits beyond the bytes that the link has recently delivered.
    pub(super) fn get_min_window_bytes(&self, now: Duration) -> usize {
        let byte_count = match self.is_link_full(now) {
            true => 0,
            false => MAX_BLOCK_BYTES.min(self.count_allowed_bytes(PERIOD / 4)),
        };
        (byte_count >> self.halving_count).max(MAX_BLOCK_BYTES >> MAX_HALVING_COUNT)
    }

    pub(super) fn is_link_full(&self, now: Duration) -> bool {
        self.link_full_at
            .is_some_and(|time| now < time + 2 * PERIOD)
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

    /// Records that flow control allows no further relay, so the link carries less than the budget.
    pub(super) fn record_full_window(&mut self, now: Duration) {
        self.full_window_at = Some(now);
    }

    pub(super) fn is_saturated(&self, now: Duration) -> bool {
        self.is_link_full(now)
            || self
                .full_window_at
                .is_some_and(|time| now < time + 2 * PERIOD)
    }

    /// Ends the period if it is over. Returns a redirect for each of the largest sessions, until the others fit
    /// into the budget, and into three quarters of what was sent if the window was full.
    pub(super) fn take_redirects(&mut self, now: Duration) -> Vec<AddressedMessage> {
        let elapsed = now.saturating_sub(self.period_start);
        if elapsed < PERIOD {
            return Vec::new();
        }
        let mut byte_count = std::mem::take(&mut self.total_bytes);
        let mut max_bytes = self.count_allowed_bytes(elapsed);
        if self.full_window_at >= Some(std::mem::replace(&mut self.period_start, now)) {
            max_bytes = max_bytes.min(byte_count / 4 * 3);
            self.halving_count = MAX_HALVING_COUNT.min(self.halving_count + 1);
        } else {
            self.halving_count = self.halving_count.saturating_sub(1);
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
    fn list_redirected_banks(budget: &mut RelayBudget) -> Vec<u32> {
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
        let redirects = budget.take_redirects(PERIOD);
        Vec::from_iter(redirects.iter().map(|redirect| redirect.bank_id.0))
    }

    #[test]
    fn redirect_the_largest_sessions_until_the_others_fit() {
        let actual = [8, 7, 4].map(|mbit| list_redirected_banks(&mut RelayBudget::new(mbit)));
        assert_eq!(actual, [vec![], vec![4], vec![4, 3]]);
    }

    #[test]
    fn start_with_a_window_that_a_slow_link_delivers_in_time() {
        let sizes = [14, 70, 700].map(|mbit| RelayBudget::new(mbit).get_min_window_bytes(PERIOD));
        assert_eq!(sizes, [128 << 10, 218_750, MAX_BLOCK_BYTES]);
    }

    #[test]
    fn redirect_and_shrink_the_window_while_it_is_full() {
        let mut budget = RelayBudget::new(1_000);
        budget.record_full_window(PERIOD / 2);
        assert_eq!(list_redirected_banks(&mut budget), [4]);
        assert_eq!(budget.get_min_window_bytes(PERIOD), MAX_BLOCK_BYTES / 2);
        assert_eq!(budget.take_redirects(3 * PERIOD), []);
        assert!(!budget.is_saturated(3 * PERIOD));
        assert_eq!(budget.get_min_window_bytes(PERIOD), MAX_BLOCK_BYTES);
    }
}
