//! Whether the voters of the next epoch hold the history. A retired replica or an observer serves no refill, so
//! what only the leaving ones have would be stranded on their disks.

use heronfield_protocol::status::{Departure, Holdings, find_endangered_segment};
use heronfield_protocol::{Committee, Member, ReplicaIndex, ReplicaStatus, decode_value};
use heronfield_signer::TlsKey;

use crate::{ChangeRefusal, Location, STATUS_TAG, resolve_member_locations, send_question};

/// Checks that f+1 voters of `next` hold each segment, with its payment details, that a leaving voter of `committee`
/// or `removed_observer` may have.
pub(crate) fn check_history(
    committee: &Committee,
    next: &Committee,
    removed_observer: Option<ReplicaIndex>,
    configured: &[Location],
    key: &impl TlsKey,
) -> Result<(), ChangeRefusal> {
    let is_leaving = |member: &Member| {
        !next
            .get_members()
            .iter()
            .any(|other| has_same_keys(member, other))
    };
    let list_voters = |voters: &Committee| {
        let locations = resolve_member_locations(voters.get_members(), configured);
        Vec::from_iter(voters.get_members().iter().cloned().zip(locations))
    };
    let is_participant = |member: &Member| {
        committee
            .list_participants()
            .any(|(_, other)| has_same_keys(member, other))
    };
    let (mut leaving, mut staying) = (list_voters(committee), list_voters(next));
    let observer = removed_observer.and_then(|index| committee.get_observers().get(&index));
    let observers = Vec::from_iter(observer.cloned());
    let observer_locations = resolve_member_locations(&observers, &[]);
    leaving.extend(observers.into_iter().zip(observer_locations));
    leaving.retain(|(member, _)| is_leaving(member));
    if leaving.is_empty() {
        return Ok(());
    }
    staying.retain(|(member, _)| is_participant(member));
    let voters = leaving.iter().chain(&staying);
    let targets = voters.map(|(member, location)| (location.address.clone(), member.tls_key.0));
    let answers = send_question(committee, targets, key, (STATUS_TAG, committee.get_epoch()));
    let mut holdings = Vec::from_iter(answers.into_iter().flatten().map(|answer| {
        let status = answer.and_then(|answer| decode_value::<ReplicaStatus>(&answer).ok());
        status
            .as_ref()
            .map(Holdings::from_status)
            .unwrap_or_default()
    }));
    holdings.resize(leaving.len() + staying.len(), Holdings::default());
    let (leaving, staying) = holdings.split_at(leaving.len());
    let required_count = next.get_weak_quorum_size();
    match find_endangered_segment(leaving, staying, Departure::Retirement, required_count) {
        Some(segment_number) => Err(ChangeRefusal::StrandedHistory {
            segment_number,
            required_count,
        }),
        None => Ok(()),
    }
}

/// Returns whether two members are the same running replica.
pub(crate) fn has_same_keys(first: &Member, second: &Member) -> bool {
    (first.consensus_key, first.tls_key) == (second.consensus_key, second.tls_key)
}
