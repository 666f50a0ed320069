//! The limit on each peer's state-transfer messages that wait for the state stages.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use heronfield_protocol::{OBSERVER_INDEXES, ReplicaIndex};

use crate::ConnectionTable;
use crate::budget::{ByteBudget, Charge};

/// The most bytes from one peer that may wait for the state stages.
const PEER_BUDGET_SIZE: usize = 16 << 20;
/// Added to the size of each message, so that the budget limits the message count too.
const MESSAGE_OVERHEAD_SIZE: usize = 16 << 10;
/// How often the budget of a paused peer is checked.
const RESUME_INTERVAL: Duration = Duration::from_millis(1);
/// An observer's frames are read at most this often, after a burst. That is four times the rate at which it is answered.
const OBSERVER_FRAME_INTERVAL: Duration = Duration::from_micros(250);
const OBSERVER_BURST: Duration = Duration::from_millis(100);

/// Stops reading a peer whose budget is exhausted, and an observer that sends too often.
pub struct TransferStage<Id> {
    /// Indexed by peer.
    budgets: Vec<ByteBudget>,
    /// For each observer, the time at which its frames so far are paid for. A new connection inherits it.
    charged_until: BTreeMap<ReplicaIndex, Instant>,
    paused_connections: Vec<(ReplicaIndex, Id)>,
}

impl<Id> Default for TransferStage<Id> {
    fn default() -> Self {
        Self {
            budgets: Vec::from_iter(
                (0..OBSERVER_INDEXES.end).map(|_| ByteBudget::new(PEER_BUDGET_SIZE)),
            ),
            charged_until: BTreeMap::new(),
            paused_connections: Vec::new(),
        }
    }
}

impl<Id: Copy + Ord> TransferStage<Id> {
    fn is_readable(&self, peer: ReplicaIndex, now: Instant) -> bool {
        let charged_until = self.charged_until.get(&peer);
        !self.budgets[usize::from(peer)].is_exhausted()
            && charged_until.is_none_or(|&time| time <= now + OBSERVER_BURST)
    }

    /// Charges a frame of `frame_size` bytes from `sender`. The charge must live until a state stage
    /// has handled the frame. Returns `None` if the frame is dropped.
    pub fn admit_frame(
        &mut self,
        connections: &mut impl ConnectionTable<Id = Id>,
        id: Id,
        sender: ReplicaIndex,
        frame_size: usize,
    ) -> Option<Charge> {
        let (budget, now) = (&self.budgets[usize::from(sender)], connections.get_time());
        if sender.is_observer() {
            let charged_until = self.charged_until.entry(sender).or_insert(now);
            *charged_until = now.max(*charged_until) + OBSERVER_FRAME_INTERVAL;
        }
        // Frames that were read before the pause still arrive, up to a margin; then they are dropped.
        let charge = (budget.get_charged_size() < 2 * PEER_BUDGET_SIZE)
            .then(|| budget.charge_bytes(frame_size + MESSAGE_OVERHEAD_SIZE));
        if !self.is_readable(sender, now) && !self.paused_connections.contains(&(sender, id)) {
            connections.set_paused(id, true);
            self.paused_connections.push((sender, id));
        }
        charge
    }

    /// Resumes the peers that have budget again. Returns when it must be called next.
    pub fn resume_connections(
        &mut self,
        connections: &mut impl ConnectionTable<Id = Id>,
    ) -> Option<Instant> {
        let (mut paused, now) = (
            std::mem::take(&mut self.paused_connections),
            connections.get_time(),
        );
        for (_, id) in paused.extract_if(.., |(peer, _)| self.is_readable(*peer, now)) {
            connections.set_paused(id, false);
        }
        self.paused_connections = paused;
        (!self.paused_connections.is_empty()).then(|| connections.get_time() + RESUME_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Table {
        now: Instant,
        is_paused: bool,
    }

    impl ConnectionTable for Table {
        type Id = ();

        fn get_time(&self) -> Instant {
            self.now
        }

        fn get_queued_size(&self, (): ()) -> Option<usize> {
            Some(0)
        }

        fn set_paused(&mut self, (): (), is_paused: bool) {
            self.is_paused = is_paused;
        }

        fn count_undelivered_bytes(&self, _: Self::Id) -> Option<usize> {
            Some(0)
        }

        fn limit_receive_buffer(&mut self, _: Self::Id, _: Option<usize>) {}

        fn close_connection(&mut self, (): ()) {}
    }

    #[test]
    fn limit_the_frames_of_an_observer_even_if_they_are_handled_at_once() {
        for (sender, expected_counts) in [(1, 50_000..=50_000), (100, 4_000..=4_500)] {
            let (mut stage, mut frame_count) = (TransferStage::default(), 0);
            let mut table = Table {
                now: Instant::now(),
                is_paused: false,
            };
            for _ in 0..1000 {
                // One read yields 50 frames.
                for _ in 0..if table.is_paused { 0 } else { 50 } {
                    stage.admit_frame(&mut table, (), ReplicaIndex(sender), 10);
                    frame_count += 1;
                }
                table.now += RESUME_INTERVAL;
                stage.resume_connections(&mut table);
            }
            assert!(
                expected_counts.contains(&frame_count),
                "sender={sender}, frame_count={frame_count}"
            );
        }
    }
}
