//! What each follower has reported to the leader, and which bodies the leader therefore sends ahead.
//!
//! A follower that lacks a body fetches it, which delays every later block. A body that it already has
//! wastes both its downlink and the leader's uplink. So followers report the requests that wait in their
//! pools, and the leader guesses only until a report can have arrived.

use std::time::Duration;

use hashbrown::HashSet;
use heronfield_protocol::request::MAX_DIRECT_PAYLOAD_BYTES;
use heronfield_protocol::{Delivery, Digest, Height, ReplicaIndex, ReplicaMask, Request};

/// The most requests in one report. The leader remembers between one and two times as many.
pub(crate) const MAX_REPORTED_COUNT: usize = 50_000;
/// For this long after a fetch, a follower is presumed to have only the requests that it reports.
const FETCH_EXPECTED_DURATION: Duration = Duration::from_secs(2);
/// A large broadcast waits this much longer for reports. It is more often queued on the followers'
/// downlinks than withheld, and a second copy would lengthen that queue.
const LARGE_RELAY_DELAY: Duration = Duration::from_millis(250);

/// Returns the name of a request in a report. A collision costs only a fetch.
pub(crate) fn get_short_id(digest: &Digest) -> u64 {
    u64::from_le_bytes(digest.0.as_chunks().0[0])
}

/// Returns whether waiting for reports of `request` is cheaper than sending it to every follower.
pub(crate) fn is_large_broadcast(request: &Request) -> bool {
    request.get_header().get_delivery() == Delivery::Copied
        && request.get_payload().len() > MAX_DIRECT_PAYLOAD_BYTES
}

/// What one follower has told this replica on the current connection.
#[derive(Debug, Default)]
pub(crate) struct Inventory {
    received_height: Height,
    /// Two generations, the newer one first.
    short_ids: [HashSet<u64>; 2],
    /// See [`FETCH_EXPECTED_DURATION`].
    fetch_expected_until: Duration,
}

impl Inventory {
    pub(crate) fn record_report(&mut self, received_height: Height, short_ids: &[u64]) {
        self.received_height = received_height;
        for &short_id in short_ids.iter().take(MAX_REPORTED_COUNT) {
            if self.short_ids[0].len() == MAX_REPORTED_COUNT {
                self.short_ids.swap(0, 1);
                self.short_ids[0].clear();
            }
            self.short_ids[0].insert(short_id);
        }
    }

    pub(crate) fn has_received_proposals(&self) -> bool {
        self.received_height > Height(0)
    }

    pub(crate) fn record_fetch(&mut self, now: Duration) {
        self.fetch_expected_until = now + FETCH_EXPECTED_DURATION;
    }
}

/// How a request has reached the leader.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrival {
    pub(crate) time: Duration,
    /// Whether its bank or a follower claims to have sent it to every replica.
    pub(crate) is_sent_to_all: bool,
}

/// What proposing a request may cost the leader's uplink.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Relay {
    /// The followers to which the body goes ahead of the proposal.
    pub(crate) receivers: ReplicaMask,
    /// Counts those, and the followers that are only presumed to have it and so may fetch it.
    pub(crate) copy_count: usize,
    /// Whether a timely quorum may need one of these copies.
    pub(crate) is_required: bool,
}

/// The inventories of the live, ready followers at one moment.
pub(crate) struct Inventories<'a> {
    pub(crate) followers: Vec<(ReplicaIndex, &'a Inventory)>,
    /// 2f, the followers in a quorum.
    pub(crate) required_count: usize,
    /// Whether the leader's timeout leaves time for a follower to fetch a body that it was presumed to have.
    pub(crate) can_afford_fetch: bool,
    pub(crate) now: Duration,
}

impl Inventories<'_> {
    /// Returns the height up to which a quorum has received the proposals. Faulty followers cannot
    /// hold it below that of every honest one, nor raise it above.
    pub(crate) fn compute_received_height(&self) -> Height {
        let followers = self.followers.iter();
        let mut heights = Vec::from_iter(followers.map(|(_, follower)| follower.received_height));
        heights.sort_unstable();
        let index = heights.len().saturating_sub(self.required_count);
        heights.get(index).copied().unwrap_or_default()
    }

    /// Returns who lacks `request`, or `None` if it should wait for more reports. Followers that got it
    /// together with the leader report it within `report_timeout`.
    pub(crate) fn plan_relay(
        &self,
        request: &Request,
        arrival: Arrival,
        report_timeout: Duration,
    ) -> Option<Relay> {
        let report_deadline = arrival.time + report_timeout;
        let short_id = get_short_id(&request.get_digest());
        let is_report_pending = self.now < report_deadline;
        let may_have_arrived = is_report_pending && arrival.is_sent_to_all && self.can_afford_fetch;
        let mut relay = Relay::default();
        for &(index, follower) in &self.followers {
            if !follower.short_ids.iter().any(|ids| ids.contains(&short_id)) {
                relay.copy_count += 1;
                if !may_have_arrived || self.now < follower.fetch_expected_until {
                    relay.receivers.insert_replica(index);
                }
            }
        }
        let spare_count = self.followers.len().saturating_sub(self.required_count);
        let has_quorum = relay.copy_count <= spare_count;
        // A follower that has reported the request may withhold its vote. The quorum then needs one that lacks it.
        relay.is_required = !has_quorum || relay.copy_count > 0 && !self.can_afford_fetch;
        if !is_large_broadcast(request)
            || relay.is_required && (has_quorum || self.now >= report_deadline + LARGE_RELAY_DELAY)
        {
            Some(relay)
        } else if !relay.is_required {
            Some(Relay::default())
        } else {
            let lacking = std::mem::take(&mut relay.receivers);
            (lacking.count_replicas() <= spare_count).then_some(relay)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forget_the_oldest_requests_of_a_flood_of_reports() {
        let (mut inventory, count) = (Inventory::default(), MAX_REPORTED_COUNT as u64);
        for start in [0, count, 2 * count] {
            inventory.record_report(Height(0), &Vec::from_iter(start..start + 2 * count));
        }
        let expected = [2 * count..3 * count, count..2 * count].map(HashSet::from_iter);
        assert_eq!(inventory.short_ids, expected);
    }

    #[test]
    fn take_the_received_height_from_an_honest_follower() {
        for (faulty_height, expected_height) in [(0, 10), (u64::MAX, 12)] {
            let heights = [faulty_height, 13, 10, faulty_height, 12, 11];
            let followers = heights.map(|height| Inventory {
                received_height: Height(height),
                ..Inventory::default()
            });
            let inventories = Inventories {
                followers: (0..).map(ReplicaIndex).zip(&followers).collect(),
                required_count: 4,
                can_afford_fetch: true,
                now: Duration::ZERO,
            };
            assert_eq!(
                inventories.compute_received_height(),
                Height(expected_height)
            );
        }
    }
}
