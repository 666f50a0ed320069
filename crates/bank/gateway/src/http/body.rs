//! Reads request bodies within one memory budget.
//!
//! A body reserves its declared length at once, and one without a length reserves its bytes as they
//! arrive. No request waits for the budget, so partly read bodies cannot block each other.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use http_body_util::BodyExt;
use tokio::time::timeout;

use super::problem::Problem;
use super::shared_limit::{SharedLimit, SharedPermit};
use super::tokens::Caller;

/// The total size of one token's requests in progress and of their unsent responses.
const MAX_ADMITTED_BYTES: usize = 256 << 20;
/// What a request counts for beyond its body.
const REQUEST_OVERHEAD_BYTES: u32 = 8 << 10;
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
/// The rest of a refused body is discarded until its sender is silent for this time.
/// Closing earlier would reset the connection of a sender that has paused, and lose the refusal.
const LINGER_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct BodyBudget(SharedLimit);

impl Default for BodyBudget {
    fn default() -> Self {
        Self(SharedLimit::new(MAX_ADMITTED_BYTES))
    }
}

impl BodyBudget {
    /// Reads a `body` of at most `max_bytes`. It counts against the budget until the permit is dropped.
    pub(super) async fn read_body(
        &self,
        caller: &Caller,
        mut body: Body,
        max_bytes: u32,
    ) -> Result<(Vec<u8>, SharedPermit), Problem> {
        let Ok(result) = timeout(
            BODY_TIMEOUT,
            self.collect_frames(caller, &mut body, max_bytes),
        )
        .await
        else {
            let detail = format!("the body did not arrive within {BODY_TIMEOUT:?}");
            return Err(Problem::new(
                StatusCode::REQUEST_TIMEOUT,
                "invalid_request",
                detail,
            ));
        };
        if result.is_err() {
            tokio::spawn(timeout(BODY_TIMEOUT, discard_frames(body)));
        }
        result
    }

    async fn collect_frames(
        &self,
        caller: &Caller,
        body: &mut Body,
        max_bytes: u32,
    ) -> Result<(Vec<u8>, SharedPermit), Problem> {
        let mut reserved_bytes = check_size(body.size_hint().lower(), max_bytes)?;
        let mut permit = (self.0)
            .acquire_permit(caller, (reserved_bytes + REQUEST_OVERHEAD_BYTES) as usize)
            .ok_or_else(build_busy_problem)?;
        // Frames are copied, because a short one would keep its whole receive buffer alive.
        let mut contents = Vec::with_capacity(reserved_bytes as usize);
        while let Some(frame) = body.frame().await {
            let frame = frame
                .map_err(|error| Problem::new(StatusCode::BAD_REQUEST, "invalid_request", error))?;
            let Some(data) = frame.data_ref() else {
                continue;
            };
            let received_bytes = check_size((contents.len() + data.len()) as u64, max_bytes)?;
            if received_bytes > reserved_bytes {
                reserve_bytes(&mut permit, received_bytes - reserved_bytes)?;
                reserved_bytes = received_bytes;
            }
            contents.extend_from_slice(data);
        }
        Ok((contents, permit))
    }
}

/// Adds `byte_count` to a permit of the budget.
pub(super) fn reserve_bytes(permit: &mut SharedPermit, byte_count: u32) -> Result<(), Problem> {
    match permit.increase_count(byte_count as usize) {
        true => Ok(()),
        false => Err(build_busy_problem()),
    }
}

fn build_busy_problem() -> Problem {
    let detail = format!(
        "the requests in progress reach this token's share of the limit of {MAX_ADMITTED_BYTES} bytes"
    );
    Problem::new(StatusCode::SERVICE_UNAVAILABLE, "busy", detail)
}

fn check_size(byte_count: u64, max_bytes: u32) -> Result<u32, Problem> {
    let byte_count = u32::try_from(byte_count).ok();
    byte_count
        .filter(|&count| count <= max_bytes)
        .ok_or_else(|| {
            let detail = format!("the body exceeds the limit of {max_bytes} bytes");
            Problem::new(StatusCode::PAYLOAD_TOO_LARGE, "invalid_request", detail)
        })
}

/// Closing a connection with unread input resets it, and a client that is still sending would
/// never see the refusal.
async fn discard_frames(mut body: Body) {
    while let Ok(Some(Ok(_))) = timeout(LINGER_TIMEOUT, body.frame()).await {}
}
