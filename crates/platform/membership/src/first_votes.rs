//! Whether the new voters of an epoch have voted in it. A key can claim its first use only in its first epoch, so a
//! change before that would cost it its voting record.

use heronfield_protocol::{Committee, ReplicaIndex, decode_value};
use heronfield_signer::TlsKey;

use crate::{Location, SEEN_VOTERS_TAG, ask_members};

/// Returns the new voters of `committee` that stay in `next`, and are not known to have voted.
pub(crate) fn list_unproven_voters(
    committee: &Committee,
    next: &Committee,
    configured: &[Location],
    key: &impl TlsKey,
) -> Vec<ReplicaIndex> {
    let list_staying = |seen_voters: &[Vec<ReplicaIndex>]| {
        let unproven = committee.list_unproven_voters(seen_voters);
        Vec::from_iter(unproven.filter(|&index| committee.get_key(index) == next.get_key(index)))
    };
    if list_staying(&[]).is_empty() {
        return Vec::new();
    }
    let answers = ask_members(committee, configured, key, SEEN_VOTERS_TAG).into_iter();
    list_staying(&Vec::from_iter(answers.map(|answer| {
        let voters = answer.and_then(|answer| decode_value(&answer).ok());
        voters.unwrap_or_default()
    })))
}
