//! Sends this process's id to the peers that it does not dial, so that they notice a second process
//! with its key. An announcement is the hello of a status connection, which the peer then closes.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use heronfield_transport::{ConnectionId, Connections};

use super::peer_links::PeerDialer;
use super::router::Router;

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct Announcer {
    dialer: PeerDialer,
    /// The announcements in progress, at most one for each target.
    ids: BTreeSet<ConnectionId>,
    due_at: Instant,
}

impl Announcer {
    pub fn new(dialer: PeerDialer) -> Self {
        Self {
            dialer,
            ids: BTreeSet::new(),
            due_at: Instant::now() + ANNOUNCEMENT_INTERVAL,
        }
    }

    /// Starts the announcements that are due, and returns the time of the next ones.
    pub fn start_announcements(
        &mut self,
        connections: &mut Connections,
        router: &Router,
    ) -> Instant {
        if connections.get_time() >= self.due_at {
            self.due_at = connections.get_time() + ANNOUNCEMENT_INTERVAL;
            let targets = self.dialer.list_targets(&router.peers.get_committee());
            // An observer dials all voters anyway.
            let own_index = router.peers.get_own_index();
            let lower_count = if own_index.is_observer() {
                0
            } else {
                own_index.into()
            };
            for target in targets.into_iter().take(lower_count) {
                if self.ids.iter().all(|id| id.get_tag() != target.tag) {
                    self.ids.insert(connections.dial_destination(target));
                }
            }
        }
        self.due_at
    }

    /// Removes the connection `id` if it is an announcement, and returns whether it is.
    pub fn finish_announcement(&mut self, connections: &mut Connections, id: ConnectionId) -> bool {
        let is_announcement = self.ids.remove(&id);
        if is_announcement {
            connections.remove_connection(id);
        }
        is_announcement
    }
}
