//! The metrics that the threads update as they work. Each update covers a batch, not a transfer.

use std::f64::consts::SQRT_2;
use std::time::UNIX_EPOCH;

use heronfield_protocol::RefusalReason;
use heronfield_state::StateCounter;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

type Label = [(&'static str, &'static str); 1];

pub(crate) struct Metrics {
    pub admitted_requests: Counter,
    pub bank_connections: Gauge,
    pub link_capacity: Gauge,
    pub link_full: Gauge,
    pub request_seconds: Histogram,
    pub wal_size_bytes: Gauge,
    start_time_seconds: f64,
    refused_requests: Family<Label, Counter>,
    state_events: Family<Label, Counter>,
    stage_seconds: Family<Label, Histogram>,
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            admitted_requests: Counter::default(),
            bank_connections: Gauge::default(),
            link_capacity: Gauge::default(),
            link_full: Gauge::default(),
            request_seconds: Histogram::new(exponential_buckets(0.0005, SQRT_2.sqrt(), 81)),
            wal_size_bytes: Gauge::default(),
            start_time_seconds: UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64(),
            refused_requests: Family::default(),
            state_events: Family::default(),
            stage_seconds: Family::new_with_constructor(|| {
                // One bound is 20 ms, the threshold of the alert on WAL syncs.
                Histogram::new(exponential_buckets(0.02 / 512.0, 2.0, 18))
            }),
        }
    }
}

impl Metrics {
    /// Returns the histogram of the durations of one stage's steps.
    pub fn get_stage_histogram(&self, stage_name: &'static str) -> Histogram {
        self.stage_seconds
            .get_or_create_owned(&[("stage", stage_name)])
    }

    pub fn count_refusal(&self, reason: RefusalReason) {
        let reason_name = match reason {
            RefusalReason::NotReady => "not_ready",
            RefusalReason::Busy => "busy",
            RefusalReason::InvalidExpiry => "invalid_expiry",
            RefusalReason::Unauthorized => "unauthorized",
        };
        self.refused_requests
            .get_or_create(&[("reason", reason_name)])
            .inc();
    }

    pub fn count_state_event(&self, counter: StateCounter) {
        self.state_events
            .get_or_create(&[("event", counter.get_name())])
            .inc();
    }

    pub fn register_all(&self, registry: &mut Registry) {
        registry.register(
            "start_time_seconds",
            "When the process started, since the Unix epoch",
            ConstGauge::new(self.start_time_seconds),
        );
        registry.register(
            "state_events",
            "Images, fetches, repairs and invalid answers",
            self.state_events.clone(),
        );
        registry.register(
            "admitted_requests",
            "Requests with a valid signature",
            self.admitted_requests.clone(),
        );
        registry.register(
            "refused_requests",
            "Refusals sent to banks",
            self.refused_requests.clone(),
        );
        registry.register(
            "bank_connections",
            "Open connections of banks",
            self.bank_connections.clone(),
        );
        registry.register(
            "link_capacity_bytes_per_second",
            "The rate of banks' requests that the link is known to carry",
            self.link_capacity.clone(),
        );
        registry.register(
            "link_full",
            "1 while the link is full and banks must wait for credit",
            self.link_full.clone(),
        );
        registry.register(
            "request_seconds",
            "Time from a request's arrival at the leader to its execution, sampled",
            self.request_seconds.clone(),
        );
        registry.register(
            "stage_seconds",
            "Duration of one step of a stage; for wal, one append and sync",
            self.stage_seconds.clone(),
        );
        registry.register(
            "wal_size_bytes",
            "Size of the write-ahead log",
            self.wal_size_bytes.clone(),
        );
    }
}
