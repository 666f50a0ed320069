//! The gateway's Prometheus metrics.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use super::connection_limit::ConnectionLimit;
use super::{SharedGateway, Tokens};

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(super) struct Metrics {
    pub connection_limit: Arc<ConnectionLimit>,
    tokens: Tokens,
    responses: Family<[(&'static str, u16); 1], Counter>,
    write_seconds: Histogram,
}

impl Metrics {
    pub fn new(connection_limit: Arc<ConnectionLimit>, tokens: Tokens) -> Self {
        Self {
            tokens,
            connection_limit,
            responses: Family::default(),
            write_seconds: Histogram::new(exponential_buckets(0.001, 2.0, 17)),
        }
    }

    pub fn count_response(&self, status: StatusCode) {
        self.responses
            .get_or_create(&[("status", status.as_u16())])
            .inc();
    }

    pub fn record_write(&self, duration: Duration) {
        self.write_seconds.observe(duration.as_secs_f64());
    }
}

/// Read the gateway's metrics.
#[utoipa::path(get, path = "/metrics", tag = "monitoring",
    responses((status = OK, description = "The metrics, in the OpenMetrics text format.")))]
pub(super) async fn get_metrics(State(gateway): SharedGateway) -> impl IntoResponse {
    let (metrics, mut registry) = (
        &gateway.metrics,
        Registry::with_prefix("heronfield_gateway"),
    );
    registry.register(
        "responses",
        "Responses by HTTP status",
        metrics.responses.clone(),
    );
    let help = "Time from the headers of a POST request to its response, whatever the status";
    registry.register("write_seconds", help, metrics.write_seconds.clone());
    let (limit, client) = (&metrics.connection_limit, &gateway.client);
    let stream_count = gateway.stream_limit.get_total();
    for (name, help, value) in [
        (
            "connections",
            "Open connections of callers",
            limit.count_connections(),
        ),
        (
            "max_connections",
            "The limit on connections",
            limit.max_count,
        ),
        ("streams", "Open feeds and exports", stream_count),
        (
            "token_reload_failed",
            "1 while the last reload of the tokens has failed, so that a revoked one may still be valid",
            metrics.tokens.has_load_failed().into(),
        ),
        (
            "connected_replicas",
            "Replicas with an open connection",
            client.get_connected_count(),
        ),
        (
            "epoch_conflict",
            "1 once a replica has shown a valid epoch proof that contradicts the saved ones",
            client.get_epoch_conflict().is_some().into(),
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value as f64));
    }
    let version = Family::<_, Gauge>::default();
    version
        .get_or_create(&[("version", env!("CARGO_PKG_VERSION"))])
        .set(1);
    registry.register("build_info", "1 for the version of the program", version);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .expect("a String accepts any text");
    ([(header::CONTENT_TYPE, CONTENT_TYPE)], text)
}
