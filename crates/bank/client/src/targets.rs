//! How one client reaches the replicas of any epoch.

use std::time::Duration;

use heronfield_membership::{Location, resolve_locations};
use heronfield_protocol::authenticator::SessionKey;
use heronfield_protocol::outcome::MAX_OUTCOME_BYTES;
use heronfield_protocol::request::{BANK_WINDOW_BYTES, MAX_REQUEST_OPERATIONS};
use heronfield_protocol::{BankId, Committee, Genesis, SessionId};
use heronfield_signer::{Signer, TlsKey as _};
use heronfield_transport::{
    ConnectionKind, ConnectionLimits, DialOptions, Hello, Identity, Secret, compute_dial_rank,
};

use crate::{BankConfig, ConfigError};

const CONNECTION_LIMITS: ConnectionLimits = ConnectionLimits {
    max_frame_size: MAX_REQUEST_OPERATIONS * MAX_OUTCOME_BYTES + 1024,
    max_queued_size: BANK_WINDOW_BYTES,
};

impl BankConfig {
    /// Returns the configured locations of the replicas.
    pub fn list_locations(&self) -> Vec<Location> {
        Vec::from_iter(self.replicas.iter().map(|endpoint| Location {
            address: endpoint.address.clone(),
            delay: Duration::from_micros(endpoint.delay_us),
        }))
    }
}

/// See the module documentation.
pub(crate) struct ReplicaTargets {
    pub key: Signer,
    pub locations: Vec<Location>,
    identity: Identity,
    bank_id: BankId,
    session_id: SessionId,
}

impl ReplicaTargets {
    pub fn new(
        config: &BankConfig,
        genesis: &Genesis,
        key: Signer,
        session_id: SessionId,
    ) -> Result<Self, ConfigError> {
        let (configured_count, expected_count) = (config.replicas.len(), genesis.replicas.len());
        if configured_count != expected_count {
            return Err(ConfigError::ReplicaCount {
                configured_count,
                expected_count,
            });
        }
        let identity = key.build_identity()?;
        Ok(Self {
            key,
            locations: config.list_locations(),
            identity,
            bank_id: config.bank_id,
            session_id,
        })
    }

    /// Returns the connection to each replica of `committee`, in index order.
    pub fn list_dial_options(&self, committee: &Committee) -> Vec<DialOptions> {
        let (cluster_id, session_id) = (committee.get_cluster_id(), self.session_id);
        let kind = ConnectionKind::Bank {
            bank_id: self.bank_id.0,
            session_id: session_id.0,
        };
        let replicas = committee.list_replicas().zip(committee.get_members());
        Vec::from_iter(
            replicas
                .zip(resolve_locations(committee, &self.locations))
                .map(|((index, member), location)| {
                    let session_key = SessionKey::derive_from_bank_key(
                        self.key.get_local_key(),
                        cluster_id,
                        session_id,
                        index,
                    );
                    let hello = Hello {
                        secret: Some(Secret(session_key.0)),
                        ..Hello::new(cluster_id.0.0, kind)
                    };
                    DialOptions {
                        address: location.address,
                        identity: self.identity.clone(),
                        remote_key: member.tls_key.0,
                        hello: hello.with_injected_delay(location.delay),
                        limits: CONNECTION_LIMITS,
                        tag: 0,
                        rank: compute_dial_rank(
                            session_id.0,
                            index.into(),
                            committee.get_replica_count(),
                        ),
                        gate: None,
                    }
                }),
        )
    }
}
