//! Measures the time from a batch's first arrival to its reply, for a sample of the batches.
//!
//! A waiting bank signs its batch again every few seconds, so one sample spans several requests.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::time::{Duration, Instant};

use heronfield_protocol::{BankMessage, Digest, RefusalReason, VerifiedRequest};

use super::Histogram;

/// Samples are taken by time, not after the previous reply, so a stall is counted in full.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// A batch that is neither answered nor sent again is forgotten after one or two of these.
/// It exceeds the lifetime of the SDK's requests.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(40);
/// Bounds the memory for a bank that repeats a batch without end.
const MAX_REQUEST_COUNT: usize = 1 << 17;
/// The start of a payload holds the id of its first operation.
const HASHED_PAYLOAD_SIZE: usize = 64;

/// The hash of a session and a payload.
type BatchKey = u64;

struct Sample {
    first_arrived_at: Instant,
    last_arrived_at: Instant,
}

pub(crate) struct LatencySampler {
    histogram: Histogram,
    samples: HashMap<BatchKey, Sample>,
    requests: HashMap<Digest, (BatchKey, Instant)>,
    next_sample_at: Instant,
    next_expiry_at: Instant,
}

impl LatencySampler {
    pub fn new(histogram: Histogram) -> Self {
        let now = Instant::now();
        Self {
            histogram,
            samples: HashMap::new(),
            requests: HashMap::new(),
            next_sample_at: now,
            next_expiry_at: now,
        }
    }

    pub fn record_requests(&mut self, requests: &[VerifiedRequest], now: Instant) {
        if now >= self.next_expiry_at {
            self.next_expiry_at = now + SAMPLE_LIFETIME;
            self.samples
                .retain(|_, sample| now < sample.last_arrived_at + SAMPLE_LIFETIME);
            self.requests
                .retain(|_, (_, arrived_at)| now < *arrived_at + SAMPLE_LIFETIME);
        }
        for request in requests {
            let (header, payload) = (request.get_header(), request.get_payload());
            let start = &payload[..payload.len().min(HASHED_PAYLOAD_SIZE)];
            let key = self.samples.hasher().hash_one((
                header.bank_id,
                header.session_id,
                payload.len(),
                start,
            ));
            if now >= self.next_sample_at {
                self.next_sample_at = now + SAMPLE_INTERVAL;
                self.samples.entry(key).or_insert(Sample {
                    first_arrived_at: now,
                    last_arrived_at: now,
                });
            }
            if let Some(sample) = self.samples.get_mut(&key)
                && self.requests.len() < MAX_REQUEST_COUNT
            {
                sample.last_arrived_at = now;
                self.requests.insert(request.get_digest(), (key, now));
            }
        }
    }

    pub fn record_answer(&mut self, message: &BankMessage, now: Instant) {
        match message {
            BankMessage::Reply(reply) => {
                if let Some(sample) = self.take_sample(&reply.request_digest) {
                    self.histogram
                        .observe((now - sample.first_arrived_at).as_secs_f64());
                }
            }
            // The other replicas answer meanwhile, so the bank does not wait for this one.
            BankMessage::Refusal {
                request_digest,
                reason: RefusalReason::NotReady,
                ..
            } => {
                self.take_sample(request_digest);
            }
            BankMessage::Refusal { .. } | BankMessage::LeaderChange(_) => {}
        }
    }

    fn take_sample(&mut self, request_digest: &Digest) -> Option<Sample> {
        let (key, _) = self.requests.remove(request_digest)?;
        self.samples.remove(&key)
    }
}
