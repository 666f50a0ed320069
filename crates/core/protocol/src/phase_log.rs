//! The log events that show where a request's time goes. `benchmarks/phases` enables and joins them.

use crate::Digest;

/// The target of the events. `RUST_LOG=info,phases=trace` enables them.
pub const TARGET: &str = "phases";

/// Returns whether the request with `digest` is the one in 32 whose phases every process logs.
pub fn is_sampled(digest: Digest) -> bool {
    digest.0[31].is_multiple_of(32)
}
