//! Resends unanswered transfers while the load runs, as a bank would. At the end of a long run
//! their ids may have left the retention, and their outcome could no longer be learned.

use std::time::{Duration, Instant};

use anyhow::Result;
use crossbeam_channel::{Receiver, Sender};

use super::banks::{Banks, RunClock};
use super::call::CompletedArrival;
use super::recorder::Recorder;

/// A round starts this long after the previous one, or once that has completed.
const ROUND_INTERVAL: Duration = Duration::from_millis(250);
/// The size at which a round ends, which bounds the load that resends add.
const ROUND_CALL_COUNT: usize = 2500;

pub(super) struct Resender {
    sender: Sender<CompletedArrival>,
    receiver: Receiver<CompletedArrival>,
    in_flight_count: usize,
    next_round_at: Instant,
}

impl Resender {
    pub(super) fn new() -> Self {
        let (sender, receiver) = crossbeam_channel::unbounded();
        Self {
            sender,
            receiver,
            in_flight_count: 0,
            next_round_at: Instant::now(),
        }
    }

    /// Records completed resends and starts a round if one is due. Returns how many calls were
    /// resolved.
    pub(super) fn poll_resends(
        &mut self,
        banks: &Banks,
        clock: RunClock,
        recorder: &mut Recorder,
    ) -> Result<usize> {
        let mut resolved_count = 0;
        for completed in self.receiver.try_iter() {
            self.in_flight_count -= 1;
            resolved_count += recorder.record_early_resend(&completed)?;
        }
        if self.in_flight_count == 0 && Instant::now() >= self.next_round_at {
            self.next_round_at = Instant::now() + ROUND_INTERVAL;
            let mut call_count = 0;
            while call_count < ROUND_CALL_COUNT
                && let Some(arrival) = recorder.unresolved.pop_front()
            {
                call_count += arrival.calls.len();
                self.in_flight_count += 1;
                banks.submit_arrival(arrival, clock, &self.sender);
            }
        }
        Ok(resolved_count)
    }

    /// Waits for the resends in flight and records them.
    pub(super) fn finish_resends(self, recorder: &mut Recorder) -> Result<()> {
        drop(self.sender);
        self.receiver
            .iter()
            .try_for_each(|completed| recorder.record_early_resend(&completed).map(drop))
    }
}
