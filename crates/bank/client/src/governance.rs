//! What an operator checks before it sends an approved proposal. The ledger cannot, because it does not know which
//! programs run, or who waits for its reply.

use heronfield_membership::list_max_rules_versions;
use heronfield_protocol::{Committee, GovernanceAction, Proposal, PublicKey, RulesVersion};

use crate::Client;

/// Why a proposal was not sent. It stays valid, with its approvals.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposalRefusal {
    /// The replicas would close this key's connections before they reply.
    #[error(
        "nothing was sent: {0} is no operator's key after this proposal, so it cannot receive the outcome; \
         another operator must submit it"
    )]
    RetiresSubmitter(PublicKey),
    /// Too many replicas would stop.
    #[error(
        "nothing was sent: {} replicas are known to have rules version {rules_version}, and {required_count} must; {}",
        .max_versions.iter().filter(|&&version| version >= Some(*.rules_version)).count(),
        describe_outdated_replicas(.max_versions, *.rules_version)
    )]
    OutdatedReplicas {
        /// The version to activate.
        rules_version: RulesVersion,
        /// The newest version of each replica that has answered.
        max_versions: Vec<Option<RulesVersion>>,
        /// How many replicas must have `rules_version`.
        required_count: usize,
    },
}

impl Client {
    /// Checks that `proposal` keeps this client's key, and that rules which it activates stop at most
    /// `max_stopped_count` replicas, and never more than f. It blocks while it asks the replicas.
    pub fn check_proposal(
        &self,
        proposal: &Proposal,
        max_stopped_count: usize,
    ) -> Result<(), ProposalRefusal> {
        let GovernanceAction::ChangeReplicas(change) = &proposal.action else {
            return Ok(());
        };
        let (committee, targets) = (self.fetch_current_committee(), self.get_targets());
        let own_key = targets.key.get_public_key();
        if let Ok(members) = committee.apply_change(change)
            && members.iter().all(|member| member.operator_key != own_key)
        {
            return Err(ProposalRefusal::RetiresSubmitter(own_key));
        }
        match change.rules_version {
            Some(rules_version) if rules_version > committee.get_rules_version() => {
                let max_versions =
                    list_max_rules_versions(&committee, &targets.locations, &targets.key);
                check_activation(&committee, rules_version, max_versions, max_stopped_count)
            }
            _ => Ok(()),
        }
    }
}

fn check_activation(
    committee: &Committee,
    rules_version: RulesVersion,
    max_versions: Vec<Option<RulesVersion>>,
    max_stopped_count: usize,
) -> Result<(), ProposalRefusal> {
    let required_count =
        committee.get_replica_count() - max_stopped_count.min(committee.get_fault_limit());
    let upgraded = max_versions
        .iter()
        .filter(|&&version| version >= Some(rules_version));
    match upgraded.count() >= required_count {
        true => Ok(()),
        false => Err(ProposalRefusal::OutdatedReplicas {
            rules_version,
            max_versions,
            required_count,
        }),
    }
}

fn describe_outdated_replicas(
    max_versions: &[Option<RulesVersion>],
    rules_version: RulesVersion,
) -> String {
    let outdated = max_versions
        .iter()
        .enumerate()
        .filter(|&(_, &version)| version < Some(rules_version));
    let descriptions = outdated.map(|(index, version)| match version {
        Some(version) => format!("replica {index} has only version {version}"),
        None => format!("replica {index} has not answered"),
    });
    Vec::from_iter(descriptions).join(", ")
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::{ClusterId, SigningKey};

    use super::*;

    #[test]
    fn let_an_activation_stop_only_the_permitted_replicas_and_never_more_than_f() {
        let keys = (0..4).map(|seed| SigningKey::from_seed([seed; 32]).get_public_key());
        let committee = Committee::new(ClusterId::default(), keys.collect());
        let check_versions = |numbers: [Option<u32>; 4], max_stopped_count| {
            let max_versions = numbers.map(|number| number.map(RulesVersion)).to_vec();
            check_activation(&committee, RulesVersion(8), max_versions, max_stopped_count)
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
            "nothing was sent: 2 replicas are known to have rules version 8, and 3 must; \
             replica 1 has not answered, replica 2 has only version 7"
        );
    }
}
