//! The send and receive queues of a connection, and the operations of an event loop on them.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use heronfield_admission::ConnectionTable;

use super::{Channel, Frame, Network, NetworkEvent, NodeId, Packet, Route};

/// What one connection may have waiting in the ports of the [`super::Medium`].
const BURST_BYTES: usize = 16 << 10;
/// What the kernels of both ends and the path hold. Only the excess is in the sender's own queue.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// What the kernel of a receiver that does not read accepts before it closes its window.
const RECEIVE_BUFFER_BYTES: usize = 128 << 10;

struct QueuedPacket {
    connection: u64,
    packet: Packet,
    byte_count: usize,
    unsent_bytes: usize,
    extra_delay: Duration,
    written_at: Duration,
}

/// The frames of one direction that the receiver has not read.
#[derive(Default)]
pub(super) struct Queues {
    unsent_packets: VecDeque<QueuedPacket>,
    /// When the current burst has left the ports, and its size.
    burst_end: Duration,
    burst_bytes: usize,
    /// Frames that have arrived, with their sizes.
    unread_frames: VecDeque<(Frame, usize)>,
    unread_bytes: usize,
    /// The size of the unsent, travelling and unread frames.
    outstanding_bytes: usize,
    is_paused: bool,
    max_unread_bytes: Option<usize>,
}

impl Queues {
    pub(super) fn clear_sender(&mut self) {
        self.unsent_packets.clear();
        self.outstanding_bytes = 0;
    }

    pub(super) fn clear_receiver(&mut self) {
        self.unread_frames.clear();
        self.unread_bytes = 0;
        (self.is_paused, self.max_unread_bytes) = (false, None);
    }

    pub(super) fn get_queued_size(&self) -> usize {
        self.outstanding_bytes.saturating_sub(SOCKET_BUFFER_BYTES)
    }

    /// Returns what the receiver learns when `frame` arrives. It reads a connection that it can pause
    /// itself, and gets any other frame at once.
    pub(super) fn receive_frame(&mut self, frame: Frame, byte_count: usize) -> Option<Packet> {
        if matches!(frame, Frame::Peer(_) | Frame::Reply(_)) {
            self.outstanding_bytes = self.outstanding_bytes.saturating_sub(byte_count);
            return Some(Packet::Frame(frame));
        }
        self.unread_frames.push_back((frame, byte_count));
        self.unread_bytes += byte_count;
        (!self.is_paused).then_some(Packet::Readable)
    }

    fn read_frame(&mut self) -> Option<Frame> {
        let (frame, byte_count) = self.unread_frames.pop_front_if(|_| !self.is_paused)?;
        self.unread_bytes -= byte_count;
        self.outstanding_bytes = self.outstanding_bytes.saturating_sub(byte_count);
        Some(frame)
    }
}

impl Network {
    /// Returns the connections of `node` on `channel`. The remote node identifies each.
    pub fn get_connections(&mut self, node: NodeId, channel: Channel) -> NodeConnections<'_> {
        NodeConnections {
            network: self,
            node,
            channel,
        }
    }

    /// Returns the bytes from `sender` that have not left its link.
    pub fn count_undelivered_bytes(
        &self,
        sender: NodeId,
        receiver: NodeId,
        channel: Channel,
    ) -> usize {
        let route = Route {
            sender,
            receiver,
            channel,
        };
        let packets = self
            .routes
            .get(&route)
            .into_iter()
            .flat_map(|state| &state.queues.unsent_packets);
        packets.map(|packet| packet.unsent_bytes).sum()
    }

    pub(super) fn send_packet(
        &mut self,
        route: Route,
        connection: u64,
        packet: Packet,
        delay: Duration,
    ) {
        let byte_count = match &packet {
            Packet::Frame(frame) => frame.count_bytes(),
            _ => 0,
        };
        let extra_delay = delay + self.random.draw_skewed_duration(self.jitter);
        let now = self.now;
        let state = self.get_state(route);
        state.queues.outstanding_bytes += byte_count;
        state.queues.unsent_packets.push_back(QueuedPacket {
            connection,
            packet,
            byte_count,
            unsent_bytes: byte_count,
            extra_delay,
            written_at: now,
        });
        if state.queues.unsent_packets.len() == 1 {
            state.flow.record_write(now);
            self.send_burst(route);
        }
    }

    /// Sends the next burst, unless a later event will.
    pub(super) fn continue_sending(&mut self, route: Route) {
        if self.routes[&route].queues.burst_end <= self.now {
            self.send_burst(route);
        }
    }

    fn send_burst(&mut self, route: Route) {
        let state = self.routes.get_mut(&route).expect("the link was added");
        let queues = &mut state.queues;
        let window_bytes = queues.max_unread_bytes.unwrap_or(RECEIVE_BUFFER_BYTES);
        if queues.is_paused && queues.unread_bytes >= window_bytes {
            return;
        }
        while let Some(queued) = queues.unsent_packets.front_mut() {
            if queues.burst_end <= self.now {
                queues.burst_bytes = 0;
            } else if queues.burst_bytes == BURST_BYTES {
                return self
                    .events
                    .push_event(queues.burst_end, NetworkEvent::BurstEnd(route));
            }
            let byte_count = queued.unsent_bytes.min(BURST_BYTES - queues.burst_bytes);
            let loss =
                (self.medium).police_segment(route.receiver, &mut state.flow, byte_count, self.now);
            let byte_count = loss.map_or(byte_count, |(passed_bytes, _)| passed_bytes);
            let pair = (route.sender, route.receiver);
            let passage = self.medium.send_segment(
                pair,
                &mut state.flow,
                byte_count,
                self.now,
                &mut self.random,
            );
            queues.burst_bytes += byte_count;
            queues.burst_end = queues.burst_end.max(passage.sent_at);
            if let Some((_, retry_at)) = loss {
                (queues.burst_bytes, queues.burst_end) = (BURST_BYTES, retry_at);
            }
            state.last_arrival = state
                .last_arrival
                .max(passage.arrives_at + queued.extra_delay);
            if loss.is_some() && byte_count > 0 && route.channel == Channel::Bank {
                // The receiver reads the start of the frame.
                let arrival = (queued.connection, Packet::Readable, 0, queued.written_at);
                self.events
                    .push_event(state.last_arrival, NetworkEvent::Arrival(route, arrival));
            }
            queued.unsent_bytes -= byte_count;
            if let Some(sent) = queues
                .unsent_packets
                .pop_front_if(|queued| queued.unsent_bytes == 0)
            {
                let arrival = (
                    sent.connection,
                    sent.packet,
                    sent.byte_count,
                    sent.written_at,
                );
                self.events
                    .push_event(state.last_arrival, NetworkEvent::Arrival(route, arrival));
            }
        }
    }
}

/// The connections of one event loop of a replica.
pub struct NodeConnections<'a> {
    network: &'a mut Network,
    node: NodeId,
    channel: Channel,
}

impl NodeConnections<'_> {
    /// Returns the next frame from `remote`, unless that connection is paused.
    pub fn read_frame(&mut self, remote: NodeId) -> Option<Frame> {
        let route = self.get_inbound_route(remote);
        self.network.get_state(route).queues.read_frame()
    }

    /// Returns the simulated time of `time`, which derives from [`Self::get_time`].
    pub fn convert_time(&self, time: Instant) -> Duration {
        time - self.network.origin
    }

    fn get_inbound_route(&self, remote: NodeId) -> Route {
        Route {
            sender: remote,
            receiver: self.node,
            channel: self.channel,
        }
    }
}

impl ConnectionTable for NodeConnections<'_> {
    type Id = NodeId;

    fn get_time(&self) -> Instant {
        self.network.get_instant()
    }

    fn get_queued_size(&self, remote: NodeId) -> Option<usize> {
        self.network
            .get_queued_size(self.node, remote, self.channel)
    }

    fn count_undelivered_bytes(&self, remote: NodeId) -> Option<usize> {
        self.get_queued_size(remote)?;
        let network = &self.network;
        Some(network.count_undelivered_bytes(self.node, remote, self.channel))
    }

    fn set_paused(&mut self, remote: NodeId, is_paused: bool) {
        let (route, now) = (self.get_inbound_route(remote), self.network.now);
        let queues = &mut self.network.get_state(route).queues;
        queues.is_paused = is_paused;
        if !is_paused && !queues.unread_frames.is_empty() {
            self.network
                .events
                .push_event(now, NetworkEvent::Resume(route));
            self.network.continue_sending(route);
        }
    }

    fn limit_receive_buffer(&mut self, remote: NodeId, max_size: Option<usize>) {
        let route = self.get_inbound_route(remote);
        self.network.get_state(route).queues.max_unread_bytes = max_size;
    }

    fn take_input_loss(&mut self, remote: NodeId) -> bool {
        let route = self.get_inbound_route(remote);
        std::mem::take(&mut self.network.get_state(route).flow.has_loss)
    }

    fn close_connection(&mut self, remote: NodeId) {
        self.network
            .reset_connection(self.get_inbound_route(remote));
    }
}
