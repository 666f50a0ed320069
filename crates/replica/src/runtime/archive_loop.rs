//! Serves sealed history segments to other operators' `archive fetch`.
//!
//! The loop has a thread of its own, so its disk reads delay nothing else. It sends the bytes as
//! they are on disk: the receiver verifies the whole segment against its own certified state.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use heronfield_protocol::{decode_value, encode_value};
use heronfield_state::format_segment_name;
use heronfield_storage::{DataDirectory, FileSystem, IoError, OpenMode};
use heronfield_transport::{CloseReason, ConnectionId, Connections, Handler, Peer};

use super::pause_schedule::PauseSchedule;
use crate::archive_query::{CHUNK_SIZE, ChunkRequest};

/// The shortest time between two requests of one peer, which limits it to 100 MiB/s.
const REQUEST_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct ArchiveLoop {
    file_system: Arc<dyn FileSystem>,
    /// In the order in which an expiring segment passes through them.
    directories: [PathBuf; 2],
    /// By the index of the peer. A further connection closes the earlier one.
    ids: BTreeMap<u64, ConnectionId>,
    pauses: PauseSchedule,
}

impl ArchiveLoop {
    pub fn new(file_system: Arc<dyn FileSystem>, directory: &DataDirectory) -> Self {
        Self {
            file_system,
            directories: [directory.get_state_path(), directory.get_archive_path()],
            ids: BTreeMap::new(),
            pauses: PauseSchedule::default(),
        }
    }

    /// Returns `None` if no directory has the segment.
    fn read_chunk(&self, (number, offset): ChunkRequest) -> Result<Option<Vec<u8>>, IoError> {
        for directory in &self.directories {
            let path = directory.join(format_segment_name(number));
            let file = match self.file_system.open_file(&path, OpenMode::Read) {
                Err(error) if error.is_not_found() => continue,
                result => result?,
            };
            let remaining_size = file.get_length()?.saturating_sub(offset);
            let mut chunk = vec![0; remaining_size.min(CHUNK_SIZE as u64) as usize];
            file.read_at(offset, &mut chunk)?;
            return Ok(Some(chunk));
        }
        Ok(None)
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
            .is_some_and(|size| size < CHUNK_SIZE);
        let Some(request) = decode_value(frame).ok().filter(|_| is_waiting) else {
            return connections.close_connection(id);
        };
        let chunk = self.read_chunk(request).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot serve an archived segment");
            None
        });
        connections.send_frame(id, &encode_value(&chunk));
        self.pauses
            .pause_connection(connections, id, REQUEST_INTERVAL);
    }

    fn handle_disconnected(&mut self, _: &mut Connections, id: ConnectionId, _: &CloseReason) {
        self.ids.retain(|_, other| *other != id);
    }

    fn finish_iteration(&mut self, connections: &mut Connections) -> Option<Instant> {
        self.pauses.resume_connections(connections)
    }
}
