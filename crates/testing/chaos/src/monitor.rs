//! Polls the replicas' status in the background, so that a slow answer delays no fault.

use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use heronfield_protocol::{Committee, Genesis, ReplicaStatus, SigningKey};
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
pub(super) struct Monitor(Arc<Mutex<Vec<Subscription>>>);

impl Monitor {
    pub fn start_polling(directory: &ClusterDirectory) -> Result<Self> {
        let config = ReplicaConfig::read_file(&directory.get_replica_config_path(0))?;
        let genesis = Genesis::read_file(&config.genesis_file)?;
        let committee = genesis.build_committee();
        let key = config.load_keys(&genesis)?.tls_key;
        let shared = Arc::new(Mutex::new(vec![
            Subscription::default();
            config.replicas.len()
        ]));
        let weak = Arc::downgrade(&shared);
        thread::spawn(move || {
            while let Some(subscriptions) = Weak::upgrade(&weak) {
                poll_statuses(&subscriptions, &config, &committee, &key);
                thread::sleep(POLL_INTERVAL);
            }
        });
        Ok(Self(shared))
    }

    /// Forgets the status of replica `index`, and queries it from now on if `is_reachable`.
    pub fn reset_status(&self, index: usize, is_reachable: bool) {
        self.0.lock()[index] = Subscription {
            valid_since: is_reachable.then(Instant::now),
            status: None,
        };
    }

    /// Returns the latest status of replica `index` since [`Self::reset_status`].
    pub fn get_status(&self, index: usize) -> Option<ReplicaStatus> {
        self.0.lock()[index].status.clone()
    }
}

fn poll_statuses(
    subscriptions: &Mutex<Vec<Subscription>>,
    config: &ReplicaConfig,

    committee: &Committee,
    key: &SigningKey,
) {
    let queried_at = Instant::now();
    // An empty address fails at once, whereas a paused replica would delay every other answer.
    let addresses: Vec<_> = subscriptions
        .lock()
        .iter()
        .zip(&config.replicas)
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
