//! Proposal files and their approvals, as `heronfield governance` and the HTTP API take them.
//!
//! An approval signs the values in the readable proposal file, so what an operator reads is what
//! takes effect.

mod action;
mod approvals;
mod delegation;
mod replica_keys;
mod replicas;

use heronfield_protocol::money::MoneyError;
use heronfield_protocol::{Committee, OperationId, Proposal};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::action::{Action, DecimalAmount};
pub use self::approvals::{
    ApprovalError, ApprovedWrite, bind_proposal, build_approved_write, is_operator,
};
pub use self::replica_keys::{ReplicaKeys, UnprovenKey};
use crate::time::{TimeError, parse_time};

/// The content of the file that `heronfield governance propose` writes.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ProposalFile {
    /// The id of the write.
    #[schema(value_type = String, format = "uuid")]
    pub id: OperationId,
    /// The `created_at` of the write.
    pub created_at: String,
    /// The last block time at which the action may take effect.
    pub expires_at: String,
    /// What the operators are to do.
    // openapi-python-client generates duplicate models for a named union of nested objects.
    #[schema(inline)]
    pub action: Action,
}

/// An invalid value in a [`ProposalFile`].
#[derive(Debug, thiserror::Error)]
pub enum ProposalError {
    /// The named field is not a time.
    #[error("{0}: {1}")]
    Time(&'static str, TimeError),
    /// The amount of the action does not fit its currency.
    #[error(transparent)]
    Amount(#[from] MoneyError),
    /// A funder lacks its limit, or another delegate has one.
    #[error("a funder needs a positive daily_limit and its currency, and no other role has them")]
    DailyLimit,
    /// A resizing lists other than zero or three added replicas.
    #[error(
        "a resizing has {key_count} descriptors and {address_count} addresses, expected three of each or none"
    )]
    AddedReplicas {
        /// The number of descriptors.
        key_count: usize,
        /// The number of addresses.
        address_count: usize,
    },
    /// An action on an observer has the index of none.
    #[error("an observer's index is {0}, expected 100 to 107")]
    ObserverIndex(u16),
}

impl ProposalFile {
    /// Fails if the action gives a replica a key that is new to `committee`, without a proof of possession.
    pub fn verify_possession(&self, committee: &Committee) -> Result<(), UnprovenKey> {
        let keys = match &self.action {
            Action::ReplaceReplica(replacement) => std::slice::from_ref(&replacement.keys),
            Action::AdmitObserver(admission) => std::slice::from_ref(&admission.keys),
            Action::Resize(resizing) => &resizing.added_keys[..],
            _ => &[],
        };
        keys.iter()
            .try_for_each(|keys| keys.verify_possession(committee))
    }

    /// Converts to the proposal that operators sign.
    pub fn parse_proposal(&self) -> Result<Proposal, ProposalError> {
        let parse_field =
            |name, text| parse_time(text, None).map_err(|error| ProposalError::Time(name, error));
        Ok(Proposal {
            id: self.id,
            created_at: parse_field("created_at", &self.created_at)?,
            expires_at: parse_field("expires_at", &self.expires_at)?,
            action: self.action.to_governance_action()?,
        })
    }
}
