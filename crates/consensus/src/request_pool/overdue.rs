//! Selects the requests that a follower forwards to the leader.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use heronfield_protocol::{BankId, Request, View};

use super::{Queue, RequestPool, Source, compute_weight};

/// A search for overdue requests gives this many banks a turn before it takes the oldest requests.
const OVERDUE_TURN_COUNT: usize = 128;
/// A request that a block names is overdue this much later than one that no block names.
pub(crate) const PROPOSED_GRACE_PERIOD: Duration = Duration::from_millis(200);

/// Why an overdue request is not forwarded yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ForwardLimit {
    /// Its own bank has too many forwards outstanding, or a grace period applies.
    Bank,
    /// Other banks have. The next search starts at the first bank that meets this limit.
    Shared,
}

impl RequestPool {
    /// Of each bank's next request to forward, takes the last to arrive before `arrived_before` that no
    /// block of `view` names and that has at most `max_weight`.
    pub(crate) fn take_newest_overdue(
        &mut self,
        view: View,
        arrived_before: Duration,
        max_weight: usize,
    ) -> Option<Request> {
        let queues = self.queues.range_mut(Source::Bank(BankId::default())..);
        let candidates = queues.filter_map(|(_, queue)| {
            let item = queue.items.get(queue.handled_count)?;
            let entry = self.entries.get(&item.digest)?;
            let is_eligible = item.arrived_at < arrived_before
                && entry.is_from_bank
                && entry.proposed_in != Some(view)
                && compute_weight(&entry.request) <= max_weight;
            is_eligible.then_some((item.arrived_at, queue, &entry.request))
        });
        let (_, queue, request) = candidates.max_by_key(|(arrived_at, ..)| *arrived_at)?;
        queue.handled_count += 1;
        Some(request.clone())
    }

    /// Returns banks' requests that arrived before `arrived_before`, or a grace period earlier if a
    /// block of `view` names them, up to each bank's first request that `admit` refuses. `admit` also
    /// gets whether a block names it. Each is returned once per view.
    ///
    /// Banks first take turns with one request each, so that no backlog hides a censored bank. The
    /// oldest requests follow, because a busy bank needs more than one per round.
    pub(crate) fn take_overdue(
        &mut self,
        view: View,
        arrived_before: Duration,
        mut admit: impl FnMut(&Request, bool) -> Result<(), ForwardLimit>,
    ) -> Vec<Request> {
        let get_arrival_time = |queue: &Queue| {
            let arrived_at = queue.items.get(queue.handled_count)?.arrived_at;
            (arrived_at < arrived_before).then_some(arrived_at)
        };
        let (mut requests, mut next_cursor) = (Vec::new(), None);
        let mut take_request = |queue: &mut Queue| {
            while let Some(arrived_at) = get_arrival_time(queue) {
                let entry = self.entries.get(&queue.items[queue.handled_count].digest);
                // The item may have outlived its entry, and a peer may have sent a new copy.
                let Some(entry) = entry.filter(|entry| entry.is_from_bank) else {
                    queue.handled_count += 1;
                    continue;
                };
                let is_proposed = entry.proposed_in == Some(view);
                if is_proposed && arrived_at + PROPOSED_GRACE_PERIOD >= arrived_before {
                    break;
                }
                admit(&entry.request, is_proposed)?;
                requests.push(entry.request.clone());
                queue.handled_count += 1;
                return Ok(());
            }
            Err(ForwardLimit::Bank)
        };
        let queues = self.queues.iter_mut();
        let mut banks = Vec::from_iter(queues.filter_map(|(source, queue)| match source {
            Source::Bank(bank_id) => get_arrival_time(queue).map(|_| (*bank_id, queue)),
            Source::Peer(_) => None,
        }));
        let first_index = banks.partition_point(|(bank_id, _)| *bank_id < self.overdue_cursor);
        banks.rotate_left(first_index);
        let (mut turn_count, mut oldest_first) = (0, BinaryHeap::new());
        for (index, (bank_id, queue)) in banks.iter_mut().enumerate() {
            let result = match turn_count < OVERDUE_TURN_COUNT {
                true => take_request(queue),
                false => Err(ForwardLimit::Shared),
            };
            match result {
                Ok(()) => turn_count += 1,
                Err(ForwardLimit::Shared) => next_cursor = next_cursor.or(Some(*bank_id)),
                Err(ForwardLimit::Bank) => continue,
            }
            oldest_first.extend(get_arrival_time(queue).map(|time| Reverse((time, index))));
        }
        while let Some(Reverse((_, index))) = oldest_first.pop() {
            let queue = &mut *banks[index].1;
            if take_request(queue).is_ok() {
                oldest_first.extend(get_arrival_time(queue).map(|time| Reverse((time, index))));
            }
        }
        self.overdue_cursor = next_cursor.unwrap_or(self.overdue_cursor);
        requests
    }
}
