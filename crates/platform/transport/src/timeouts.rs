//! The times after which connections are closed and redialled.

use std::time::Duration;

/// With the event loop's check interval, a silent connection is closed within one second.
pub const SILENCE_TIMEOUT: Duration = Duration::from_millis(900);
/// The delay before the first redial. It doubles with each failure.
pub const MIN_REDIAL_DELAY: Duration = Duration::from_millis(20);
/// The longest delay before a replica redials a peer.
pub const MAX_REPLICA_REDIAL_DELAY: Duration = Duration::from_millis(160);
/// The longest delay before a client redials a replica.
pub const MAX_CLIENT_REDIAL_DELAY: Duration = Duration::from_millis(400);
/// The time limit for the TCP connect and for each answer of the listener. A new attempt avoids the
/// kernel's exponential back-off, so this bounds the time from the end of an outage to a connection.
pub const DIAL_STEP_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for a step that may be queued on a full link, where a new attempt would only lengthen the queue.
pub const MAX_DIAL_STEP_TIMEOUT: Duration = Duration::from_secs(5);
