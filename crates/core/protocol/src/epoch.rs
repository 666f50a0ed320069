//! What all replicas must agree on before they order the blocks of an epoch.

use crate::{Committee, Genesis, Parameters, RulesVersion, Timestamp};

/// The constants of one epoch. Ordering reads these instead of the genesis file.
#[derive(Clone, Debug)]
pub struct EpochConfig {
    /// The voters. It also names the epoch and its start block.
    pub committee: Committee,
    /// The block time of the start block.
    pub start_timestamp: Timestamp,
    /// The rules of every block that is proposed, or voted for without a certificate.
    pub rules: RulesVersion,
    /// The cluster's limits.
    pub parameters: Parameters,
}

impl EpochConfig {
    /// Returns the configuration of the epoch of `committee`, which is one of the network of `genesis`.
    pub fn from_genesis(genesis: &Genesis, committee: &Committee) -> Self {
        Self {
            committee: committee.clone(),
            start_timestamp: committee
                .get_opening_seal()
                .map_or(genesis.timestamp, |seal| seal.timestamp),
            rules: committee.get_rules_version(),
            parameters: genesis.parameters,
        }
    }

    /// Returns the configuration of the epoch of `committee`, which is a later one.
    pub fn build_successor(&self, committee: &Committee) -> Self {
        let seal = committee.get_opening_seal();
        Self {
            committee: committee.clone(),
            start_timestamp: seal.map_or(self.start_timestamp, |seal| seal.timestamp),
            rules: committee.get_rules_version(),
            ..*self
        }
    }
}
