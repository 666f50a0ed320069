//! A timeout for futures on any executor.

use std::pin::pin;
use std::time::Duration;

use futures_timer::Delay;
use futures_util::future::{Either, select};

/// About 32 years, which every clock can add without overflow.
pub(crate) const MAX_TIMEOUT: Duration = Duration::from_secs(1_000_000_000);

/// Returns the output of `future`, or `None` after `timeout`.
pub(crate) async fn run_with_timeout<F: Future>(timeout: Duration, future: F) -> Option<F::Output> {
    // The timer starts only if `future` is pending.
    match select(
        pin!(future),
        pin!(async { Delay::new(timeout.min(MAX_TIMEOUT)).await }),
    )
    .await
    {
        Either::Left((output, _)) => Some(output),
        Either::Right(_) => None,
    }
}
