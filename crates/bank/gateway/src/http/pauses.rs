//! Dates the writes of each connection by a time before any pause of the gateway that it has seen.
//!
//! During a pause, requests and their cancellations accumulate in the kernels of both ends. Nothing shows when that backlog
//! has been read completely, so the time of such a connection never advances again, and the gateway closes it.

use std::collections::VecDeque;
use std::time::Duration;

use heronfield_client::session::REQUEST_LIFETIME;
use heronfield_protocol::Timestamp;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::sleep;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// From this length on, a gap between two heartbeats adds to the delay of a period's time for a [`REQUEST_LIFETIME`].
const MIN_PAUSE: Duration = Duration::from_millis(200);
/// A longer gap ends a period.
const MAX_HEARTBEAT_GAP: Duration = Duration::from_secs(5);
/// So does a longer delay, which would leave a write too little of its lifetime.
const MAX_DELAY: Duration = Duration::from_secs(15);

/// A period in which the gateway runs without a pause.
#[derive(Clone)]
pub(super) struct RunPeriod(watch::Receiver<Timestamp>);

impl RunPeriod {
    /// Starts a period whose first heartbeat is `started_at`.
    pub fn start_period(started_at: Timestamp) -> Self {
        let (sender, receiver) = watch::channel(started_at);
        tokio::spawn(async move {
            let mut heartbeats = Heartbeats::new(started_at);
            while !sender.is_closed() {
                sleep(HEARTBEAT_INTERVAL).await;
                match heartbeats.record_heartbeat(Timestamp::read_clock()) {
                    Some(time) => sender.send_replace(time),
                    None => return,
                };
            }
        });
        Self(receiver)
    }

    /// Returns a time that precedes the start of each recent gap, and that stays once the period has ended.
    pub fn get_time(&self) -> Timestamp {
        *self.0.borrow()
    }

    pub fn has_ended(&self) -> bool {
        self.0.has_changed().is_err()
    }

    pub async fn wait_for_end(&self) {
        let _ = self.0.clone().wait_for(|_| false).await;
    }
}

struct Heartbeats {
    last_time: Timestamp,
    /// The end and the length of each short pause in the last [`REQUEST_LIFETIME`].
    pauses: VecDeque<(Timestamp, Duration)>,
}

impl Heartbeats {
    fn new(started_at: Timestamp) -> Self {
        Self {
            last_time: started_at,
            pauses: VecDeque::new(),
        }
    }

    /// Returns the time of the period, or `None` if the period has ended.
    fn record_heartbeat(&mut self, now: Timestamp) -> Option<Timestamp> {
        let gap = Duration::from_micros(now.0.saturating_sub(self.last_time.0));
        self.last_time = now;
        self.pauses
            .retain(|(ended_at, _)| now < ended_at.saturating_add(REQUEST_LIFETIME));
        if gap >= MIN_PAUSE {
            self.pauses.push_back((now, gap));
        }
        // The runs between the pauses may have been too short to read the backlog.
        let delay = gap.max(self.pauses.iter().map(|(_, length)| length).sum());
        (gap <= MAX_HEARTBEAT_GAP && delay <= MAX_DELAY).then(|| now.saturating_sub(delay))
    }
}

/// Returns whether connections may be waiting for `accept`.
pub(super) fn has_queued_connections(listener: &TcpListener) -> bool {
    let mut descriptors = [PollFd::new(listener, PollFlags::IN)];
    rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default()))) != Ok(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn to_time(milliseconds: u64) -> Timestamp {
        Timestamp(milliseconds * 1_000)
    }

    #[test]
    fn delay_the_time_by_a_short_gap_and_end_the_period_after_a_long_one() {
        let mut heartbeats = Heartbeats::new(to_time(100_000));
        let mut record_heartbeat = |time_ms| heartbeats.record_heartbeat(to_time(time_ms));
        for time_ms in (104_000..134_000).step_by(100) {
            assert_eq!(record_heartbeat(time_ms), Some(to_time(time_ms - 4_000)));
        }
        assert_eq!(record_heartbeat(134_000), Some(to_time(133_900)));
        assert_eq!(record_heartbeat(140_000), None);
    }

    #[test]
    fn keep_the_time_through_consecutive_short_pauses() {
        let mut heartbeats = Heartbeats::new(to_time(100_000));
        let mut record_heartbeat = |time_ms| heartbeats.record_heartbeat(to_time(time_ms));
        for time_ms in [104_000, 108_500, 109_000, 113_000] {
            assert_eq!(record_heartbeat(time_ms), Some(to_time(100_000)));
        }
        assert_eq!(record_heartbeat(117_000), None);
    }
}
