//! When the subscription that all feeds of a client share is renewed.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use futures_timer::Delay;
use heronfield_protocol::activity::HEARTBEAT_INTERVAL_US;

use super::QueryCommand;
use super::channel::QueryReceiver;

/// The subscription is renewed after this time without a page: replicas forget it on a restart.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_micros(2 * HEARTBEAT_INTERVAL_US);
/// It is also renewed after half to all of this time, which brings restarted replicas back into it.
/// The time is random, because after an outage all banks renew at once.
pub(super) const RENEWAL_INTERVAL: Duration = Duration::from_secs(30);
/// The least time between two renewals, however many feeds ask for one.
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(500);

/// One per client. Whichever feed is being read performs a renewal that is due.
#[derive(Default)]
pub(crate) struct RenewalTimer {
    /// The time of the last renewal, and that of the next if live pages keep arriving.
    schedule: Option<(Instant, Instant)>,
}

impl RenewalTimer {
    fn get_deadline(&self, last_event_at: Instant) -> Instant {
        self.schedule
            .map_or(last_event_at, |(subscribed_at, due_at)| {
                due_at.min(last_event_at.max(subscribed_at) + SILENCE_TIMEOUT)
            })
    }
}

impl QueryReceiver {
    /// Makes a renewal due after `delay` at the latest.
    pub(super) fn request_renewal(&self, delay: Duration) {
        let mut timer = self.get_client().get_subscription_timer().lock();
        if let Some((subscribed_at, due_at)) = &mut timer.schedule {
            let requested_at = (Instant::now() + delay).max(*subscribed_at + MIN_RENEWAL_INTERVAL);
            *due_at = requested_at.min(*due_at);
        }
    }

    /// Renews the subscription if that is due, and returns when to call this again.
    pub(super) fn renew_if_due(&self) -> Instant {
        let last_event_at = self.get_last_event_time();
        let mut timer = self.get_client().get_subscription_timer().lock();
        let now = Instant::now();
        if now >= timer.get_deadline(last_event_at) {
            self.get_client()
                .send_query_command(QueryCommand::Subscribe);
            let interval = RENEWAL_INTERVAL.mul_f64(rand::random_range(0.5..1.0));
            timer.schedule = Some((now, now + interval));
        }
        timer.get_deadline(last_event_at)
    }

    pub(super) async fn run_renewals(&self) -> Infallible {
        loop {
            Delay::new(
                self.renew_if_due()
                    .saturating_duration_since(Instant::now()),
            )
            .await;
        }
    }
}
