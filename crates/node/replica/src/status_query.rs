//! The client side of a status connection: any frame is answered with a [`ReplicaStatus`].

use std::time::Duration;

use heronfield_protocol::{ClusterId, Committee, DecodeError, Member, ReplicaStatus, decode_value};
use heronfield_signer::TlsKey;
use heronfield_transport::{
    ConnectionKind, ConnectionLimits, DialOptions, Hello, QueryError, TransportError, query_each,
};

use crate::dial_options::build_dial_options;
use crate::{ReplicaAddress, list_dial_options};

/// Covers a resolver's fall-back to its second server, or four round trips of a second each. A stopped
/// or cut-off replica fails sooner, at a timeout of the handshake.
pub const STATUS_TIMEOUT: Duration = Duration::from_secs(7);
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

impl StatusQueryError {
    /// Returns whether a listener has answered, but one end has another key than the other expects.
    pub fn may_follow_key_change(&self) -> bool {
        use heronfield_transport::CloseReason::{ClosedByRemote, Tls};
        matches!(
            self,
            Self::Unreachable(QueryError::Closed(Tls(_) | ClosedByRemote))
        )
    }
}

impl From<&str> for ReplicaAddress {
    fn from(address: &str) -> Self {
        Self {
            address: address.into(),
            injected_delay_us: 0,
        }
    }
}

/// Asks every replica for its status, in parallel, and blocks for at most `timeout`.
///
/// `addresses` and the results are in index order. `key` is a bank's key, an operator's key or a
/// replica's TLS key.
pub fn query_statuses(
    committee: &Committee,
    addresses: impl IntoIterator<Item = impl Into<ReplicaAddress>>,
    key: &impl TlsKey,
    timeout: Duration,
) -> Result<Vec<Result<ReplicaStatus, StatusQueryError>>, TransportError> {
    query_targets(list_status_targets(committee, addresses, key)?, timeout)
}

/// Like [`query_statuses`], for `observers`.
pub fn query_observers<'a>(
    cluster_id: ClusterId,
    observers: impl Iterator<Item = &'a Member>,
    key: &impl TlsKey,
    timeout: Duration,
) -> Result<Vec<Result<ReplicaStatus, StatusQueryError>>, TransportError> {
    query_targets(list_observer_targets(cluster_id, observers, key)?, timeout)
}

pub(crate) fn list_observer_targets<'a>(
    cluster_id: ClusterId,
    observers: impl Iterator<Item = &'a Member>,
    key: &impl TlsKey,
) -> Result<Vec<DialOptions>, TransportError> {
    let observers =
        observers.map(|member| (member.address.map(String::from).unwrap_or_default(), member));
    let hello = Hello::new(cluster_id.0.0, ConnectionKind::Status);
    build_dial_options(observers, key, hello, LIMITS)
}

/// Tells the operator of a replica whose keys are not in `committee` what to do.
pub fn describe_retirement(committee: &Committee) -> String {
    format!(
        "This replica is retired: its keys belong to no replica of epoch {}. After a rotation, restart it with the new keys. \
         Otherwise stop it when `heronfield replica can-stop` succeeds. A present replica shows the cluster's state.",
        committee.get_epoch()
    )
}

pub(crate) fn list_status_targets(
    committee: &Committee,
    addresses: impl IntoIterator<Item = impl Into<ReplicaAddress>>,
    key: &impl TlsKey,
) -> Result<Vec<DialOptions>, TransportError> {
    let replicas = Vec::from_iter(addresses.into_iter().map(Into::into));
    let hello = Hello::new(committee.get_cluster_id().0.0, ConnectionKind::Status);
    let addresses = replicas.iter().map(|replica| &replica.address);
    let mut targets = list_dial_options(committee, addresses, key, hello, LIMITS)?;
    for (target, replica) in targets.iter_mut().zip(&replicas) {
        target.hello = hello.with_injected_delay(replica.get_injected_delay());
    }
    Ok(targets)
}

/// Returns the index of the leader among `statuses`, which are in index order.
///
/// A restarting, lagging or faulty replica may also claim to lead. The claim whose view the most
/// replicas share counts, unless f+1 have left that view.
pub fn find_leader_index(
    statuses: &[Option<&ReplicaStatus>],
    committee: &Committee,
) -> Option<usize> {
    find_leader_among(statuses, committee, |status| status.is_ready)
}

/// Like [`find_leader_index`], for the claims of the replicas that satisfy `is_eligible`.
pub(crate) fn find_leader_among(
    statuses: &[Option<&ReplicaStatus>],
    committee: &Committee,
    is_eligible: impl Fn(&ReplicaStatus) -> bool,
) -> Option<usize> {
    let views = statuses.iter().flatten().map(|status| status.view);
    let claims = statuses.iter().enumerate().filter_map(|(index, status)| {
        let view = status
            .filter(|status| status.is_leader && is_eligible(status))?
            .view;
        let ahead_count = views.clone().filter(|&other| other > view).count();
        let member_count = views.clone().filter(|&other| other == view).count();
        (usize::from(committee.get_leader(view)) == index && !committee.is_weak_quorum(ahead_count))
            .then_some((member_count, view, index))
    });
    claims.max().map(|(_, _, index)| index)
}

pub(crate) fn query_targets(
    targets: Vec<DialOptions>,
    timeout: Duration,
) -> Result<Vec<Result<ReplicaStatus, StatusQueryError>>, TransportError> {
    let answers = query_each(targets, &[0], timeout)?;
    Ok(answers
        .into_iter()
        .map(|answer| Ok(decode_value(&answer?)?))
        .collect())
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::{SigningKey, View};

    use super::*;

    #[test]
    fn find_one_leader_among_conflicting_claims() {
        let keys = (0..4).map(|seed| SigningKey::from_seed([seed; 32]).get_public_key());
        let committee = Committee::new(ClusterId::default(), keys.collect());
        // Every replica claims to lead its view, and replica 2 is not ready.
        for (views, expected) in [
            ([0, 1, 1, 1], Some(1)),
            ([1, 1, 1, 99], Some(1)),
            ([0, 2, 2, 2], None),
        ] {
            let statuses = [0, 1, 2, 3].map(|index| ReplicaStatus {
                view: View(views[index]),
                is_leader: true,
                is_ready: index != 2,
                ..ReplicaStatus::default()
            });
            assert_eq!(
                find_leader_index(&statuses.each_ref().map(Some), &committee),
                expected
            );
        }
    }
}
