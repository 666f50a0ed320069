//! The JSON behind the status page: what every replica says about itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use heronfield_protocol::status::{Percentiles, Phase, RecoveryProgress};
use heronfield_protocol::{
    ClusterId, Committee, Digest, Epoch, Height, ReplicaIndex, ReplicaStatus, SigningKey, View,
};
use heronfield_transport::{DialOptions, TransportError};

use serde::Serialize;
use tokio::sync::{Mutex, watch};

use super::{MonitoringSources, SharedStatus};
use crate::peer_table::PeerTable;
use crate::status_query::{
    find_leader_among, list_observer_targets, list_status_targets, query_targets,
};
use crate::{STATUS_TIMEOUT, describe_retirement};

/// All viewers share one answer of a replica within this time.
const ANSWER_LIFETIME: Duration = Duration::from_millis(500);
/// A replica that takes longer is shown with its previous answer, so that it delays no other row.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(500);
/// An older answer is not shown; the view waits for the next.
const MAX_ANSWER_AGE: Duration = STATUS_TIMEOUT.saturating_add(Duration::from_secs(3));

#[derive(Serialize)]
pub(super) struct ClusterView {
    cluster_id: ClusterId,
    local_index: ReplicaIndex,
    quorum_size: usize,
    epoch: Epoch,
    epoch_fingerprint: Digest,
    /// Set if the local replica is retired. The others do not answer it, so there are no rows.
    retirement: Option<String>,
    /// The voters.
    replicas: Vec<MemberRow>,
    observers: Vec<MemberRow>,
    latency: ClusterLatency,
}

#[derive(Serialize)]
struct MemberRow {
    index: ReplicaIndex,
    address: String,
    /// The epoch since which this index has had its keys and address.
    since_epoch: Epoch,
    #[serde(flatten)]
    report: ReplicaRow,
}

fn find_since_epoch(committee: &Committee, index: ReplicaIndex) -> Epoch {
    let member = committee.get_participant(index);
    let unchanged = committee
        .list_committees()
        .take_while(|earlier| earlier.get_participant(index) == member);
    unchanged.last().unwrap_or(committee).get_epoch()
}

/// An overloaded or badly connected leader is not ready, but leads until the view changes.
fn find_acting_leader(statuses: &[Option<&ReplicaStatus>], committee: &Committee) -> Option<usize> {
    use Phase::{NoCommits, NoQuorum, NotExecuting, NotVoting, Ready};
    find_leader_among(statuses, committee, |status| {
        matches!(
            status.progress.phase,
            Ready | NotExecuting | NotVoting | NoQuorum | NoCommits
        )
    })
}

/// How long the banks' calls have recently taken at least. A percentile is `None` without evidence.
#[derive(Default, Serialize)]
struct ClusterLatency {
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
}

impl ClusterLatency {
    /// Takes the larger of the leader's measurement and the wait for stalls. The latter is the median
    /// of at least f+1 replicas, because a paused or cut-off replica sees a stall that no bank does.
    /// Fewer suffice if a quorum answers: the others have then just recovered, and only those have seen the outage.
    fn from_statuses(
        statuses: &[Option<&ReplicaStatus>],
        leader_index: Option<usize>,
        fault_limit: usize,
    ) -> Self {
        let mut stalls = Vec::from_iter(
            statuses
                .iter()
                .flatten()
                .filter_map(|status| status.stall_latency),
        );
        let has_quorum = statuses.iter().flatten().count() >= statuses.len() - fault_limit;
        if stalls.is_empty() || stalls.len() <= fault_limit && !has_quorum {
            return Self::default();
        }
        stalls.sort_unstable();
        let stall = stalls[stalls.len() / 2];
        let request = leader_index.and_then(|index| statuses[index]?.request_latency);
        let combine_percentiles = |get_us: fn(Percentiles) -> u64| {
            let stall_us = Some(get_us(stall)).filter(|&wait_us| wait_us > 0);
            Some(request.map(get_us).max(stall_us)? as f64 / 1000.0)
        };
        Self {
            p50_ms: combine_percentiles(|percentiles| percentiles.p50_us),
            p99_ms: combine_percentiles(|percentiles| percentiles.p99_us),
        }
    }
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
        /// The peers from which it gets no heartbeats. A status query does not show that.
        disconnected_peers: Vec<ReplicaIndex>,
        version: String,
    },
    Unreachable {
        error: String,
    },
}

impl From<ReplicaStatus> for ReplicaRow {
    fn from(status: ReplicaStatus) -> Self {
        let disconnected_peers = status.peers.iter().filter(|peer| !peer.is_connected);
        Self::Reachable {
            disconnected_peers: disconnected_peers.map(|peer| peer.index).collect(),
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
            version: status.version,
        }
    }
}

type Answer = Result<ReplicaStatus, String>;

/// Queries one replica, never twice at a time.
struct ReplicaPoller {
    target: DialOptions,
    query_lock: Arc<Mutex<()>>,
    last_answer: watch::Sender<Option<(Instant, Answer)>>,
}

impl ReplicaPoller {
    fn start_query(&self, address: &str) {
        let is_fresh = self
            .last_answer
            .borrow()
            .as_ref()
            .is_some_and(|(received_at, _)| received_at.elapsed() < ANSWER_LIFETIME);
        if !is_fresh && let Ok(guard) = self.query_lock.clone().try_lock_owned() {
            let (mut target, last_answer) = (self.target.clone(), self.last_answer.clone());
            target.address = address.to_owned();
            tokio::task::spawn_blocking(move || {
                let answer = match query_targets(vec![target], STATUS_TIMEOUT) {
                    Ok(mut answers) => answers.remove(0).map_err(|error| error.to_string()),
                    Err(error) => Err(error.to_string()),
                };
                last_answer.send_replace(Some((Instant::now(), answer)));
                drop(guard);
            });
        }
    }

    /// Waits for an answer that was at most `max_age` old at `requested_at`.
    async fn wait_for_answer(&self, requested_at: Instant, max_age: Duration) -> Answer {
        let mut receiver = self.last_answer.subscribe();
        loop {
            if let Some((received_at, answer)) = &*receiver.borrow_and_update()
                && *received_at + max_age >= requested_at
            {
                return answer.clone();
            }
            receiver.changed().await.expect("self holds the sender");
        }
    }
}

/// A poller for each voter of one epoch, and then for each observer.
struct EpochPollers {
    committee: Committee,
    replicas: Vec<ReplicaPoller>,
}

impl EpochPollers {
    fn new(peers: &PeerTable, tls_key: &SigningKey) -> Result<Arc<Self>, TransportError> {
        let committee = peers.get_committee();
        let mut targets =
            list_status_targets(&committee, peers.list_locations(&committee), tls_key)?;
        let observers = committee.get_observers().values();
        targets.extend(list_observer_targets(
            committee.get_cluster_id(),
            observers,
            tls_key,
        )?);
        let replicas = Vec::from_iter(targets.into_iter().map(|target| ReplicaPoller {
            target,
            query_lock: Arc::default(),
            last_answer: watch::Sender::default(),
        }));
        Ok(Arc::new(Self {
            committee,
            replicas,
        }))
    }
}

/// Queries the replicas while somebody views the page.
pub(super) struct ClusterPoller {
    peers: Arc<PeerTable>,
    status: Arc<SharedStatus>,
    tls_key: SigningKey,
    pollers: parking_lot::Mutex<Arc<EpochPollers>>,
}

impl ClusterPoller {
    pub(super) fn new(sources: &MonitoringSources) -> Result<Self, TransportError> {
        Ok(Self {
            peers: sources.peers.clone(),
            status: sources.status.clone(),
            tls_key: sources.tls_key.clone(),
            pollers: EpochPollers::new(&sources.peers, &sources.tls_key)?.into(),
        })
    }

    fn get_pollers(&self) -> Arc<EpochPollers> {
        let mut pollers = self.pollers.lock();
        if pollers.committee.get_epoch() != self.peers.get_epoch()
            && let Ok(current) = EpochPollers::new(&self.peers, &self.tls_key)
        {
            *pollers = current;
        }
        pollers.clone()
    }

    pub(super) async fn fetch_view(&self) -> ClusterView {
        let (requested_at, pollers) = (Instant::now(), self.get_pollers());
        let EpochPollers {
            committee,
            replicas,
        } = &*pollers;
        let mut view = ClusterView {
            cluster_id: committee.get_cluster_id(),
            local_index: self.peers.get_own_index(),
            quorum_size: committee.get_quorum_size(),
            epoch: committee.get_epoch(),
            epoch_fingerprint: committee.get_fingerprint(),
            retirement: None,
            replicas: Vec::new(),
            observers: Vec::new(),
            latency: ClusterLatency::default(),
        };
        let local_status = self.status.get_status();
        if local_status.progress.phase == Phase::Retired {
            view.retirement = Some(describe_retirement(committee));
            return view;
        }
        let locations = self.peers.list_locations(committee);
        let mut addresses = Vec::from_iter(locations.into_iter().map(|location| location.address));
        let voter_count = addresses.len();
        addresses.extend(
            replicas[voter_count..]
                .iter()
                .map(|observer| observer.target.address.clone()),
        );
        for (replica, address) in replicas.iter().zip(&addresses) {
            replica.start_query(address);
        }
        let collect_answers = async |max_age| {
            let mut answers = Vec::new();
            for replica in replicas {
                answers.push(replica.wait_for_answer(requested_at, max_age).await);
            }
            answers
        };
        let answers =
            match tokio::time::timeout(REFRESH_TIMEOUT, collect_answers(ANSWER_LIFETIME)).await {
                Ok(answers) => answers,
                Err(_) => collect_answers(MAX_ANSWER_AGE).await,
            };
        let statuses = Vec::from_iter(
            answers[..voter_count]
                .iter()
                .map(|answer| answer.as_ref().ok()),
        );
        let leader_index = find_acting_leader(&statuses, committee);
        view.latency =
            ClusterLatency::from_statuses(&statuses, leader_index, committee.get_fault_limit());
        for (((index, _), address), mut answer) in
            committee.list_participants().zip(addresses).zip(answers)
        {
            // An observer sees itself even if its address is unreachable.
            if index.is_observer() && index == view.local_index {
                answer = Ok((*local_status).clone());
            }
            let report = match answer {
                Ok(status) => ReplicaStatus {
                    is_leader: leader_index == Some(index.into()),
                    ..status
                }
                .into(),
                Err(error) => ReplicaRow::Unreachable { error },
            };
            let rows = match index.is_observer() {
                true => &mut view.observers,
                false => &mut view.replicas,
            };
            rows.push(MemberRow {
                index,
                address,
                since_epoch: find_since_epoch(committee, index),
                report,
            });
        }
        view
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_percentiles(duration_ms: u64) -> Option<Percentiles> {
        let [p50_us, p99_us] = [duration_ms * 1000; 2];
        Some(Percentiles { p50_us, p99_us })
    }

    #[test]
    fn show_the_leader_and_its_latency_while_execution_lags() {
        let keys = (0..4).map(|seed| SigningKey::from_seed([seed; 32]).get_public_key());
        let committee = Committee::new(ClusterId::default(), keys.collect());
        let mut status = ReplicaStatus {
            is_leader: true,
            request_latency: build_percentiles(4000),
            stall_latency: build_percentiles(0),
            ..ReplicaStatus::default()
        };
        for (phase, expected) in [
            (Phase::NotExecuting, Some(4000.0)),
            (Phase::Handshake, None),
        ] {
            status.progress.phase = phase;
            let statuses = [Some(&status); 4];
            let leader_index = find_acting_leader(&statuses, &committee);
            let latency = ClusterLatency::from_statuses(&statuses, leader_index, 1);
            assert_eq!(latency.p99_ms, expected, "phase={phase:?}");
        }
    }

    #[test]
    fn show_a_stall_that_only_the_survivors_of_an_outage_have_seen() {
        let [survivor, restarted, steady] = [build_percentiles(12_000), None, build_percentiles(0)]
            .map(|stall_latency| ReplicaStatus {
                stall_latency,
                ..ReplicaStatus::default()
            });
        for (other, expected) in [
            (Some(&restarted), Some(12_000.0)),
            (Some(&steady), None),
            (None, None),
        ] {
            let mut statuses = [other; 7];
            statuses[..2].fill(Some(&survivor));
            let latency = ClusterLatency::from_statuses(&statuses, None, 2);
            assert_eq!(latency.p99_ms, expected, "other={other:?}");
        }
    }
}
