//! The client side of a status connection: any frame is answered with a [`ReplicaStatus`].

use std::time::Duration;

use heronfield_protocol::{DecodeError, Genesis, ReplicaStatus, SigningKey, decode_value};
use heronfield_transport::{
    ConnectionKind, ConnectionLimits, Hello, QueryError, TransportError, query_each,
};

use crate::list_dial_options;

const LIMITS: ConnectionLimits = ConnectionLimits {
    max_frame_size: 1 << 20,
    max_queued_size: 1 << 10,
};

/// Why a replica's status is not available.
#[derive(Debug, thiserror::Error)]
pub enum StatusQueryError {
    /// No answer arrived.
    #[error(transparent)]
    Unreachable(#[from] QueryError),
    /// The answer is not a status.
    #[error(transparent)]
    Malformed(#[from] DecodeError),
}

/// Asks every replica for its status, in parallel, and blocks for at most `timeout`.
///
/// `addresses` and the results are in index order. `key` is a bank's key, an operator's key or a
/// replica's TLS key.
pub fn query_statuses(
    genesis: &Genesis,
    addresses: impl IntoIterator<Item = impl Into<String>>,
    key: &SigningKey,
    timeout: Duration,
) -> Result<Vec<Result<ReplicaStatus, StatusQueryError>>, TransportError> {
    let hello = Hello::new(genesis.compute_cluster_id().0.0, ConnectionKind::Status);
    let targets = list_dial_options(genesis, addresses, key, hello, LIMITS)?;
    let answers = query_each(targets, &[0], timeout)?;
    Ok(answers
        .into_iter()
        .map(|answer| Ok(decode_value(&answer?)?))
        .collect())
}
