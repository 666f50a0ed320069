//! What operators see: Prometheus metrics, health endpoints and the status page.

mod cluster_view;
mod commit_history;
mod duplicate_peers;
mod free_space;
mod latency_sampler;
mod metrics;
mod server;
mod shared_status;
mod status_metrics;
mod timeline;

pub(crate) use latency_sampler::LatencySampler;
pub(crate) use metrics::Metrics;
pub(crate) use prometheus_client::metrics::histogram::Histogram;
pub(crate) use server::{MonitoringServer, MonitoringSources};
pub(crate) use shared_status::SharedStatus;

/// The time that the percentiles of a status cover.
const LATENCY_WINDOW: std::time::Duration = std::time::Duration::from_secs(10);
