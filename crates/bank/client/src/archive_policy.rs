//! Asks the replicas whether they keep an archive.

use std::time::Duration;

use heronfield_protocol::{ReplicaStatus, decode_value};
use heronfield_transport::{ConnectionKind, DialOptions, Hello, query_each};

/// Covers a resolver's fall-back to its second server, or four round trips of a second each.
const STATUS_TIMEOUT: Duration = Duration::from_secs(7);

/// Returns whether 2f+1 of `replicas`, the destinations of a bank's connections, state that they keep
/// no archive. It blocks.
pub(crate) fn is_archive_discarded(replicas: &[DialOptions]) -> bool {
    let build_target = |replica: &DialOptions| DialOptions {
        hello: Hello {
            kind: ConnectionKind::Status,
            secret: None,
            ..replica.hello
        },
        ..replica.clone()
    };
    let targets = replicas.iter().map(build_target).collect();
    let answers = query_each(targets, &[0], STATUS_TIMEOUT).unwrap_or_default();
    let statuses = answers
        .iter()
        .flatten()
        .flat_map(|answer| decode_value::<ReplicaStatus>(answer));
    3 * statuses
        .filter(|status| status.is_archive_discarded)
        .count()
        > 2 * replicas.len()
}
