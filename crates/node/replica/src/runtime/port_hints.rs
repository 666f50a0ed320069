//! Lets a replica that has lost the epoch proofs find peers that have moved since its configuration was written.
//!
//! It dials their old addresses, and those with a higher index do not dial it. So a connected voter tells each unconnected
//! one its port, and that one also asks this port of the sender's IP address for proofs, which verify themselves.

use std::time::Duration;

use heronfield_protocol::{ReplicaStatus, SigningKey, decode_value, encode_value};
use heronfield_transport::query_each;

use crate::peer_table::PeerTable;
use crate::status_query::list_status_targets;

/// On a status connection, this byte and a `u16` state the port at which the sender listens.
const HINT_TAG: u8 = 33;
const HINT_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the port in `frame`, if it is a hint.
pub(super) fn decode_hint(frame: &[u8]) -> Option<u16> {
    let (tag, port): (u8, u16) = decode_value(frame).ok()?;
    (tag == HINT_TAG).then_some(port)
}

/// Blocks while it sends the hints of the replica with `status`, if a proposal has set its address.
pub(super) fn send_hints(
    status: &ReplicaStatus,
    peers: &PeerTable,
    tls_key: &SigningKey,
) -> Option<()> {
    let committee = peers.get_committee();
    let address = committee.get_member(status.index)?.address?;
    let port: u16 = address.as_str().rsplit_once(':')?.1.parse().ok()?;
    let targets =
        list_status_targets(&committee, peers.list_locations(&committee), tls_key).ok()?;
    let unconnected = status.peers.iter().filter(|peer| !peer.is_connected);
    let targets = Vec::from_iter(
        unconnected.filter_map(|peer| targets.get(usize::from(peer.index)).cloned()),
    );
    (!targets.is_empty())
        .then(|| _ = query_each(targets, &encode_value(&(HINT_TAG, port)), HINT_TIMEOUT))
}
