//! The actions that change the replicas, as operators type and read them.

use clap::{Args, value_parser};
use heronfield_protocol::operation::MAX_CHANGED_MEMBER_COUNT;
use heronfield_protocol::{
    Epoch, HostAddress, MAX_REPLICA_COUNT, NewMember, OBSERVER_INDEXES, ReplicaChange, ReplicaIndex,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{ProposalError, ReplicaKeys};
use crate::versioned_file::VersionedFile;

impl ReplicaKeys {
    fn to_member(self, index: u16, address: HostAddress) -> NewMember {
        let Self {
            consensus_key,
            tls_key,
            operator_key,
            ..
        } = self;
        NewMember {
            index: ReplicaIndex(index),
            consensus_key,
            tls_key,
            operator_key,
            address,
        }
    }

    /// Returns the change that gives only the replica `index` these keys and `address`.
    fn to_change(self, index: u16, address: HostAddress) -> ReplicaChange {
        ReplicaChange {
            members: [Some(self.to_member(index, address)), None, None],
            ..ReplicaChange::default()
        }
    }
}

fn read_descriptor(path: &str) -> Result<ReplicaKeys, String> {
    #[derive(Deserialize)]
    struct Descriptor {
        replica: ReplicaKeys,
    }
    let bytes = std::fs::read(path).map_err(|error| error.to_string())?;
    let file: VersionedFile<Descriptor> = serde_json::from_slice(&bytes).map_err(|error| {
        format!("expected the descriptor.json of `heronfield keys replica`: {error}")
    })?;
    Ok(file.content.replica)
}

/// The keys and the address that one replica gets.
#[derive(Clone, Debug, Args, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Replacement {
    /// The index of the voter
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(..MAX_REPLICA_COUNT as i64))]
    index: u16,
    /// The descriptor.json with its keys, which may be new, its present ones, or those of an observer to promote
    #[arg(long = "descriptor", value_name = "FILE", value_parser = read_descriptor)]
    pub(super) keys: ReplicaKeys,
    /// Where peers and banks reach it
    #[arg(long, value_name = "HOST:PORT")]
    #[schema(value_type = String)]
    address: HostAddress,
    /// The only epoch in which the proposal can be enacted [default: that of its approvals]
    #[arg(long)]
    epoch: Option<u32>,
}

impl Replacement {
    pub(super) fn to_change(&self) -> ReplicaChange {
        ReplicaChange {
            epoch: self.epoch.map(Epoch),
            ..self.keys.to_change(self.index, self.address)
        }
    }
}

/// A new number of replicas, with those that it adds.
#[derive(Clone, Debug, Args, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Resizing {
    /// The present epoch, as `status` shows it
    #[arg(long)]
    epoch: u32,
    /// The next number of replicas: three more, or three fewer without the highest indexes
    #[arg(long, value_name = "COUNT")]
    replica_count: u16,
    /// The descriptor.json of each added replica, in index order
    #[arg(long = "descriptor", value_name = "FILE", value_parser = read_descriptor)]
    pub(super) added_keys: Vec<ReplicaKeys>,
    /// The address of each added replica, in index order
    #[arg(long = "address", value_name = "HOST:PORT")]
    #[schema(value_type = Vec<String>)]
    added_addresses: Vec<HostAddress>,
}

impl Resizing {
    pub(super) fn to_change(&self) -> Result<ReplicaChange, ProposalError> {
        let (key_count, address_count) = (self.added_keys.len(), self.added_addresses.len());
        if key_count != address_count || ![0, MAX_CHANGED_MEMBER_COUNT].contains(&key_count) {
            return Err(ProposalError::AddedReplicas {
                key_count,
                address_count,
            });
        }
        let first_index = self.replica_count.saturating_sub(key_count as u16);
        let build_member = |offset: usize| {
            Some(
                self.added_keys
                    .get(offset)?
                    .to_member(first_index + offset as u16, self.added_addresses[offset]),
            )
        };
        Ok(ReplicaChange {
            epoch: Some(Epoch(self.epoch)),
            replica_count: Some(self.replica_count),
            members: std::array::from_fn(build_member),
            ..ReplicaChange::default()
        })
    }
}

/// The index of an observer.
#[derive(Clone, Copy, Debug, Args, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ObserverRemoval {
    /// The index of the observer, as `status` shows it
    #[arg(long, value_name = "N")]
    index: u16,
}

impl ObserverRemoval {
    pub(super) fn to_change(self) -> Result<ReplicaChange, ProposalError> {
        Ok(ReplicaChange {
            removed_observer: Some(check_observer_index(self.index)?),
            ..ReplicaChange::default()
        })
    }
}

/// The keys and the address of an observer.
#[derive(Clone, Debug, Args, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ObserverAdmission {
    /// An index from 100 to 107 that no other observer has
    #[arg(long, value_name = "N")]
    index: u16,
    /// The descriptor.json with its keys
    #[arg(long = "descriptor", value_name = "FILE", value_parser = read_descriptor)]
    pub(super) keys: ReplicaKeys,
    /// Where `status` reaches it
    #[arg(long, value_name = "HOST:PORT")]
    #[schema(value_type = String)]
    address: HostAddress,
}

impl ObserverAdmission {
    pub(super) fn to_change(&self) -> Result<ReplicaChange, ProposalError> {
        check_observer_index(self.index)?;
        Ok(self.keys.to_change(self.index, self.address))
    }
}

fn check_observer_index(index: u16) -> Result<ReplicaIndex, ProposalError> {
    match OBSERVER_INDEXES.contains(&index.into()) {
        true => Ok(ReplicaIndex(index)),
        false => Err(ProposalError::ObserverIndex(index)),
    }
}
