//! The JSON behind the status page: what every replica says about itself.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfield_protocol::status::RecoveryProgress;
use heronfield_protocol::{ClusterId, Digest, Height, ReplicaIndex, ReplicaStatus, View};
use heronfield_transport::TransportError;
use serde::Serialize;

use super::MonitoringSources;
use crate::query_statuses;

const QUERY_TIMEOUT: Duration = Duration::from_millis(700);

#[derive(Serialize)]
pub(super) struct ClusterView {
    cluster_id: ClusterId,
    local_index: ReplicaIndex,
    quorum_size: usize,
    replicas: Vec<ReplicaRow>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum ReplicaRow {
    Reachable {
        is_ready: bool,
        is_leader: bool,
        progress: RecoveryProgress,
        view: View,
        height: Height,
        stable_checkpoint: Option<u64>,
        state_root: Option<Digest>,
        alarms: BTreeMap<String, String>,
        equivocation_count: usize,
    },
    Unreachable {
        error: String,
    },
}

impl From<ReplicaStatus> for ReplicaRow {
    fn from(status: ReplicaStatus) -> Self {
        Self::Reachable {
            is_ready: status.is_ready,
            is_leader: status.is_leader,
            progress: status.progress,
            view: status.view,
            height: status.height,
            stable_checkpoint: status.stable_checkpoint.map(|checkpoint| checkpoint.number),
            state_root: status
                .stable_checkpoint
                .map(|checkpoint| checkpoint.state_root),
            alarms: status.alarms,
            equivocation_count: status.equivocations.len(),
        }
    }
}

/// Queries every replica. It blocks for at most [`QUERY_TIMEOUT`].
pub(super) fn query_cluster(sources: &MonitoringSources) -> Result<ClusterView, TransportError> {
    let addresses = sources
        .config
        .replicas
        .iter()
        .map(|replica| &replica.address);
    let results = query_statuses(&sources.genesis, addresses, &sources.tls_key, QUERY_TIMEOUT)?;
    let replicas = results.into_iter().map(|result| {
        result.map_or_else(
            |error| ReplicaRow::Unreachable {
                error: error.to_string(),
            },
            Into::into,
        )
    });
    let committee = sources.genesis.build_committee();
    Ok(ClusterView {
        cluster_id: committee.get_cluster_id(),
        local_index: sources.config.index,
        quorum_size: committee.get_quorum_size(),
        replicas: replicas.collect(),
    })
}
