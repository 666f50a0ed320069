//! A listener and a dialer on loopback whose handlers report every event to the test.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use heronfield_transport::{
    Admission, Authorizer, CloseReason, ConnectionId, ConnectionKind, ConnectionLimits,
    Connections, DialOptions, Dialer, EventLoop, Handler, Hello, Identity, LinkGate, Listener,
    ListenerOptions, LoopAddress, LoopHandle, Peer, RawPublicKey, Refusal, ThreadGuard,
};

pub const TIMEOUT: Duration = Duration::from_secs(30);
pub const CLUSTER_ID: [u8; 32] = [9; 32];
pub const LIMITS: ConnectionLimits = ConnectionLimits {
    max_frame_size: 1 << 20,
    max_queued_size: 8 << 20,
};
pub const BANK: ConnectionKind = ConnectionKind::Bank {
    bank_id: 1,
    session_id: 2,
};
pub const MAX_HANDSHAKE_COUNT: usize = 64;
const LISTENER_SEED: u8 = 1;
const DIALER_SEED: u8 = 2;

pub fn build_identity(seed: u8) -> Identity {
    Identity::from_seed(&[seed; 32]).unwrap()
}

#[derive(Debug)]
pub enum Event {
    Connected(ConnectionId, Peer),
    Frame(Vec<u8>),
    Closed(CloseReason),
}

type Command = Box<dyn FnOnce(&mut Connections) + Send>;

struct Reporter {
    events: Sender<Event>,
    input_interval: Duration,
}

impl Handler for Reporter {
    type Command = Command;

    fn get_input_interval(&self) -> Duration {
        self.input_interval
    }

    fn handle_command(&mut self, connections: &mut Connections, command: Command) {
        command(connections);
    }

    fn handle_connected(&mut self, _: &mut Connections, id: ConnectionId, peer: &Peer) {
        self.events.send(Event::Connected(id, *peer)).unwrap();
    }

    fn handle_frame(&mut self, _: &mut Connections, _: ConnectionId, frame: &[u8]) {
        self.events.send(Event::Frame(frame.to_vec())).unwrap();
    }

    fn handle_disconnected(&mut self, _: &mut Connections, _: ConnectionId, reason: &CloseReason) {
        self.events.send(Event::Closed(reason.clone())).unwrap();
    }

    fn handle_dial_failed(
        &mut self,
        connections: &mut Connections,
        id: ConnectionId,
        reason: &CloseReason,
    ) {
        self.handle_disconnected(connections, id, reason);
    }
}

/// One event loop.
pub struct Node {
    _thread: ThreadGuard,
    handle: LoopHandle<Command>,
    pub events: Receiver<Event>,
}

impl Node {
    pub fn start_loop() -> Self {
        Self::start_with_input_interval(Duration::ZERO)
    }

    pub fn start_with_input_interval(input_interval: Duration) -> Self {
        let event_loop = EventLoop::new(&Dialer::start_threads(1).unwrap()).unwrap();
        let (handle, (sender, events)) = (event_loop.get_handle(), channel());
        Self {
            _thread: event_loop
                .spawn_thread(
                    "test-loop",
                    Reporter {
                        events: sender,
                        input_interval,
                    },
                )
                .unwrap(),
            handle,
            events,
        }
    }

    pub fn run_command<T: Send + 'static>(
        &self,
        command: impl FnOnce(&mut Connections) -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = channel();
        self.handle.send_command(Box::new(move |connections| {
            sender.send(command(connections)).unwrap()
        }));
        receiver.recv_timeout(TIMEOUT).unwrap()
    }

    pub fn dial_destination(&self, options: DialOptions) -> ConnectionId {
        self.run_command(|connections| connections.dial_destination(options))
    }

    pub fn send_frame(&self, id: ConnectionId, frame: &[u8]) -> bool {
        let frame = frame.to_vec();
        self.run_command(move |connections| connections.send_frame(id, &frame))
    }

    /// Skips failed attempts.
    pub fn wait_for_connection(&self) -> (ConnectionId, Peer) {
        let deadline = std::time::Instant::now() + TIMEOUT;
        loop {
            match self
                .events
                .recv_timeout(deadline - std::time::Instant::now())
                .unwrap()
            {
                Event::Connected(id, peer) => return (id, peer),
                Event::Closed(_) => {}
                event => panic!("expected a connection, got {event:?}"),
            }
        }
    }

    pub fn wait_for_frame(&self) -> Vec<u8> {
        match self.events.recv_timeout(TIMEOUT).unwrap() {
            Event::Frame(frame) => frame,
            event => panic!("expected a frame, got {event:?}"),
        }
    }

    pub fn wait_for_close(&self) -> CloseReason {
        match self.events.recv_timeout(TIMEOUT).unwrap() {
            Event::Closed(reason) => reason,
            event => panic!("expected a close, got {event:?}"),
        }
    }
}

#[derive(Default)]
pub struct Gate(AtomicBool);

impl Gate {
    pub fn set_blocked(&self, is_blocked: bool) {
        self.0.store(is_blocked, Ordering::SeqCst);
    }
}

impl LinkGate for Gate {
    fn is_open(&self, _: &Peer) -> bool {
        !self.0.load(Ordering::SeqCst)
    }
}

/// Knows one key, which may open every kind of connection but `StateTransfer`.
struct SingleKeyAuthorizer(LoopAddress);

impl Authorizer for SingleKeyAuthorizer {
    fn is_known_key(&self, public_key: &RawPublicKey) -> bool {
        *public_key == build_identity(DIALER_SEED).get_public_key()
    }

    fn admit_peer(&self, peer: &Peer) -> Result<Admission, Refusal> {
        match peer.hello.kind {
            ConnectionKind::StateTransfer => Err(Refusal::Forbidden(peer.hello.kind)),
            _ => Ok(Admission {
                event_loop: self.0.clone(),
                limits: LIMITS,
                tag: 7,
            }),
        }
    }
}

pub struct Server {
    pub listener: Listener,
    pub node: Node,
    pub gate: Arc<Gate>,
}

impl Server {
    pub fn start_listener() -> Self {
        let (node, gate) = (Node::start_loop(), Arc::new(Gate::default()));
        let options = ListenerOptions {
            address: "127.0.0.1:0".into(),
            identity: build_identity(LISTENER_SEED),
            cluster_id: CLUSTER_ID,
            thread_count: 1,
            max_handshake_count: MAX_HANDSHAKE_COUNT,
            descriptor_limit: u64::MAX,
            is_injected_delay_allowed: true,
            gate: Some(gate.clone()),
        };
        let authorizer = Arc::new(SingleKeyAuthorizer(node.handle.get_address()));
        Self {
            listener: Listener::bind_address(options, authorizer).unwrap(),
            node,
            gate,
        }
    }

    pub fn build_dial_options(&self, kind: ConnectionKind) -> DialOptions {
        DialOptions {
            address: self.listener.get_local_address().to_string(),
            identity: build_identity(DIALER_SEED),
            remote_key: build_identity(LISTENER_SEED).get_public_key(),
            hello: Hello::new(CLUSTER_ID, kind),
            limits: LIMITS,
            tag: 3,
            rank: 0,
            gate: None,
        }
    }

    /// Returns the dialling node, its id of the connection, and the server's.
    pub fn connect_client(&self, options: DialOptions) -> (Node, ConnectionId, ConnectionId) {
        let client = Node::start_loop();
        client.dial_destination(options);
        let (client_id, server_id) = (
            client.wait_for_connection().0,
            self.node.wait_for_connection().0,
        );
        (client, client_id, server_id)
    }
}
