//! Measures the time from a batch's first arrival at the leader to its execution, for a sample of the batches.
//!
//! Only the leader receives every request; those that reach a follower are mostly retries. A waiting
//! bank signs its batch again every few seconds and broadcasts it, so one sample spans several requests.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::time::{Duration, Instant};

use hashbrown::HashMap;
use heronfield_pipeline::CommittedBlock;
use heronfield_protocol::status::Percentiles;
use heronfield_protocol::{Digest, Height, VerifiedRequest};

use super::{Histogram, LATENCY_WINDOW};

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
    samples: HashMap<SampleId, Sample>,
    /// The sample that a broadcast of each batch continues.
    batches: HashMap<BatchKey, SampleId>,
    requests: HashMap<Digest, (SampleId, Instant)>,
    /// The block and the arrival time of each committed sample that awaits execution.
    committed_samples: VecDeque<(Height, Instant)>,
    /// The end and the microseconds of the samples of [`LATENCY_WINDOW`], oldest first.
    recent_latencies: VecDeque<(Instant, u64)>,
    next_sample_at: Instant,
    next_expiry_at: Instant,
}

impl LatencySampler {
    pub fn new(histogram: Histogram) -> Self {
        let now = Instant::now();
        Self {
            histogram,
            samples: HashMap::new(),
            batches: HashMap::new(),
            requests: HashMap::new(),
            committed_samples: VecDeque::new(),
            recent_latencies: VecDeque::new(),
            next_sample_at: now,
            next_expiry_at: now,
        }
    }

    pub fn record_requests(&mut self, requests: &[VerifiedRequest], now: Instant) {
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
        if self.requests.len() >= MAX_REQUEST_COUNT {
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

    pub fn record_commit(&mut self, block: &CommittedBlock) {
        if self.samples.is_empty() {
            return;
        }
        for request in &block.requests {
            if let Some(sample) = self.take_sample(&request.get_digest()) {
                self.committed_samples
                    .push_back((block.block.height, sample.first_arrived_at));
            }
        }
    }

    pub fn record_execution(&mut self, executed_height: Height, now: Instant) {
        while let Some((_, arrived_at)) = self
            .committed_samples
            .pop_front_if(|(height, _)| *height <= executed_height)
        {
            let latency = now - arrived_at;
            self.histogram.observe(latency.as_secs_f64());
            self.recent_latencies
                .push_back((now, latency.as_micros() as u64));
        }
    }

    /// Forgets old samples, and returns the percentiles of those of [`LATENCY_WINDOW`], if there are any.
    /// A committed sample that awaits execution counts with its age.
    pub fn update_percentiles(&mut self, now: Instant) -> Option<Percentiles> {
        self.remove_expired_samples(now);
        self.recent_latencies
            .retain(|&(ended_at, _)| now < ended_at + LATENCY_WINDOW);
        let mut latencies = Vec::from_iter(
            self.recent_latencies
                .iter()
                .map(|&(_, latency_us)| latency_us),
        );
        let waiting_samples = self.committed_samples.iter();
        latencies
            .extend(waiting_samples.map(|&(_, arrived_at)| (now - arrived_at).as_micros() as u64));
        let mut select_percentile = |percent: usize| {
            let index = (latencies.len() * percent).div_ceil(100).checked_sub(1)?;
            Some(*latencies.select_nth_unstable(index).1)
        };
        Some(Percentiles {
            p50_us: select_percentile(50)?,
            p99_us: select_percentile(99)?,
        })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_the_age_of_a_sample_that_awaits_execution() {
        let (mut sampler, origin) = (LatencySampler::new(Histogram::new([1.0])), Instant::now());
        sampler.committed_samples.push_back((Height(5), origin));
        let percentiles = sampler.update_percentiles(origin + Duration::from_secs(12));
        assert_eq!(percentiles.map(|value| value.p99_us), Some(12_000_000));
    }
}
