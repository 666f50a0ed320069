//! Measures the time from a batch's first arrival to its reply, for a sample of the batches.
//!
//! A waiting bank signs its batch again every few seconds and broadcasts it, so one sample spans
//! several requests.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::time::{Duration, Instant};

use heronfield_protocol::{BankMessage, Digest, RefusalReason, ReplicaIndex, VerifiedRequest};

use super::Histogram;

/// Samples are taken by time, not after the previous reply, so a stall is counted in full.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// A batch that is neither answered nor sent again is forgotten after one or two of these.
/// It exceeds the lifetime of the SDK's requests.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(40);
/// Bounds the memory for a bank that repeats a batch without end.
const MAX_REQUEST_COUNT: usize = 1 << 17;
/// The start of a payload holds the id of its first write. Equal reads have equal payloads.
const HASHED_PAYLOAD_SIZE: usize = 64;

/// The hash of a session and a payload.
type BatchKey = u64;
/// The digest of a sample's first request.
type SampleId = Digest;

struct Sample {
    first_arrived_at: Instant,
    last_arrived_at: Instant,
}

pub(crate) struct LatencySampler {
    histogram: Histogram,
    own_index: ReplicaIndex,
    samples: HashMap<SampleId, Sample>,
    /// The sample that a broadcast of each batch continues.
    batches: HashMap<BatchKey, SampleId>,
    requests: HashMap<Digest, (SampleId, Instant)>,
    next_sample_at: Instant,
    next_expiry_at: Instant,
}

impl LatencySampler {
    pub fn new(histogram: Histogram, own_index: ReplicaIndex) -> Self {
        let now = Instant::now();
        Self {
            histogram,
            own_index,
            samples: HashMap::new(),
            batches: HashMap::new(),
            requests: HashMap::new(),
            next_sample_at: now,
            next_expiry_at: now,
        }
    }

    pub fn record_requests(&mut self, requests: &[VerifiedRequest], now: Instant) {
        self.remove_expired_samples(now);
        for request in requests {
            self.record_request(request, now);
        }
    }

    fn record_request(&mut self, request: &VerifiedRequest, now: Instant) {
        let digest = request.get_digest();
        let (header, payload) = (request.get_header(), request.get_payload());
        let start = &payload[..payload.len().min(HASHED_PAYLOAD_SIZE)];
        let key = self.batches.hasher().hash_one((
            header.bank_id,
            header.session_id,
            payload.len(),
            start,
        ));
        // A direct request is a new call, even if an earlier one had the same payload.
        if header.route.is_direct() && self.batches.get(&key) != Some(&digest) {
            self.batches.remove(&key);
        }
        // No reply would end the sample of a request that names only other repliers.
        if !header.route.has_replier(self.own_index) || self.requests.len() >= MAX_REQUEST_COUNT {
            return;
        }
        let is_due = now >= self.next_sample_at;
        if is_due {
            self.next_sample_at = now + SAMPLE_INTERVAL;
        }
        let open_id = self
            .batches
            .get(&key)
            .copied()
            .filter(|id| self.samples.contains_key(id));
        if let Some(id) = open_id.or(is_due.then_some(digest)) {
            let sample = self.samples.entry(id).or_insert(Sample {
                first_arrived_at: now,
                last_arrived_at: now,
            });
            sample.last_arrived_at = now;
            self.batches.insert(key, id);
            self.requests.insert(digest, (id, now));
        }
    }

    pub fn record_answer(&mut self, message: &BankMessage, now: Instant) {
        match message {
            BankMessage::Reply(reply) => self.record_reply(&reply.request_digest, now),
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

    fn record_reply(&mut self, request_digest: &Digest, now: Instant) {
        if let Some(sample) = self.take_sample(request_digest) {
            self.histogram
                .observe((now - sample.first_arrived_at).as_secs_f64());
        }
    }

    fn take_sample(&mut self, request_digest: &Digest) -> Option<Sample> {
        let (id, _) = self.requests.remove(request_digest)?;
        self.samples.remove(&id)
    }

    fn remove_expired_samples(&mut self, now: Instant) {
        if now >= self.next_expiry_at {
            self.next_expiry_at = now + SAMPLE_LIFETIME;
            self.samples
                .retain(|_, sample| now < sample.last_arrived_at + SAMPLE_LIFETIME);
            self.batches.retain(|_, id| self.samples.contains_key(id));
            self.requests
                .retain(|_, (_, arrived_at)| now < *arrived_at + SAMPLE_LIFETIME);
        }
    }
}
