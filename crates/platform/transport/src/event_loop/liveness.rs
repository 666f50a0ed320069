//! Heartbeats and the detection of a silent connection.
//!
//! Between replicas, both ends send a heartbeat whenever they have been quiet, and close after
//! [`SILENCE_TIMEOUT`] without input. Client connections are many and mostly idle, so there the
//! listener only acknowledges input that it has not otherwise answered, and the dialer expects
//! input only after it has sent something. An idle client probes every [`IDLE_PROBE_INTERVAL`].
//!
//! A path with a long queue gets more time, because a new connection would wait in the same queue.

use std::time::{Duration, Instant};

use crate::timeouts::SILENCE_TIMEOUT;

/// How often an event loop checks its connections.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(150);
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(10);
const IDLE_CLIENT_TIMEOUT: Duration = Duration::from_secs(45);
/// One queueing delay for a lost packet, and one and two more for its retransmissions.
const QUEUEING_DELAY_GAIN: u32 = 4;
const MAX_CONGESTED_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Replica,
    Client,
    Server,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Healthy,
    HeartbeatDue,
    Silent(Duration),
}

pub(super) struct Liveness {
    role: Role,
    silence_timeout: Duration,
    probe_interval: Duration,
    last_sent_at: Instant,
    last_received_at: Instant,
    /// The first send since the last input.
    awaiting_since: Option<Instant>,
    /// The first input since the last send.
    unanswered_since: Option<Instant>,
}

impl Liveness {
    /// `jitter`, from 0 to 1, spreads the probes of connections that were opened together.
    pub fn new(role: Role, injected_delay: Duration, jitter: f64, now: Instant) -> Self {
        let base_timeout = if role == Role::Server {
            IDLE_CLIENT_TIMEOUT
        } else {
            SILENCE_TIMEOUT
        };
        Self {
            role,
            silence_timeout: base_timeout + 2 * injected_delay,
            probe_interval: IDLE_PROBE_INTERVAL.mul_f64(1.0 + jitter),
            last_sent_at: now,
            last_received_at: now,
            awaiting_since: None,
            unanswered_since: None,
        }
    }

    pub fn record_send(&mut self, now: Instant) {
        self.last_sent_at = now;
        self.awaiting_since.get_or_insert(now);
        self.unanswered_since = None;
    }

    pub fn record_input(&mut self, now: Instant) {
        self.last_received_at = now;
        self.unanswered_since.get_or_insert(now);
        self.awaiting_since = None;
    }

    /// `measure_queueing_delay` is called only after the silence timeout.
    pub fn check_timeouts(
        &self,
        now: Instant,
        measure_queueing_delay: impl FnOnce() -> Duration,
    ) -> Verdict {
        let has_elapsed =
            |since: Option<Instant>, duration| since.is_some_and(|since| now >= since + duration);
        let (silent_since, is_heartbeat_due) = match self.role {
            Role::Replica => (
                Some(self.last_received_at),
                has_elapsed(Some(self.last_sent_at), HEARTBEAT_INTERVAL),
            ),
            Role::Client => (
                self.awaiting_since,
                has_elapsed(Some(self.last_sent_at), self.probe_interval),
            ),
            Role::Server => (
                Some(self.last_received_at),
                has_elapsed(self.unanswered_since, HEARTBEAT_INTERVAL),
            ),
        };
        let get_congested_timeout =
            || (measure_queueing_delay() * QUEUEING_DELAY_GAIN).min(MAX_CONGESTED_TIMEOUT);
        if has_elapsed(silent_since, self.silence_timeout)
            && has_elapsed(silent_since, get_congested_timeout())
        {
            Verdict::Silent(self.silence_timeout)
        } else if is_heartbeat_due {
            Verdict::HeartbeatDue
        } else {
            Verdict::Healthy
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exchange_only_probes_on_idle_client_connection() {
        let start = Instant::now();
        let mut client = Liveness::new(Role::Client, Duration::ZERO, 0.0, start);
        let mut server = Liveness::new(Role::Server, Duration::ZERO, 0.0, start);
        let mut heartbeat_count = 0;
        for check_index in 1..=650 {
            let now = start + check_index * CHECK_INTERVAL;
            let mut check_sender = |sender: &mut Liveness, receiver: &mut Liveness| match sender
                .check_timeouts(now, Duration::default)
            {
                Verdict::Healthy => {}
                Verdict::HeartbeatDue => {
                    sender.record_send(now);
                    receiver.record_input(now);
                    heartbeat_count += 1;
                }
                Verdict::Silent(_) => panic!("false silence at check_index={check_index}"),
            };
            check_sender(&mut client, &mut server);
            check_sender(&mut server, &mut client);
        }
        assert_eq!(heartbeat_count, 12);
    }

    #[test]
    fn keep_a_congested_connection_for_a_bounded_time() {
        let start = Instant::now();
        let liveness = Liveness::new(Role::Replica, Duration::ZERO, 0.0, start);
        for (queueing_delay_ms, timeout_ms) in [(200, 900), (500, 2_000), (60_000, 4_000)] {
            let is_silent = |elapsed_ms| {
                let now = start + Duration::from_millis(elapsed_ms);
                let verdict =
                    liveness.check_timeouts(now, || Duration::from_millis(queueing_delay_ms));
                matches!(verdict, Verdict::Silent(_))
            };
            assert_eq!([timeout_ms - 1, timeout_ms].map(is_silent), [false, true]);
        }
    }

    #[test]
    fn detect_silence_from_first_unanswered_send() {
        let start = Instant::now();
        let mut client = Liveness::new(Role::Client, Duration::ZERO, 0.0, start);
        client.record_send(start);
        client.record_send(start + SILENCE_TIMEOUT / 2);
        assert_eq!(
            client.check_timeouts(start + SILENCE_TIMEOUT / 2, Duration::default),
            Verdict::Healthy
        );
        assert_eq!(
            client.check_timeouts(start + SILENCE_TIMEOUT, Duration::default),
            Verdict::Silent(SILENCE_TIMEOUT)
        );
    }
}
