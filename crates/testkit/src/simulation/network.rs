//! Connections with the behaviour of the `transport` crate.
//!
//! Each direction of a connection is FIFO. A cut holds frames back, as TCP retransmission does. If
//! it lasts beyond the silence timeout, the connection closes and those frames are lost. A closed
//! connection is redialled once both nodes run and can reach each other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use heronfield_protocol::{BankId, BankMessage, PeerMessage};

use super::event_queue::EventQueue;
use super::random::Random;

const SILENCE_TIMEOUT: Duration = Duration::from_millis(900);
const MAX_REDIAL_DELAY: Duration = Duration::from_millis(160);
/// A connection attempt that began during a cut can take this long to fail.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// A machine or a bank. Machines come first, and machine `i < n` runs replica `i`.
pub type NodeId = usize;

/// The kinds of connection between two nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Channel {
    Consensus,
    Transfer,
    Bank,
}

/// What a connection carries.
#[derive(Clone, Debug)]
pub enum Frame {
    Peer(PeerMessage),
    Transfer(Vec<u8>),
    /// A request, with the bank that the connection has authenticated.
    Request(BankId, Vec<u8>),
    Reply(BankMessage),
}

impl Frame {
    fn get_channel(&self) -> Channel {
        match self {
            Self::Peer(_) => Channel::Consensus,
            Self::Transfer(_) => Channel::Transfer,
            Self::Request(..) | Self::Reply(_) => Channel::Bank,
        }
    }
}

/// What a node learns from a connection.
#[derive(Debug)]
pub enum Packet {
    Opened,
    Frame(Frame),
    Closed,
}

/// One direction of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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

#[derive(Default)]
struct RouteState {
    base_delay: Duration,
    /// The number of the established connection. Equal in both directions.
    connection: Option<u64>,
    /// The connection that the receiver considers open.
    receiver_connection: Option<u64>,
    last_arrival: Duration,
    /// Packets that a cut holds back, with their connection numbers.
    held_packets: Vec<(u64, Packet)>,
}

enum NetworkEvent {
    Arrival(Route, u64, Packet),
    /// The receiver gives up on a silent connection.
    Abandon(Route, u64),
    SilenceTimeout(Route),
    Dial(Route),
}

pub struct Network {
    now: Duration,
    random: Random,
    events: EventQueue<NetworkEvent>,
    routes: BTreeMap<Route, RouteState>,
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
    pub fn new(seed: u64) -> Self {
        Self {
            now: Duration::ZERO,
            random: Random::new(seed),
            events: EventQueue::default(),
            routes: BTreeMap::new(),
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
            self.routes.entry(route).or_default().base_delay = delay;
        }
    }

    pub fn set_time(&mut self, now: Duration) {
        self.now = now;
    }

    pub fn get_next_time(&self) -> Duration {
        self.events.get_next_time()
    }

    /// Handles the next event, and returns the packet that a node receives through it, if any.
    pub fn run_next_event(&mut self) -> Option<(Route, Packet)> {
        match self.events.pop_event()? {
            NetworkEvent::Arrival(route, connection, packet) => {
                if self.cut_times.contains_key(&(route.sender, route.receiver)) {
                    self.get_state(route)
                        .held_packets
                        .push((connection, packet));
                    return None;
                }
                return self.accept_packet(route, connection, packet);
            }
            NetworkEvent::Abandon(route, connection) => {
                return self.accept_packet(route, connection, Packet::Closed);
            }
            NetworkEvent::SilenceTimeout(route) => {
                let cut_time = self.cut_times.get(&(route.sender, route.receiver));
                if cut_time.is_some_and(|&cut_time| cut_time + SILENCE_TIMEOUT <= self.now) {
                    self.reset_connection(route);
                }
            }
            NetworkEvent::Dial(route) => self.open_connection(route),
        }
        None
    }

    /// Sends `frame` after `extra_delay`, or drops it if `sender` has no open connection.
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
        }
    }

    pub fn start_node(&mut self, node: NodeId) {
        self.running_nodes.insert(node);
        for route in self.list_routes(|route| route.sender == node) {
            self.schedule_dial(route, MAX_REDIAL_DELAY);
        }
    }

    /// Stops `node`. Its peers see the close after its last frames or, if `is_silent`, only notice
    /// the silence.
    pub fn stop_node(&mut self, node: NodeId, is_silent: bool) {
        self.running_nodes.remove(&node);
        for route in self.list_routes(|route| route.sender == node) {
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
        for route in self.list_routes(|route| (route.sender, route.receiver) == (first, second)) {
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
        for route in self.list_routes(|route| (route.sender, route.receiver) == (first, second)) {
            match is_enabled {
                true => self.schedule_dial(route, MAX_REDIAL_DELAY),
                false => self.reset_connection(route),
            }
        }
    }

    /// Silently stops the traffic from `sender` to `receiver`.
    pub fn cut_direction(&mut self, sender: NodeId, receiver: NodeId) {
        self.cut_times.entry((sender, receiver)).or_insert(self.now);
        for route in self.list_routes(|route| (route.sender, route.receiver) == (sender, receiver))
        {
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
                for (connection, packet) in std::mem::take(&mut self.get_state(route).held_packets)
                {
                    packets.extend(self.accept_packet(route, connection, packet));
                }
                self.schedule_dial(route, CONNECT_TIMEOUT);
            }
        }
        self.cut_times
            .retain(|&(sender, receiver), _| !should_heal(sender, receiver));
        packets
    }

    fn get_state(&mut self, route: Route) -> &mut RouteState {
        self.routes.get_mut(&route).expect("the link was added")
    }

    fn list_routes(&self, predicate: impl Fn(&Route) -> bool) -> Vec<Route> {
        self.routes.keys().copied().filter(predicate).collect()
    }

    fn send_packet(&mut self, route: Route, connection: u64, packet: Packet, delay: Duration) {
        let departure = self.now + delay + self.random.draw_skewed_duration(self.jitter);
        let state = self.get_state(route);
        state.last_arrival = state.last_arrival.max(departure + state.base_delay);
        let arrival = state.last_arrival;
        let event = NetworkEvent::Arrival(route, connection, packet);
        self.events.push_event(arrival, event);
    }

    /// Returns `packet` unless it belongs to a connection that the receiver does not have open.
    fn accept_packet(
        &mut self,
        route: Route,
        connection: u64,
        packet: Packet,
    ) -> Option<(Route, Packet)> {
        let state = self.get_state(route);
        match packet {
            Packet::Opened if state.connection == Some(connection) => {
                state.receiver_connection = Some(connection);
            }
            _ if state.receiver_connection != Some(connection) => return None,
            Packet::Closed => state.receiver_connection = None,
            Packet::Opened | Packet::Frame(_) => {}
        }
        Some((route, packet))
    }

    fn take_connection(&mut self, route: Route) -> Option<u64> {
        self.get_state(route.get_reverse()).connection = None;
        self.get_state(route).connection.take()
    }

    fn reset_connection(&mut self, route: Route) {
        let Some(connection) = self.take_connection(route) else {
            return;
        };
        for route in [route, route.get_reverse()] {
            let state = self.get_state(route);
            state.held_packets.clear();
            let max_delay = 2 * state.base_delay;
            let time = self.now + self.random.draw_duration(max_delay);
            let event = NetworkEvent::Abandon(route, connection);
            self.events.push_event(time, event);
        }
        self.schedule_dial(route, MAX_REDIAL_DELAY);
    }

    fn schedule_dial(&mut self, route: Route, max_delay: Duration) {
        let time = self.now + self.random.draw_skewed_duration(max_delay);
        self.events.push_event(time, NetworkEvent::Dial(route));
    }

    fn open_connection(&mut self, route: Route) {
        let routes = [route, route.get_reverse()];
        let is_blocked = routes.iter().any(|route| {
            let pair = (route.sender, route.receiver);
            !self.running_nodes.contains(&route.sender)
                || self.cut_times.contains_key(&pair)
                || self.disabled_pairs.contains(&pair)
        });
        if is_blocked || self.get_state(route).connection.is_some() {
            return;
        }
        self.connection_count += 1;
        for route in routes {
            self.get_state(route).connection = Some(self.connection_count);
            self.send_packet(route, self.connection_count, Packet::Opened, Duration::ZERO);
        }
    }
}
