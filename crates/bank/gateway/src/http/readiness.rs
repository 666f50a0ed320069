//! Whether the gateway gets answers from the ledger now.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use heronfield_client::Client;
use heronfield_protocol::{Operation, Timestamp};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use super::SharedGateway;
use super::problem::Problem;

/// The only path that needs no token.
pub(super) const PATH: &str = "/ready";
/// Commits resume within this time after any tolerated fault.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const RESULT_LIFETIME: Duration = Duration::from_secs(1);

/// The end and the result of the last probe, which all callers share.
#[derive(Default)]
pub(super) struct ReadinessProbe(Arc<Mutex<Option<(Instant, bool)>>>);

impl ReadinessProbe {
    async fn is_ledger_answering(&self, client: Client) -> bool {
        let mut last_result = self.0.clone().lock_owned().await;
        if let Some((ended_at, is_answering)) = *last_result
            && ended_at.elapsed() < RESULT_LIFETIME
        {
            return is_answering;
        }
        // The task holds the lock even if its caller disconnects, so callers cannot multiply the reads.
        let probe = tokio::spawn(async move {
            // A read is ordered like a write, so any outcome proves a commit and a valid key.
            // No other member can affect this one.
            let read = client.execute_operation(Operation::CheckTime(Timestamp(0)));
            let is_answering = matches!(timeout(PROBE_TIMEOUT, read).await, Ok(Ok(_)));
            *last_result = Some((Instant::now(), is_answering));
            is_answering
        });
        probe.await.unwrap_or(false)
    }
}

/// Check that the gateway gets answers from the ledger. It needs no token.
#[utoipa::path(get, path = PATH, tag = "monitoring", security(()),
    responses((status = OK, description = "The ledger has just answered a read.", body = String)))]
pub(super) async fn get_readiness(State(gateway): SharedGateway) -> Result<&'static str, Problem> {
    let client = gateway.client.clone();
    if gateway.readiness_probe.is_ledger_answering(client).await {
        return Ok("ready\n");
    }
    let detail =
        format!("the ledger refused a read, or did not answer it within {PROBE_TIMEOUT:?}");
    Err(Problem::new(
        StatusCode::SERVICE_UNAVAILABLE,
        "no_reply",
        detail,
    ))
}
