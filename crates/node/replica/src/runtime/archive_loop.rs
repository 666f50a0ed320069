//! Serves sealed history segments and their payment details to other operators' `archive fetch`.
//!
//! The loop has a thread of its own, so its disk reads delay nothing else. It sends the bytes as
//! they are on disk: the receiver verifies each page against its own certified state.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use heronfield_admission::{ARCHIVE_CHUNK_SIZE, PauseSchedule};
use heronfield_protocol::{Parameters, PublicKey, decode_value, encode_value};
use heronfield_state_files::directory::StateFile;
use heronfield_state_files::history::PageHasher;
use heronfield_storage::{DataDirectory, FileSystem, IoError, OpenMode};
use heronfield_transport::{CloseReason, ConnectionId, Connections, Handler, Peer};

use super::router::Router;
use crate::archive_query::{ArchiveRequest, iterate_chunks};

/// A peer's pause per chunk that is read for it, which limits it to 100 MiB/s of disk reads.
const CHUNK_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct ArchiveLoop {
    file_system: Arc<dyn FileSystem>,
    /// In the order in which an expiring segment passes through them.
    directories: [PathBuf; 2],
    /// By the index of the peer. A further connection closes the earlier one.
    ids: BTreeMap<u64, ConnectionId>,
    pauses: PauseSchedule,
    parameters: Parameters,
    router: Arc<Router>,
}

impl ArchiveLoop {
    pub fn new(
        file_system: Arc<dyn FileSystem>,
        directory: &DataDirectory,
        parameters: Parameters,
        router: Arc<Router>,
    ) -> Self {
        Self {
            file_system,
            directories: [directory.get_state_path(), directory.get_archive_path()],
            ids: BTreeMap::new(),
            pauses: PauseSchedule::default(),
            parameters,
            router,
        }
    }

    /// Returns the encoded answer, and the number of chunks that were read for it.
    fn answer_request(&self, request: ArchiveRequest) -> (Vec<u8>, u32) {
        let read_chunk = |file, offset| {
            self.read_chunk(file, offset)
                .inspect_err(|error| tracing::warn!(%error, "cannot serve an archived segment"))
        };
        match request {
            ArchiveRequest::Chunk { number, offset } => (
                encode_value(&read_chunk(StateFile::Segment(number), offset).unwrap_or_default()),
                1,
            ),
            ArchiveRequest::DetailsChunk { number, offset } => (
                encode_value(&read_chunk(StateFile::Details(number), offset).unwrap_or_default()),
                1,
            ),
            ArchiveRequest::PageHashes { number } => {
                let mut hasher = PageHasher::new(&self.parameters);
                let chunk_count =
                    iterate_chunks(|offset| read_chunk(StateFile::Segment(number), offset))
                        .flatten()
                        .take_while(|chunk| hasher.append_chunk(chunk))
                        .count();
                (
                    encode_value(&hasher.get_page_hashes()),
                    chunk_count.max(1) as u32,
                )
            }
        }
    }

    /// Returns no bytes if no directory has `file`.
    fn read_chunk(&self, file: StateFile, offset: u64) -> Result<Vec<u8>, IoError> {
        for directory in &self.directories {
            let path = directory.join(file.get_name());
            let file = match self.file_system.open_file(&path, OpenMode::Read) {
                Err(error) if error.is_not_found() => continue,
                result => result?,
            };
            let remaining_size = file.get_length()?.saturating_sub(offset);
            let mut chunk = vec![0; remaining_size.min(ARCHIVE_CHUNK_SIZE as u64) as usize];
            file.read_at(offset, &mut chunk)?;
            return Ok(chunk);
        }
        Ok(Vec::new())
    }
}

impl Handler for ArchiveLoop {
    type Command = ();

    fn handle_command(&mut self, _: &mut Connections, (): ()) {}

    fn handle_connected(&mut self, connections: &mut Connections, id: ConnectionId, _: &Peer) {
        if let Some(earlier_id) = self.ids.insert(id.get_tag(), id) {
            connections.remove_connection(earlier_id);
        }
    }

    fn handle_frame(&mut self, connections: &mut Connections, id: ConnectionId, frame: &[u8]) {
        // A peer that does not wait for its answers would get around the pause.
        let is_waiting = connections
            .get_queued_size(id)
            .is_some_and(|size| size < ARCHIVE_CHUNK_SIZE);
        // The key may have retired since the handshake.
        let key = connections
            .get_peer(id)
            .map(|peer| PublicKey(peer.public_key));
        let index = key.and_then(|key| self.router.find_replica(&key));
        let is_allowed =
            is_waiting && index.is_some_and(|index| !self.router.is_peer_blocked(index));
        let Some(request) = decode_value(frame).ok().filter(|_| is_allowed) else {
            return connections.close_connection(id);
        };
        let (answer, chunk_count) = self.answer_request(request);
        connections.send_frame(id, &answer);
        self.pauses
            .pause_connection(connections, id, CHUNK_INTERVAL * chunk_count);
    }

    fn handle_disconnected(&mut self, _: &mut Connections, id: ConnectionId, _: &CloseReason) {
        self.ids.retain(|_, other| *other != id);
    }

    fn finish_iteration(&mut self, connections: &mut Connections) -> Option<Instant> {
        self.pauses.resume_connections(connections)
    }
}
