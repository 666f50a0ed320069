//! Whether the voters that a change names could commit in its epoch. The ledger cannot know which programs run, so each
//! approver checks that, and the submitter again. f+1 of the 2f+1 approvers are honest, so faulty ones cannot skip it.

use std::time::{Duration, Instant};

use heronfield_protocol::{
    Committee, GovernanceAction, Member, Proposal, ReplicaIndex, ResultCode, RulesVersion,
    decode_value,
};
use heronfield_signer::TlsKey;

use crate::first_votes::list_unproven_voters;
use crate::history::{check_history, has_same_keys};
use crate::{Location, READINESS_TAG, fetch_committee, resolve_member_locations, send_question};

/// How long running voters may take to become ready, as they must after a leader change or the previous change.
const READINESS_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The harm that an operator accepts from a change. The default accepts none.
#[derive(Clone, Copy, Debug, Default)]
pub struct OutageAllowance {
    /// How many voters may lack the rules to activate or not answer, or be new and not have voted. It counts as at most f.
    pub max_stopped_count: usize,
    /// Whether commits may stop until enough of the next voters are ready.
    pub accepts_outage: bool,
    /// Whether voters or an observer may leave with history that fewer than f+1 of the next voters hold.
    pub accepts_stranded_history: bool,
}

/// Why a change of the replicas or the rules is not safe now.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeRefusal {
    /// The ledger would reject it with this result.
    #[error("the present epoch would reject this change as {0}")]
    Invalid(ResultCode),
    /// Too many replicas would stop.
    #[error(
        "{upgraded_count} replicas are known to have rules version {rules_version}, and {required_count} must; {details}"
    )]
    OutdatedReplicas {
        /// The version to activate.
        rules_version: RulesVersion,
        /// How many of the next voters have it.
        upgraded_count: usize,
        /// How many must have it.
        required_count: usize,
        /// The state of each other voter.
        details: String,
    },
    /// The new voters could never vote.
    #[error(
        "commits would stop for good: under rules version {0}, a new voter needs 2f+1 of the next voters to have stayed; \
         activate rules version 5 first"
    )]
    NoWitnesses(RulesVersion),
    /// A new voter would miss the claim of its first use.
    #[error(
        "replica {0} has a new consensus key and is not known to have voted in this epoch, so the next one could cost it \
         its voting record. Start it and wait until it is ready, replace it, or count it among the f faults with --max-stopped"
    )]
    UnprovenVoter(ReplicaIndex),
    /// History would remain only on retired replicas.
    #[error(
        "a leaving replica may have segment {segment_number}, which fewer than {required_count} voters of the next epoch \
         have verified with its payment details. Wait until their `archive status` succeeds, or pass --accept-stranded-history. \
         They refill nothing from an observer: pass its `archive export` to their `archive fetch`"
    )]
    StrandedHistory {
        /// The oldest such segment.
        segment_number: u64,
        /// f+1 of the next epoch.
        required_count: usize,
    },
    /// The next epoch could not commit.
    #[error(
        "commits would stop: {ready_count} voters of the next epoch are ready, and {quorum_size} must be; {details}. \
         Start the stopped ones, or run the new ones as observers first"
    )]
    NoQuorum {
        /// How many of the next voters are ready.
        ready_count: usize,
        /// 2f+1 of the next epoch.
        quorum_size: usize,
        /// The state of each other voter.
        details: String,
    },
}

#[derive(Clone, Copy, Debug)]
enum VoterState {
    /// No voter or observer of the present epoch has its consensus key and TLS key.
    New,
    Unreachable,
    /// An observer that is promoted before rules 5. It votes only once 2f+1 other voters commit.
    Unwitnessed,
    Running {
        is_ready: bool,
        max_rules_version: RulesVersion,
    },
}

impl VoterState {
    fn has_rules(self, rules_version: RulesVersion) -> bool {
        matches!(self, Self::Running { max_rules_version, .. } if max_rules_version >= rules_version)
    }

    /// Returns why the voter could not vote under `rules_version` at once.
    fn find_obstacle(self, rules_version: RulesVersion) -> Option<String> {
        match self {
            Self::New => Some("has new keys".to_owned()),
            Self::Unwitnessed => {
                Some("is an observer, which counts only from rules version 5 on".to_owned())
            }
            Self::Unreachable => Some("has not answered".to_owned()),
            Self::Running {
                max_rules_version, ..
            } if !self.has_rules(rules_version) => {
                Some(format!("has only version {max_rules_version}"))
            }
            Self::Running { is_ready, .. } => (!is_ready).then(|| "is not ready".to_owned()),
        }
    }
}

/// Checks that 2f+1 voters of the epoch that `proposal` starts are ready at their addresses in that epoch, and that all
/// have any rules that it activates, that the new voters that stay have voted, and that f+1 hold the history of the leaving
/// ones. A proposal that starts no epoch, or is already enacted, passes. It blocks while enough voters are running but too
/// few are ready.
pub fn check_next_voters(
    proposal: &Proposal,
    committee: &Committee,
    configured: &[Location],
    key: &impl TlsKey,
    allowance: OutageAllowance,
) -> Result<(), ChangeRefusal> {
    let GovernanceAction::ChangeReplicas(change) = &proposal.action else {
        return Ok(());
    };
    let (mut committee, deadline) = (committee.clone(), Instant::now() + READINESS_TIMEOUT);
    while committee
        .find_enactment(proposal.compute_digest())
        .is_none()
    {
        let members = committee
            .apply_change(change)
            .map_err(ChangeRefusal::Invalid)?;
        let mut states = fetch_states(&committee, &members, configured, key);
        let next = Committee::from_members(committee.get_cluster_id(), members);
        if let Some(rules_version) = change.rules_version {
            check_rules(&next, &states, rules_version, allowance.max_stopped_count)?;
        }
        let rules_version = change
            .rules_version
            .unwrap_or(committee.get_rules_version());
        if rules_version < RulesVersion::V5 {
            exclude_new_voters(&committee, &next, &mut states)?;
        }
        let running = states.iter().filter(|state| state.has_rules(rules_version));
        let result = match check_quorum(&next, &states, rules_version) {
            Err(refusal) if !allowance.accepts_outage => Err(refusal),
            Ok(()) if !allowance.accepts_outage => {
                let unproven = list_unproven_voters(&committee, &next, configured, key);
                let allowed_count = allowance.max_stopped_count.min(next.get_fault_limit());
                match unproven.get(allowed_count) {
                    Some(&index) => Err(ChangeRefusal::UnprovenVoter(index)),
                    None => Ok(()),
                }
            }
            _ => Ok(()),
        };
        let result = result.and_then(|()| match allowance.accepts_stranded_history {
            true => Ok(()),
            false => check_history(&committee, &next, change.removed_observer, configured, key),
        });
        match result {
            Err(_) if next.is_quorum(running.count()) && Instant::now() < deadline => {}
            result => return result,
        }
        std::thread::sleep(POLL_INTERVAL);
        committee = fetch_committee(&committee, configured, key);
    }
    Ok(())
}

/// Before rules 5 no voter witnesses the first use of a key, so a new voter starts with a lost voting record.
fn exclude_new_voters(
    committee: &Committee,
    next: &Committee,
    states: &mut [VoterState],
) -> Result<(), ChangeRefusal> {
    let is_staying = |index: &ReplicaIndex| committee.get_key(*index) == next.get_key(*index);
    if !next.is_quorum(next.list_replicas().filter(is_staying).count()) {
        return Err(ChangeRefusal::NoWitnesses(committee.get_rules_version()));
    }
    for (index, state) in next.list_replicas().zip(states) {
        if !is_staying(&index) && matches!(state, VoterState::Running { .. }) {
            *state = VoterState::Unwitnessed;
        }
    }
    Ok(())
}

/// Returns the state in the epoch of `committee` of each of `next_members`, which must prove its TLS key.
fn fetch_states(
    committee: &Committee,
    next_members: &[Member],
    configured: &[Location],
    key: &impl TlsKey,
) -> Vec<VoterState> {
    let is_participant = |member: &Member| {
        committee
            .list_participants()
            .any(|(_, other)| has_same_keys(member, other))
    };
    let targets = resolve_member_locations(next_members, configured)
        .into_iter()
        .zip(next_members)
        .filter(|(_, member)| is_participant(member))
        .map(|(location, member)| (location.address, member.tls_key.0));
    let question = (READINESS_TAG, committee.get_epoch());
    let mut answers = send_question(committee, targets, key, question)
        .unwrap_or_default()
        .into_iter();
    Vec::from_iter(next_members.iter().map(|member| {
        if !is_participant(member) {
            return VoterState::New;
        }
        match answers.next().flatten().map(|answer| decode_value(&answer)) {
            Some(Ok((is_ready, max_rules_version))) => VoterState::Running {
                is_ready,
                max_rules_version,
            },
            _ => VoterState::Unreachable,
        }
    }))
}

fn check_rules(
    next: &Committee,
    states: &[VoterState],
    rules_version: RulesVersion,
    max_stopped_count: usize,
) -> Result<(), ChangeRefusal> {
    let required_count = next.get_replica_count() - max_stopped_count.min(next.get_fault_limit());
    let outdated = describe_obstacles(states, rules_version, |state| {
        !state.has_rules(rules_version)
    });
    match states.len() - outdated.len() {
        upgraded_count if upgraded_count >= required_count => Ok(()),
        upgraded_count => Err(ChangeRefusal::OutdatedReplicas {
            rules_version,
            upgraded_count,
            required_count,
            details: outdated.join(", "),
        }),
    }
}

fn check_quorum(
    next: &Committee,
    states: &[VoterState],
    rules_version: RulesVersion,
) -> Result<(), ChangeRefusal> {
    let obstacles = describe_obstacles(states, rules_version, |_| true);
    match states.len() - obstacles.len() {
        ready_count if next.is_quorum(ready_count) => Ok(()),
        ready_count => Err(ChangeRefusal::NoQuorum {
            ready_count,
            quorum_size: next.get_quorum_size(),
            details: obstacles.join(", "),
        }),
    }
}

fn describe_obstacles(
    states: &[VoterState],
    rules_version: RulesVersion,
    is_selected: impl Fn(VoterState) -> bool,
) -> Vec<String> {
    Vec::from_iter(states.iter().enumerate().filter_map(|(index, state)| {
        let obstacle = state
            .find_obstacle(rules_version)
            .filter(|_| is_selected(*state))?;
        Some(format!("replica {index} {obstacle}"))
    }))
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::{ClusterId, SigningKey};

    use super::*;

    fn build_committee() -> Committee {
        let keys = (0..4).map(|seed| SigningKey::from_seed([seed; 32]).get_public_key());
        Committee::new(ClusterId::default(), keys.collect())
    }

    fn build_state(is_ready: bool, version_number: u32) -> VoterState {
        VoterState::Running {
            is_ready,
            max_rules_version: RulesVersion(version_number),
        }
    }

    #[test]
    fn let_an_activation_stop_only_the_permitted_replicas_and_never_more_than_f() {
        let check_versions = |numbers: [Option<u32>; 4], max_stopped_count| {
            let states = numbers.map(|number| {
                number.map_or(VoterState::Unreachable, |number| build_state(true, number))
            });
            check_rules(
                &build_committee(),
                &states,
                RulesVersion(8),
                max_stopped_count,
            )
        };
        assert_eq!(check_versions([8, 8, 9, 8].map(Some), 0), Ok(()));
        for lacking in [None, Some(7)] {
            let numbers = [Some(8), lacking, Some(8), Some(8)];
            assert!(check_versions(numbers, 0).is_err());
            assert_eq!(check_versions(numbers, 1), Ok(()));
        }
        assert_eq!(
            check_versions([Some(8), None, Some(7), Some(8)], 4)
                .unwrap_err()
                .to_string(),
            "2 replicas are known to have rules version 8, and 3 must; \
             replica 1 has not answered, replica 2 has only version 7"
        );
    }

    #[test]
    fn count_no_new_voter_before_rules_5() {
        let build_next = |seeds: &[u8]| {
            let keys = seeds
                .iter()
                .map(|&seed| SigningKey::from_seed([seed; 32]).get_public_key());
            Committee::new(ClusterId::default(), keys.collect())
        };
        let (committee, mut states) = (build_committee(), [build_state(true, 8); 7]);
        let result =
            exclude_new_voters(&committee, &build_next(&[0, 1, 2, 3, 4, 5, 6]), &mut states);
        assert!(matches!(result, Err(ChangeRefusal::NoWitnesses(_))));
        let (next, states) = (build_next(&[0, 1, 2, 9]), &mut states[..4]);
        exclude_new_voters(&committee, &next, states).unwrap();
        assert_eq!(check_quorum(&next, states, RulesVersion(8)), Ok(()));
        states[0] = VoterState::Unreachable;
        assert!(check_quorum(&next, states, RulesVersion(8)).is_err());
    }

    #[test]
    fn count_only_ready_voters_with_the_rules_towards_the_next_quorum() {
        let (committee, ready) = (build_committee(), build_state(true, 8));
        for (state, expected_text) in [
            (VoterState::New, "has new keys"),
            (VoterState::Unreachable, "has not answered"),
            (build_state(false, 8), "is not ready"),
            (build_state(true, 7), "has only version 7"),
        ] {
            let check_states = |states: &[_]| check_quorum(&committee, states, RulesVersion(8));
            assert_eq!(check_states(&[ready, state, ready, ready]), Ok(()));
            assert_eq!(
                check_states(&[ready, state, ready, state]),
                Err(ChangeRefusal::NoQuorum {
                    ready_count: 2,
                    quorum_size: 3,
                    details: format!("replica 1 {expected_text}, replica 3 {expected_text}"),
                })
            );
        }
    }
}
