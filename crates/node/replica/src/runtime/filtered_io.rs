//! Applies the optional [`TrafficFilter`] to the frames of one event loop.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use heronfield_transport::{ConnectionId, Connections};

use crate::{Endpoint, TrafficFilter};

pub(super) struct FilteredIo {
    filter: Option<Arc<dyn TrafficFilter>>,
    delayed_frames: BTreeMap<ConnectionId, VecDeque<(Instant, Bytes)>>,
}

impl FilteredIo {
    pub fn new(filter: Option<Arc<dyn TrafficFilter>>) -> Self {
        Self {
            filter,
            delayed_frames: BTreeMap::new(),
        }
    }

    pub fn accept_frame(&self, sender: Endpoint, frame: &[u8]) -> bool {
        self.filter
            .as_ref()
            .is_none_or(|filter| filter.filter_inbound(sender, frame))
    }

    pub fn send_frame(
        &mut self,
        connections: &mut Connections,
        id: ConnectionId,
        receiver: Endpoint,
        frame: &[u8],
    ) {
        let Some(filter) = &self.filter else {
            connections.send_frame(id, frame);
            return;
        };
        let mut output = Vec::new();
        let Some(peer) = connections.get_peer(id) else {
            return;
        };
        filter.filter_outbound(
            receiver,
            peer.format_version,
            Bytes::copy_from_slice(frame),
            &mut output,
        );
        for (delay, frame) in output {
            if delay.is_zero() && !self.delayed_frames.contains_key(&id) {
                connections.send_frame(id, &frame);
            } else {
                self.delayed_frames
                    .entry(id)
                    .or_default()
                    .push_back((connections.get_time() + delay, frame));
            }
        }
    }

    /// Sends the delayed frames that are due. Returns the earlier of `deadline` and the next one's.
    pub fn send_due_frames(
        &mut self,
        connections: &mut Connections,
        deadline: Option<Instant>,
    ) -> Option<Instant> {
        let now = connections.get_time();
        self.delayed_frames.retain(|id, frames| {
            while let Some((_, frame)) = frames.pop_front_if(|(due_at, _)| *due_at <= now) {
                connections.send_frame(*id, &frame);
            }
            !frames.is_empty()
        });
        self.delayed_frames
            .values()
            .map(|frames| frames[0].0)
            .chain(deadline)
            .min()
    }
}
