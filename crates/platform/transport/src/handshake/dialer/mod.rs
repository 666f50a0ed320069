//! Threads that resolve addresses and schedule outbound connection attempts.

mod attempt;
mod dial;

use std::collections::HashMap;
use std::io::{self};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use mio::{Events, Poll, Token};
use slab::Slab;

use self::attempt::Attempt;
use self::dial::Dial;
use super::destination::Destination;
use super::{EXPIRY_INTERVAL, Established};
use crate::link::Link;
use crate::mailbox::Mailbox;
use crate::{
    CloseReason, ConnectionId, ConnectionLimits, Hello, Identity, LinkGate, LoopAddress, Peer,
    RawPublicKey, ThreadGuard, TransportError,
};

/// Describes an outbound connection.
#[derive(Clone)]
pub struct DialOptions {
    /// `host:port`. A host name is resolved again when the connection is redialled.
    pub address: String,
    /// The local key.
    pub identity: Identity,
    /// The only key that the listener may have.
    pub remote_key: RawPublicKey,
    /// The cluster, the kind of connection and the injected delay.
    pub hello: Hello,
    /// The memory limits of the local end.
    pub limits: ConnectionLimits,
    /// Any value; [`ConnectionId::get_tag`] returns it.
    pub tag: u64,
    /// Under a backlog, dialers and listeners serve the lowest rank first. So when thousands of banks reconnect, each
    /// gets the few connections that it needs before any gets all.
    pub rank: u8,
    /// `None` lets all traffic through.
    pub gate: Option<Arc<dyn LinkGate>>,
}

impl DialOptions {
    fn build_link(&self, format_version: u16) -> Link {
        let peer = Peer {
            public_key: self.remote_key,
            hello: self.hello,
            format_version,
        };
        Link {
            peer,
            limits: self.limits,
            gate: self.gate.clone(),
        }
    }
}

/// Threads that perform outbound handshakes for any number of event loops. Clones share the
/// threads, which stop with the last clone.
#[derive(Clone)]
pub struct Dialer(Arc<DialThreads>);

struct DialThreads {
    threads: Vec<(Arc<Mailbox<Message>>, ThreadGuard)>,
    request_count: AtomicUsize,
}

/// One pass over the addresses of a host. Exactly one result is sent to `event_loop`.
pub(crate) struct DialRequest {
    pub id: ConnectionId,
    pub options: Arc<DialOptions>,
    pub event_loop: LoopAddress,
}

enum Message {
    Dial(DialRequest),
    Resolved {
        address: String,
        result: io::Result<Vec<SocketAddr>>,
    },
}

impl Dialer {
    /// Starts `thread_count` threads (at least one).
    pub fn start_threads(thread_count: usize) -> Result<Self, TransportError> {
        let start_thread = |index| {
            let poll = Poll::new()?;
            let mailbox = Mailbox::new(&poll)?;
            let worker = DialWorker {
                poll,
                mailbox: mailbox.clone(),
                destinations: HashMap::new(),
                dials: Slab::new(),
            };
            let guard = mailbox.spawn_receiver(&format!("dial-{index}"), || worker.run_loop())?;
            Ok((mailbox, guard))
        };
        let threads = (0..thread_count.max(1))
            .map(start_thread)
            .collect::<io::Result<_>>()?;
        Ok(Self(Arc::new(DialThreads {
            threads,
            request_count: AtomicUsize::new(0),
        })))
    }

    pub(crate) fn submit_request(&self, request: DialRequest) {
        let index = self.0.request_count.fetch_add(1, Ordering::Relaxed) % self.0.threads.len();
        self.0.threads[index]
            .0
            .send_messages([Message::Dial(request)]);
    }
}

struct DialWorker {
    poll: Poll,
    mailbox: Arc<Mailbox<Message>>,
    destinations: HashMap<String, Destination>,
    dials: Slab<Dial>,
}

impl DialWorker {
    fn run_loop(mut self) -> io::Result<()> {
        let (mut events, mut messages) = (Events::with_capacity(256), Vec::new());
        loop {
            let timeout = match self.mailbox.prepare_sleep() {
                true => (!self.dials.is_empty()).then_some(EXPIRY_INTERVAL),
                false => Some(Duration::ZERO),
            };
            crate::event_loop::poll_events(&mut self.poll, &mut events, timeout)?;
            // Attempts expire against the time of the poll, so a stalled thread causes no timeout.
            let polled_at = Instant::now();
            if !self.mailbox.receive_messages(&mut messages) {
                return Ok(());
            }
            for event in &events {
                self.advance_dial(event.token().0);
            }
            for message in messages.drain(..) {
                self.handle_message(message);
            }
            self.schedule_dials(polled_at);
        }
    }

    fn handle_message(&mut self, message: Message) {
        match message {
            Message::Dial(request) => {
                let address = request.options.address.clone();
                let destination = self.destinations.entry(address.clone()).or_default();
                destination.queue_request(request);
                if destination.start_resolution(Instant::now()) {
                    self.resolve_address(address);
                }
            }
            Message::Resolved { address, result } => {
                let cause = result
                    .as_ref()
                    .map_or_else(ToString::to_string, |_| "no address".into());
                let destination = self.destinations.entry(address.clone()).or_default();
                if !destination.finish_resolution(result.unwrap_or_default(), Instant::now()) {
                    for request in destination.waiting_requests.drain(..) {
                        let reason = CloseReason::Unresolved {
                            address: address.clone(),
                            cause: cause.clone(),
                        };
                        request.event_loop.send_dial_result(request.id, Err(reason));
                    }
                }
            }
        }
    }

    /// Resolves a host name on a thread of its own, because the system resolver blocks.
    fn resolve_address(&mut self, address: String) {
        if let Ok(socket_address) = address.parse() {
            return self.handle_message(Message::Resolved {
                address,
                result: Ok(vec![socket_address]),
            });
        }
        let (mailbox, host_address) = (self.mailbox.clone(), address.clone());
        let spawn_result = std::thread::Builder::new()
            .name("resolve".into())
            .spawn(move || {
                let result = host_address.to_socket_addrs().map(Iterator::collect);
                mailbox.send_messages([Message::Resolved {
                    address: host_address,
                    result,
                }]);
            });
        if let Err(error) = spawn_result {
            self.handle_message(Message::Resolved {
                address,
                result: Err(error),
            });
        }
    }

    fn advance_dial(&mut self, index: usize) {
        if let Some(attempt) = self.dials.get_mut(index).and_then(Dial::advance_attempts) {
            self.finish_dial(index, Ok(attempt));
        }
    }

    fn schedule_dials(&mut self, now: Instant) {
        loop {
            for destination in self.destinations.values_mut() {
                while let Some((request, socket_addresses)) = destination.start_handshake() {
                    let token = Token(self.dials.vacant_key());
                    self.dials
                        .insert(Dial::new(request, socket_addresses, token));
                }
            }
            let registry = self.poll.registry();
            let failures = Vec::from_iter(self.dials.iter_mut().filter_map(|(index, dial)| {
                Some((index, dial.schedule_attempts(registry, now).err()?))
            }));
            if failures.is_empty() {
                return;
            }
            // Each failure lets a waiting request start.
            for (index, reason) in failures {
                self.finish_dial(index, Err(reason));
            }
        }
    }

    fn finish_dial(&mut self, index: usize, result: Result<Attempt, CloseReason>) {
        let request = self.dials.remove(index).request;
        if let Some(destination) = self.destinations.get_mut(&request.options.address) {
            destination
                .finish_handshake(result.as_ref().ok().map(|attempt| attempt.socket_address));
        }
        let result = result.and_then(|mut attempt| {
            self.poll.registry().deregister(&mut attempt.stream)?;
            let exchange = attempt.exchange.expect("an accepted attempt has one");
            Ok(Box::new(Established {
                stream: attempt.stream,
                session: exchange.session,
                link: request.options.build_link(attempt.format_version),
            }))
        });
        request.event_loop.send_dial_result(request.id, result);
    }
}
