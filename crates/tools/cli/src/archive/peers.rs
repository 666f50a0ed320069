//! The archives of the other replicas, as a source of segments and their payment details.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use heronfield_admin::StoredState;
use heronfield_admin::archive::SegmentSource;
use heronfield_membership::resolve_locations;
use heronfield_protocol::{Committee, Genesis, ReplicaIndex};
use heronfield_replica::{ArchiveQueryError, PeerArchive, ReplicaConfig, ReplicaKeys};

/// A peer that takes longer for a segment is asked last for the next one.
const SLOW_SEGMENT_TIME: Duration = Duration::from_secs(5);

/// The peers whose connections have not failed, the most useful first.
pub struct PeerSources(VecDeque<(ReplicaIndex, PeerArchive)>);

impl PeerSources {
    /// Prepares a connection to every other replica. Each is opened at its first use.
    pub fn connect_peers(
        config: &ReplicaConfig,
        genesis: &Genesis,
        committee: &Committee,
    ) -> Result<Self> {
        let ReplicaKeys {
            tls_key,
            index: own_index,
            ..
        } = config.load_keys(genesis)?;
        ensure!(
            !own_index.is_observer(),
            "the voters serve no `archive fetch` of an observer; it refills its archive while it runs"
        );
        let mut peers = VecDeque::new();
        for (index, location) in committee
            .list_replicas()
            .zip(resolve_locations(committee, &config.list_locations()))
        {
            if index != own_index {
                let archive = PeerArchive::connect_peer(committee, index, location, &tls_key)?;
                peers.push_back((index, archive));
            }
        }
        // Each replica starts at its successor, so that no peer serves everyone.
        peers.rotate_left(peers.len().min(own_index.into()));
        Ok(Self(peers))
    }

    /// Calls `read_peer` with each peer, until it returns a value.
    fn ask_peers<T>(
        &mut self,
        mut read_peer: impl FnMut(ReplicaIndex, &PeerArchive) -> Result<Option<T>, ArchiveQueryError>,
    ) -> Option<T> {
        for _ in 0..self.0.len() {
            let (index, archive) = self.0.front()?;
            let started_at = Instant::now();
            match read_peer(*index, archive) {
                Ok(Some(value)) => {
                    if started_at.elapsed() > SLOW_SEGMENT_TIME {
                        self.0.rotate_left(1);
                    }
                    return Some(value);
                }
                Ok(None) => self.0.rotate_left(1),
                Err(error) => {
                    tracing::warn!(peer = %index, %error, "cannot fetch from a peer");
                    self.0.pop_front();
                }
            }
        }
        None
    }
}

impl SegmentSource for PeerSources {
    fn read_segment(&mut self, state: &StoredState, number: u64) -> Result<Option<Vec<u8>>> {
        Ok(self.ask_peers(|index, archive| fetch_segment(index, archive, state, number)))
    }

    fn read_details(
        &mut self,
        number: u64,
        length: usize,
        merge_copy: &mut dyn FnMut(Vec<u8>) -> Result<bool>,
    ) -> Result<()> {
        let result = self.ask_peers(|_, archive| {
            Ok(match merge_copy(archive.read_details(number, length)?) {
                Ok(false) => None,
                result => Some(result),
            })
        });
        result.transpose().map(drop)
    }

    /// A peer that has failed is not asked again.
    fn is_responding(&self) -> bool {
        true
    }
}

/// Returns `None` if peer `index` has no intact copy of segment `number`.
fn fetch_segment(
    index: ReplicaIndex,
    archive: &PeerArchive,
    state: &StoredState,
    number: u64,
) -> Result<Option<Vec<u8>>, ArchiveQueryError> {
    let page_hashes = archive.read_page_hashes(number)?;
    let contents = state.collect_segment(number, &page_hashes, archive.read_chunks(number))?;
    if contents.is_none() && !page_hashes.is_empty() {
        tracing::warn!(peer = %index, number, "a peer's segment does not match the certified history");
    }
    Ok(contents)
}
