//! Polls the replicas' status in the background, so that a slow answer delays no fault.

use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use heronfield_membership::{Location, resolve_locations};
use heronfield_protocol::{Committee, ReplicaStatus, SigningKey};
use heronfield_replica::{ReplicaConfig, query_statuses};
use heronfield_setup::cluster::ClusterDirectory;
use parking_lot::Mutex;

const POLL_INTERVAL: Duration = Duration::from_millis(40);
const QUERY_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Default)]
struct Subscription {
    /// Answers to earlier queries are discarded. `None` while the replica cannot answer.
    valid_since: Option<Instant>,
    status: Option<ReplicaStatus>,
}

/// The latest status of each replica. Polling ends when this is dropped.
pub(super) struct Monitor {
    subscriptions: Arc<Mutex<Vec<Subscription>>>,
    committee: Arc<Mutex<Committee>>,
}

impl Monitor {
    pub fn start_polling(directory: &ClusterDirectory, committee: &Committee) -> Result<Self> {
        let locations =
            ReplicaConfig::read_file(&directory.get_replica_config_path(0))?.list_locations();
        let monitor = Self {
            subscriptions: Arc::new(Mutex::new(vec![Subscription::default(); locations.len()])),
            committee: Arc::new(Mutex::new(committee.clone())),
        };
        let (weak, shared_committee) = (
            Arc::downgrade(&monitor.subscriptions),
            monitor.committee.clone(),
        );
        let directory = directory.clone();
        thread::spawn(move || {
            while let Some(subscriptions) = Weak::upgrade(&weak) {
                let committee = shared_committee.lock().clone();
                if let Some(key) = find_oldest_key(&directory, &committee) {
                    poll_statuses(
                        &subscriptions,
                        &resolve_locations(&committee, &locations),
                        &committee,
                        &key,
                    );
                }
                thread::sleep(POLL_INTERVAL);
            }
        });
        Ok(monitor)
    }

    /// Queries the replicas of `committee` from now on.
    pub fn set_committee(&self, committee: &Committee) {
        *self.committee.lock() = committee.clone();
    }

    /// Forgets the status of replica `index`, and queries it from now on if `is_reachable`.
    pub fn reset_status(&self, index: usize, is_reachable: bool) {
        self.subscriptions.lock()[index] = Subscription {
            valid_since: is_reachable.then(Instant::now),
            status: None,
        };
    }

    /// Returns the latest status of replica `index` since [`Self::reset_status`].
    pub fn get_status(&self, index: usize) -> Option<ReplicaStatus> {
        self.subscriptions.lock()[index].status.clone()
    }
}

/// Returns the TLS key of the member that has had its keys for the most epochs, so that a replica that lags knows it.
/// The member with the highest index is the last that a rolling change retires.
fn find_oldest_key(directory: &ClusterDirectory, committee: &Committee) -> Option<SigningKey> {
    let index = committee.list_replicas().max_by_key(|&index| {
        let committees = committee.list_committees();
        committees
            .filter(|earlier| earlier.shares_replica(committee, index))
            .count()
    })?;
    SigningKey::read_file(
        &directory
            .get_replica_directory(index.into())
            .join("tls.key"),
    )
    .ok()
}

fn poll_statuses(
    subscriptions: &Mutex<Vec<Subscription>>,
    locations: &[Location],
    committee: &Committee,
    key: &SigningKey,
) {
    let queried_at = Instant::now();
    // An empty address fails at once, whereas a paused replica would delay every other answer.
    let addresses: Vec<_> = subscriptions
        .lock()
        .iter()
        .zip(locations)
        .map(|(subscription, replica)| subscription.valid_since.map_or("", |_| &replica.address))
        .collect();
    match query_statuses(committee, addresses, key, QUERY_TIMEOUT) {
        Ok(answers) => {
            for (subscription, answer) in subscriptions.lock().iter_mut().zip(answers) {
                if answer.is_ok()
                    && subscription
                        .valid_since
                        .is_some_and(|since| since <= queried_at)
                {
                    subscription.status = answer.ok();
                }
            }
        }
        Err(error) => tracing::warn!("cannot query the replicas' status: {error}"),
    }
}
