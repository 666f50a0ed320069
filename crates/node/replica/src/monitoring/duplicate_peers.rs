//! Detects two processes that run with the keys of one peer.
//!
//! Each process sends a random id in its hellos. A restart replaces the id for good, so an id that
//! returns after another one proves that both processes have run at the same time.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use heronfield_protocol::ReplicaIndex;
use heronfield_transport::Secret;

/// The alarm outlasts its last evidence by two of the longest scrape interval.
const ALARM_DURATION: Duration = Duration::from_secs(130);
const MAX_PROCESS_COUNT: usize = 64;

#[derive(Default)]
pub(crate) struct DuplicatePeers {
    /// The id and the last address of each peer's processes, in the order of their last connections.
    processes: BTreeMap<ReplicaIndex, VecDeque<(Secret, SocketAddr)>>,
    /// The time of the last evidence, and the addresses of the two processes.
    duplicates: BTreeMap<ReplicaIndex, (Instant, [SocketAddr; 2])>,
}

impl DuplicatePeers {
    pub fn record_connection(
        &mut self,
        peer: ReplicaIndex,
        process_id: Secret,
        address: SocketAddr,
        now: Instant,
    ) {
        let processes = self.processes.entry(peer).or_default();
        if let Some(index) = processes.iter().position(|(id, _)| *id == process_id) {
            processes.remove(index);
            if let Some(&(_, other_address)) = processes.range(index..).next_back() {
                tracing::error!(%peer, %address, %other_address, "two processes use the key of a peer");
                self.duplicates
                    .insert(peer, (now, [address, other_address]));
            }
        } else if processes.len() == MAX_PROCESS_COUNT {
            processes.pop_front();
        }
        processes.push_back((process_id, address));
    }

    /// Returns the text of the alarm `duplicate_peer`, if it is raised.
    pub fn describe_duplicates(&self, now: Instant) -> Option<String> {
        let recent = self
            .duplicates
            .iter()
            .filter(|(_, (seen_at, _))| now - *seen_at < ALARM_DURATION);
        let texts = Vec::from_iter(recent.map(|(peer, (_, [first, second]))| {
            format!("two processes have connected with the key of replica {peer}, from {first} and {second}")
        }));
        (!texts.is_empty()).then(|| {
            format!(
                "{}; stop one, or add the index to blocked_peers if the key is stolen",
                texts.join("; ")
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn raise_the_alarm_only_when_a_replaced_process_returns() {
        let (now, mut peers) = (Instant::now(), DuplicatePeers::default());
        for (peer, process, is_alarm_expected) in [
            (0, 1, false),
            (0, 1, false),
            (0, 2, false),
            (1, 1, false),
            (0, 3, false),
            (0, 3, false),
            (0, 1, true),
        ] {
            let address = SocketAddr::from(([192, 0, 2, process], 1));
            peers.record_connection(ReplicaIndex(peer), Secret([process; 32]), address, now);
            assert_eq!(peers.describe_duplicates(now).is_some(), is_alarm_expected);
        }
        let text = peers.describe_duplicates(now).unwrap();
        assert!(
            text.contains("replica 0, from 192.0.2.1:1 and 192.0.2.3:1"),
            "{text}"
        );
        assert_eq!(peers.describe_duplicates(now + ALARM_DURATION), None);
    }
}
