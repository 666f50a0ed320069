//! Measures the time from a request's arrival to its reply, for a sample of the requests.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use heronfield_protocol::Digest;

use super::Histogram;

/// Samples are taken by time, not after the previous reply, so a stall is counted in full.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// A request without a reply, such as a refused one, is forgotten after one or two of these.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(10);

pub(crate) struct LatencySampler {
    histogram: Histogram,
    arrival_times: HashMap<Digest, Instant>,
    next_sample_at: Instant,
    next_expiry_at: Instant,
}

impl LatencySampler {
    pub fn new(histogram: Histogram) -> Self {
        let now = Instant::now();
        Self {
            histogram,
            arrival_times: HashMap::new(),
            next_sample_at: now,
            next_expiry_at: now,
        }
    }

    pub fn record_request(&mut self, request_digest: Digest, now: Instant) {
        if now >= self.next_expiry_at {
            self.next_expiry_at = now + SAMPLE_LIFETIME;
            self.arrival_times
                .retain(|_, arrived_at| now < *arrived_at + SAMPLE_LIFETIME);
        }
        if now >= self.next_sample_at {
            self.next_sample_at = now + SAMPLE_INTERVAL;
            self.arrival_times.entry(request_digest).or_insert(now);
        }
    }

    pub fn record_reply(&mut self, request_digest: &Digest, now: Instant) {
        if let Some(arrived_at) = self.arrival_times.remove(request_digest) {
            self.histogram.observe((now - arrived_at).as_secs_f64());
        }
    }
}
