//! Connections with the behaviour of the `transport` crate.
//!
//! Each direction of a connection is FIFO. A cut holds frames back, as TCP retransmission does. If
//! it lasts beyond the silence timeout, the connection closes and those frames are lost. A closed
//! connection is redialled once both nodes run and can reach each other.

mod channel;
mod handshakes;
mod medium;
mod queues;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use hashbrown::HashMap;
use heronfield_transport::QueueingDelay;
use heronfield_transport::timeouts::{DIAL_STEP_TIMEOUT, MIN_REDIAL_DELAY, SILENCE_TIMEOUT};
use heronfield_workload::Random;

pub use self::channel::{Channel, Frame, count_encoded_bytes};
pub use self::medium::{ETHERNET_PACKET_BYTES, LinkConditions, Policer};
use self::medium::{Flow, Medium};
pub use self::queues::NodeConnections;
use self::queues::Queues;
use super::event_queue::EventQueue;
use super::hardware::HANDSHAKE_TIME;

/// A machine or a bank. Machines come first, and machine `i < n` runs replica `i`.
pub type NodeId = usize;

/// How long two nodes take to connect once they can.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DialTiming {
    /// One message delay.
    Immediate,
    /// Any time up to the transport's longest back-off, and mostly a short one.
    Random,
    /// The transport's back-off, and then a handshake that waits for the listener's earlier ones.
    Realistic,
}

/// What a node learns from a connection.
#[derive(Debug)]
pub enum Packet {
    Opened,
    Frame(Frame),
    /// [`NodeConnections::read_frame`] has frames.
    Readable,
    Closed,
}

/// One direction of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Route {
    pub sender: NodeId,
    pub receiver: NodeId,
    pub channel: Channel,
}

impl Route {
    fn get_reverse(self) -> Self {
        Self {
            sender: self.receiver,
            receiver: self.sender,
            channel: self.channel,
        }
    }
}

/// A packet with the number of its connection, its size and the time at which it was written.
type Arrival = (u64, Packet, usize, Duration);

#[derive(Default)]
struct RouteState {
    flow: Flow,
    queues: Queues,
    queueing_delay: QueueingDelay,
    closed_at: Duration,
    /// The number of the established connection. Equal in both directions.
    connection: Option<u64>,
    /// The connection that the receiver considers open.
    receiver_connection: Option<u64>,
    last_arrival: Duration,
    /// Packets that a cut holds back.
    held_packets: Vec<Arrival>,
}

enum NetworkEvent {
    Arrival(Route, Arrival),
    BurstEnd(Route),
    /// The receiver reads a paused connection again.
    Resume(Route),
    /// The receiver gives up on a silent connection.
    Abandon(Route, u64),
    SilenceTimeout(Route),
    Dial(Route),
    /// A saturated machine has finished waiting for a core, and serves the next handshake of a bank.
    HandshakeTurn(NodeId),
}

pub struct Network {
    now: Duration,
    /// The simulated time zero for code that takes an `Instant`. Only differences from it matter.
    origin: Instant,
    random: Random,
    events: EventQueue<NetworkEvent>,
    routes: HashMap<Route, RouteState>,
    routes_by_sender: Vec<Vec<Route>>,
    pub medium: Medium,
    dial_timing: DialTiming,
    /// When each node has finished its handshakes.
    handshake_end_times: Vec<Duration>,
    /// The handshakes of banks that wait for a core of each machine: by rank, and then the newest first.
    waiting_handshakes: BTreeMap<NodeId, BTreeSet<(u8, Reverse<Duration>, Route)>>,
    /// See [`Simulation::set_bank_handshake_wait`](super::Simulation::set_bank_handshake_wait).
    pub bank_handshake_wait: Duration,
    running_nodes: BTreeSet<NodeId>,
    /// The time since which each (sender, receiver) pair has been cut.
    cut_times: BTreeMap<(NodeId, NodeId), Duration>,
    /// Pairs of nodes, in both orders, that do not dial each other.
    disabled_pairs: BTreeSet<(NodeId, NodeId)>,
    connection_count: u64,
    /// The largest random delay that is added to each packet.
    pub jitter: Duration,
}

impl Network {
    pub fn new(seed: u64, node_count: usize, packet_bytes: usize, dial_timing: DialTiming) -> Self {
        Self {
            origin: Instant::now(),
            now: Duration::ZERO,
            random: Random::new(seed),
            events: EventQueue::default(),
            routes: HashMap::new(),
            routes_by_sender: vec![Vec::new(); node_count],
            medium: Medium::new(node_count, packet_bytes),
            handshake_end_times: vec![Default::default(); node_count],
            bank_handshake_wait: Duration::ZERO,
            waiting_handshakes: BTreeMap::new(),
            dial_timing,
            running_nodes: BTreeSet::new(),
            cut_times: BTreeMap::new(),
            disabled_pairs: BTreeSet::new(),
            connection_count: 0,
            jitter: Duration::ZERO,
        }
    }

    /// Makes `first` and `second` maintain a connection with the one-way delay `base_delay`.
    pub fn add_link(&mut self, first: NodeId, second: NodeId, channel: Channel, delay: Duration) {
        for (sender, receiver) in [(first, second), (second, first)] {
            let route = Route {
                sender,
                receiver,
                channel,
            };
            self.routes.entry(route).or_default().flow.base_delay = delay;
            self.routes_by_sender[sender].push(route);
        }
    }

    pub fn set_time(&mut self, now: Duration) {
        self.now = now;
    }

    pub fn get_instant(&self) -> Instant {
        self.origin + self.now
    }

    /// Returns the bytes that `sender` could not write yet, or `None` if it has no open connection.
    pub fn get_queued_size(
        &self,
        sender: NodeId,
        receiver: NodeId,
        channel: Channel,
    ) -> Option<usize> {
        let route = Route {
            sender,
            receiver,
            channel,
        };
        self.routes.get(&route.get_reverse())?.receiver_connection?;
        Some(self.routes[&route].queues.get_queued_size())
    }

    /// See [`heronfield_transport::Connections::take_queueing_delay`].
    pub fn take_queueing_delay(&mut self, route: Route) -> Option<Duration> {
        self.get_state(route).queueing_delay.take_lowest()
    }

    pub fn get_next_time(&self) -> Duration {
        self.events.get_next_time()
    }

    /// Handles the next event, and returns the packet that a node receives through it, if any.
    pub fn run_next_event(&mut self) -> Option<(Route, Packet)> {
        match self.events.pop_event()? {
            NetworkEvent::Arrival(route, arrival) => {
                if self.cut_times.contains_key(&(route.sender, route.receiver)) {
                    self.get_state(route).held_packets.push(arrival);
                    return None;
                }
                return self.accept_packet(route, arrival);
            }
            NetworkEvent::BurstEnd(route) => self.continue_sending(route),
            NetworkEvent::Resume(route) => return Some((route, Packet::Readable)),
            NetworkEvent::Abandon(route, connection) => {
                return self.accept_packet(route, (connection, Packet::Closed, 0, self.now));
            }
            NetworkEvent::SilenceTimeout(route) => {
                let cut_time = self.cut_times.get(&(route.sender, route.receiver));
                if cut_time.is_some_and(|&cut_time| cut_time + SILENCE_TIMEOUT <= self.now) {
                    self.reset_connection(route);
                }
            }
            NetworkEvent::Dial(route) => self.start_handshake(route),
            NetworkEvent::HandshakeTurn(machine) => self.serve_handshake(machine),
        }
        None
    }

    /// Sends `frame` after `extra_delay`, or drops it if `sender` has no open connection. A full send
    /// queue closes the connection.
    pub fn send_frame(
        &mut self,
        sender: NodeId,
        receiver: NodeId,
        frame: Frame,
        extra_delay: Duration,
    ) {
        let route = Route {
            sender,
            receiver,
            channel: frame.get_channel(),
        };
        let reverse_state = self.routes.get(&route.get_reverse());
        if let Some(connection) = reverse_state.and_then(|state| state.receiver_connection) {
            self.send_packet(route, connection, Packet::Frame(frame), extra_delay);
            if self.routes[&route].queues.get_queued_size() > route.channel.get_max_queued_size() {
                self.reset_connection(route);
            }
        }
    }

    /// Returns the one-way delay between two replicas, without jitter or [`LinkConditions`].
    pub fn get_consensus_delay(&self, sender: NodeId, receiver: NodeId) -> Duration {
        let route = Route {
            sender,
            receiver,
            channel: Channel::Consensus,
        };
        self.routes[&route].flow.base_delay
    }

    pub fn start_node(&mut self, node: NodeId) {
        self.running_nodes.insert(node);
        for route in self.routes_by_sender[node].clone() {
            self.schedule_dial(route, route.channel.get_max_redial_delay());
        }
    }

    /// Stops `node`. Its peers see the close after its last frames or, if `is_silent`, only notice
    /// the silence.
    pub fn stop_node(&mut self, node: NodeId, is_silent: bool) {
        self.running_nodes.remove(&node);
        for route in self.routes_by_sender[node].clone() {
            self.get_state(route.get_reverse()).receiver_connection = None;
            let Some(connection) = self.take_connection(route) else {
                continue;
            };
            if !is_silent {
                self.send_packet(route, connection, Packet::Closed, Duration::ZERO);
            }
            let event = NetworkEvent::Abandon(route, connection);
            self.events.push_event(self.now + SILENCE_TIMEOUT, event);
        }
    }

    /// Closes every connection between two nodes, and loses some of the frames in flight.
    pub fn reset_connections(&mut self, first: NodeId, second: NodeId) {
        for route in self.list_routes_between(first, second) {
            self.reset_connection(route);
        }
    }

    /// Allows or prevents connections between two nodes.
    pub fn set_pair_enabled(&mut self, first: NodeId, second: NodeId, is_enabled: bool) {
        for pair in [(first, second), (second, first)] {
            match is_enabled {
                true => self.disabled_pairs.remove(&pair),
                false => self.disabled_pairs.insert(pair),
            };
        }
        for route in self.list_routes_between(first, second) {
            match is_enabled {
                true => self.schedule_dial(route, route.channel.get_max_redial_delay()),
                false => self.reset_connection(route),
            }
        }
    }

    /// Silently stops the traffic from `sender` to `receiver`.
    pub fn cut_direction(&mut self, sender: NodeId, receiver: NodeId) {
        self.cut_times.entry((sender, receiver)).or_insert(self.now);
        for route in self.list_routes_between(sender, receiver) {
            let event = NetworkEvent::SilenceTimeout(route);
            self.events.push_event(self.now + SILENCE_TIMEOUT, event);
        }
    }

    /// Ends the cuts of the (sender, receiver) pairs for which `should_heal` holds.
    ///
    /// Returns the packets that were held back, which the caller delivers in order.
    pub fn heal_cuts(
        &mut self,
        should_heal: impl Fn(NodeId, NodeId) -> bool,
    ) -> Vec<(Route, Packet)> {
        let mut packets = Vec::new();
        for route in self.list_routes(|route| should_heal(route.sender, route.receiver)) {
            if self.cut_times.contains_key(&(route.sender, route.receiver)) {
                for arrival in std::mem::take(&mut self.get_state(route).held_packets) {
                    packets.extend(self.accept_packet(route, arrival));
                }
                self.schedule_dial(route, DIAL_STEP_TIMEOUT);
            }
        }
        self.cut_times
            .retain(|&(sender, receiver), _| !should_heal(sender, receiver));
        packets
    }

    fn get_state(&mut self, route: Route) -> &mut RouteState {
        self.routes.get_mut(&route).expect("the link was added")
    }

    pub fn list_routes(&self, predicate: impl Fn(&Route) -> bool) -> Vec<Route> {
        let routes = self.routes_by_sender.iter().flatten();
        routes.copied().filter(predicate).collect()
    }

    fn list_routes_between(&self, sender: NodeId, receiver: NodeId) -> Vec<Route> {
        let channels = [Channel::Consensus, Channel::Transfer, Channel::Bank];
        let routes = channels.map(|channel| Route {
            sender,
            receiver,
            channel,
        });
        Vec::from_iter(
            routes
                .into_iter()
                .filter(|route| self.routes.contains_key(route)),
        )
    }

    /// Returns `packet` unless it belongs to a connection that the receiver does not have open.
    fn accept_packet(
        &mut self,
        route: Route,
        (connection, packet, byte_count, written_at): Arrival,
    ) -> Option<(Route, Packet)> {
        let now = self.now;
        let state = self.get_state(route);
        match packet {
            Packet::Opened if state.connection == Some(connection) => {
                state.receiver_connection = Some(connection);
                state.queues.clear_receiver();
                state.queueing_delay = QueueingDelay::default();
            }
            _ if state.receiver_connection != Some(connection) => return None,
            Packet::Closed => state.receiver_connection = None,
            Packet::Frame(frame) => {
                if route.channel == Channel::Consensus {
                    state.queueing_delay.record_transit(now - written_at, now);
                }
                return Some((route, state.queues.receive_frame(frame, byte_count)?));
            }
            Packet::Opened | Packet::Readable => {}
        }
        Some((route, packet))
    }

    fn take_connection(&mut self, route: Route) -> Option<u64> {
        let (connection, now) = (self.get_state(route).connection?, self.now);
        for route in [route, route.get_reverse()] {
            let state = self.get_state(route);
            (state.connection, state.closed_at) = (None, now);
            state.queues.clear_sender();
        }
        Some(connection)
    }

    fn reset_connection(&mut self, route: Route) {
        let Some(connection) = self.take_connection(route) else {
            return;
        };
        for route in [route, route.get_reverse()] {
            let state = self.get_state(route);
            state.held_packets.clear();
            let max_delay = 2 * state.flow.base_delay;
            let time = self.now + self.random.draw_duration(max_delay);
            let event = NetworkEvent::Abandon(route, connection);
            self.events.push_event(time, event);
        }
        self.schedule_dial(route, route.channel.get_max_redial_delay());
    }

    fn schedule_dial(&mut self, route: Route, max_delay: Duration) {
        let delay = match self.dial_timing {
            DialTiming::Immediate => Duration::ZERO,
            DialTiming::Random => self.random.draw_skewed_duration(max_delay),
            // The back-off doubles, so it is about as long as the time without a connection.
            DialTiming::Realistic => {
                let backoff = self.now - self.routes[&route].closed_at;
                self.random
                    .draw_duration(backoff.clamp(MIN_REDIAL_DELAY, max_delay))
            }
        };
        self.events
            .push_event(self.now + delay, NetworkEvent::Dial(route));
    }

    fn can_connect(&self, route: Route) -> bool {
        let is_blocked = [route, route.get_reverse()].iter().any(|route| {
            let pair = (route.sender, route.receiver);
            !self.running_nodes.contains(&route.sender)
                || self.cut_times.contains_key(&pair)
                || self.disabled_pairs.contains(&pair)
        });
        !is_blocked && self.routes[&route].connection.is_none()
    }

    fn open_connection(&mut self, route: Route) {
        if !self.can_connect(route) {
            return;
        }
        let routes = [route, route.get_reverse()];
        self.connection_count += 1;
        let mut delay = Duration::ZERO;
        if self.dial_timing == DialTiming::Realistic {
            // TCP, TLS and the hello take a round trip each. Only a machine has many handshakes.
            let end_time = &mut self.handshake_end_times[route.sender.min(route.receiver)];
            *end_time = self.now.max(*end_time) + HANDSHAKE_TIME;
            delay = *end_time - self.now + 5 * self.routes[&route].flow.base_delay;
        }
        for route in routes {
            self.get_state(route).connection = Some(self.connection_count);
            self.get_state(route).queues.clear_sender();
            self.send_packet(route, self.connection_count, Packet::Opened, delay);
        }
    }
}
