//! A timeout for futures on any executor.

use std::pin::pin;
use std::time::Duration;

use futures_timer::Delay;
use futures_util::future::{Either, select};

/// Returns the output of `future`, or `None` after `timeout`.
pub(crate) async fn run_with_timeout<F: Future>(timeout: Duration, future: F) -> Option<F::Output> {
    // The timer starts only if `future` is pending.
    match select(pin!(future), pin!(async { Delay::new(timeout).await })).await {
        Either::Left((output, _)) => Some(output),
        Either::Right(_) => None,
    }
}
