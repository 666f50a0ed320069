//! The archives of the other replicas, as a source of segments.

use std::collections::VecDeque;

use anyhow::Result;
use heronfield_protocol::{Genesis, ReplicaIndex};
use heronfield_replica::{PeerArchive, ReplicaConfig};
use heronfield_state::StoredState;

/// The peers whose connections have not failed, the most useful first.
pub struct PeerSources(VecDeque<(ReplicaIndex, PeerArchive)>);

impl PeerSources {
    /// Prepares a connection to every other replica. Each is opened at its first use.
    pub fn connect_peers(config: &ReplicaConfig, genesis: &Genesis) -> Result<Self> {
        let tls_key = config.load_keys(genesis)?.tls_key;
        let mut peers = VecDeque::new();
        for (index, replica) in (0..).map(ReplicaIndex).zip(&config.replicas) {
            if index != config.index {
                let archive =
                    PeerArchive::connect_peer(genesis, index, &replica.address, &tls_key)?;
                peers.push_back((index, archive));
            }
        }
        // Each replica starts at its successor, so that no peer serves everyone.
        peers.rotate_left(config.index.into());
        Ok(Self(peers))
    }

    /// Returns the first copy of segment `number` that matches `state`, or `None` if no peer has one.
    pub fn read_intact_segment(&mut self, state: &StoredState, number: u64) -> Option<Vec<u8>> {
        for _ in 0..self.0.len() {
            let (index, archive) = self.0.front()?;
            match archive.read_segment(number) {
                Ok(Some(contents)) if state.verify_segment(number, &contents) => {
                    return Some(contents);
                }
                Ok(contents) => {
                    if contents.is_some() {
                        tracing::warn!(peer = %index, number, "a peer's segment does not match the certified history");
                    }
                    self.0.rotate_left(1);
                }
                Err(error) => {
                    tracing::warn!(peer = %index, %error, "cannot fetch from a peer");
                    self.0.pop_front();
                }
            }
        }
        None
    }
}
