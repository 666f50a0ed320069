//! Dates the writes of each connection by a time before any pause of the gateway that it has seen.
//!
//! During a pause, requests and their cancellations accumulate in the kernels of both ends. Nothing shows when that backlog
//! has been read completely, so the time of such a connection never advances again, and the gateway closes it.

use std::time::Duration;

use heronfield_client::session::REQUEST_LIFETIME;
use heronfield_protocol::Timestamp;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::sleep;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// A longer gap between two heartbeats ends a period. A shorter one delays its time for a [`REQUEST_LIFETIME`].
const MAX_HEARTBEAT_GAP: Duration = Duration::from_secs(5);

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
    /// The longest recent gap.
    delay: Duration,
    delay_end: Timestamp,
}

impl Heartbeats {
    fn new(started_at: Timestamp) -> Self {
        Self {
            last_time: started_at,
            delay: Duration::ZERO,
            delay_end: started_at,
        }
    }

    /// Returns the time of the period, or `None` after a pause.
    fn record_heartbeat(&mut self, now: Timestamp) -> Option<Timestamp> {
        let gap = Duration::from_micros(now.0.saturating_sub(self.last_time.0));
        if gap >= self.delay || now >= self.delay_end {
            (self.delay, self.delay_end) = (gap, now.saturating_add(REQUEST_LIFETIME));
        }
        self.last_time = now;
        (gap <= MAX_HEARTBEAT_GAP).then(|| now.saturating_sub(self.delay))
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

    #[test]
    fn delay_the_time_by_a_short_gap_and_end_the_period_after_a_long_one() {
        let to_time = |seconds: u64| Timestamp(seconds * 1_000_000);
        let mut heartbeats = Heartbeats::new(to_time(100));
        let mut record_heartbeat = |seconds| heartbeats.record_heartbeat(to_time(seconds));
        for seconds in 104..134 {
            assert_eq!(record_heartbeat(seconds), Some(to_time(seconds - 4)));
        }
        assert_eq!(record_heartbeat(134), Some(to_time(133)));
        assert_eq!(record_heartbeat(140), None);
    }
}
