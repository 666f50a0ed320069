//! A thread that accepts connections and schedules their handshakes.
//!
//! A connection first delivers its TLS `ClientHello`, which costs no public-key operation. If the
//! server name is that of a replica, the handshake advances at once. Any other waits in a queue, of
//! which one entry is served per poll, so thousands of reconnecting banks delay a replica by one
//! handshake step. Each class has a size limit and evicts its own oldest entry.
//!
//! The newest entry of the lowest rank is served first. Under a backlog the dialer of the oldest is about
//! to time out, so in order of arrival no handshake would complete.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};

use super::descriptors::{get_descriptor_limit, is_below_limit, move_below_limit};
use super::handshake::{Handshake, Policy};
use crate::handshake::{EXPIRY_INTERVAL, Established, HANDSHAKE_TIMEOUT};
use crate::mailbox::Mailbox;
use crate::{CloseReason, ThreadGuard};

const LISTENER_TOKEN: Token = Token(usize::MAX - 1);
/// The most connections accepted between two polls.
const ACCEPT_BATCH_SIZE: usize = 64;

pub(super) struct AcceptWorker {
    poll: Poll,
    listener: TcpListener,
    policy: Arc<Policy>,
    /// Keyed by token. Tokens increase, so the first entry is the oldest.
    client_handshakes: BTreeMap<usize, Handshake>,
    replica_handshakes: BTreeMap<usize, Handshake>,
    /// Client handshakes that have input and wait for their turn.
    ready_tokens: BinaryHeap<((bool, Reverse<u8>), usize)>,
    next_token: usize,
}

impl AcceptWorker {
    pub(super) fn start_thread(
        index: usize,
        mut listener: TcpListener,
        policy: Arc<Policy>,
    ) -> io::Result<ThreadGuard> {
        let poll = Poll::new()?;
        poll.registry()
            .register(&mut listener, LISTENER_TOKEN, Interest::READABLE)?;
        let mailbox = Mailbox::new(&poll)?;
        let worker = Self {
            poll,
            listener,
            policy,
            client_handshakes: BTreeMap::new(),
            replica_handshakes: BTreeMap::new(),
            ready_tokens: BinaryHeap::new(),
            next_token: 0,
        };
        let worker_mailbox = mailbox.clone();
        mailbox.spawn_receiver(&format!("accept-{index}"), move || {
            worker.run_loop(&worker_mailbox)
        })
    }

    fn run_loop(mut self, mailbox: &Mailbox<()>) -> io::Result<()> {
        let mut events = Events::with_capacity(1024);
        let mut has_backlog = false;
        while mailbox.receive_messages(&mut Vec::new()) {
            let is_busy = has_backlog || !self.ready_tokens.is_empty();
            let timeout = if is_busy {
                Duration::ZERO
            } else {
                EXPIRY_INTERVAL
            };
            crate::event_loop::poll_events(&mut self.poll, &mut events, Some(timeout))?;
            for event in &events {
                self.handle_readiness(event.token().0);
            }
            has_backlog = self.accept_connections();
            if let Some((_, token)) = self.ready_tokens.pop() {
                self.advance_handshake(token);
            }
            self.remove_excess_handshakes();
        }
        Ok(())
    }

    /// Returns whether more connections are waiting.
    fn accept_connections(&mut self) -> bool {
        for _ in 0..ACCEPT_BATCH_SIZE {
            match self
                .listener
                .accept()
                .and_then(|(stream, _)| self.add_handshake(stream))
            {
                Ok(()) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    return false;
                }
            }
        }
        true
    }

    /// Returns `stream` under a descriptor below `limit`, for which it may close handshakes of the larger class.
    fn allocate_descriptor(&mut self, stream: TcpStream, limit: u64) -> Option<TcpStream> {
        move_below_limit(stream, limit, || {
            let mut classes = [&mut self.replica_handshakes, &mut self.client_handshakes];
            classes.sort_by_key(|handshakes| handshakes.len());
            let oldest = classes.into_iter().rev().find_map(|handshakes| {
                handshakes
                    .extract_if(.., |_, handshake| is_below_limit(&handshake.stream, limit))
                    .next()
            });
            let reason = CloseReason::HandshakeAborted("too many open files");
            oldest
                .inspect(|(_, handshake)| report_failure(handshake, &reason))
                .is_some()
        })
    }

    fn add_handshake(&mut self, stream: TcpStream) -> io::Result<()> {
        let Some(mut stream) = self.allocate_descriptor(stream, self.policy.descriptor_limit)
        else {
            return Ok(());
        };
        let token = self.next_token;
        self.next_token += 1;
        stream.set_nodelay(true)?;
        self.poll.registry().register(
            &mut stream,
            Token(token),
            Interest::READABLE | Interest::WRITABLE,
        )?;
        self.client_handshakes.insert(token, Handshake::new(stream));
        Ok(())
    }

    fn handle_readiness(&mut self, token: usize) {
        let Some(mut handshake) = self.client_handshakes.remove(&token) else {
            return self.advance_handshake(token);
        };
        match handshake.read_client_hello() {
            Ok(true) => {
                self.replica_handshakes.insert(token, handshake);
                self.advance_handshake(token);
            }
            Ok(false) => {
                let has_work = handshake.has_client_hello();
                if has_work && !std::mem::replace(&mut handshake.is_queued, true) {
                    // A handshake whose key exchange is paid for ends before the next one begins.
                    let priority = (handshake.is_exchanging(), Reverse(handshake.rank));
                    self.ready_tokens.push((priority, token));
                }
                self.client_handshakes.insert(token, handshake);
            }
            Err(reason) => report_failure(&handshake, &reason),
        }
    }

    fn advance_handshake(&mut self, token: usize) {
        let is_replica = self.replica_handshakes.contains_key(&token);
        let handshakes = if is_replica {
            &mut self.replica_handshakes
        } else {
            &mut self.client_handshakes
        };
        let Some(mut handshake) = handshakes.remove(&token) else {
            return;
        };
        handshake.is_queued = false;
        match handshake.advance_handshake(&self.policy) {
            Ok(None) => drop(handshakes.insert(token, handshake)),
            Ok(Some((session, link, admission))) => {
                let mut stream = handshake.stream;
                if self.poll.registry().deregister(&mut stream).is_err() {
                    return;
                }
                let limit =
                    get_descriptor_limit(link.peer.hello.kind, self.policy.descriptor_limit);
                let Some(stream) = self.allocate_descriptor(stream, limit) else {
                    static WARNING: std::sync::Once = std::sync::Once::new();
                    return WARNING.call_once(|| {
                        tracing::warn!(
                            "closing new clients' connections; raise the limit on open files"
                        )
                    });
                };
                let established = Box::new(Established {
                    stream,
                    session,
                    link,
                });
                admission
                    .event_loop
                    .send_accepted(admission.tag, established);
            }
            Err(reason) => report_failure(&handshake, &reason),
        }
    }

    fn remove_excess_handshakes(&mut self) {
        let max_count = self.policy.max_handshake_count;
        for handshakes in [&mut self.client_handshakes, &mut self.replica_handshakes] {
            while let Some((_, oldest)) = handshakes.first_key_value() {
                let reason = if handshakes.len() > max_count {
                    CloseReason::HandshakeAborted("too many unauthenticated connections")
                } else if oldest.started_at.elapsed() >= HANDSHAKE_TIMEOUT {
                    CloseReason::HandshakeTimeout(HANDSHAKE_TIMEOUT)
                } else {
                    break;
                };
                report_failure(oldest, &reason);
                handshakes.pop_first();
            }
        }
        if self.ready_tokens.len() > 2 * max_count {
            self.ready_tokens
                .retain(|(_, token)| self.client_handshakes.contains_key(token));
        }
    }
}

/// Warns once of a member with another version, and otherwise logs at debug level: anyone can cause a
/// failure, and must not be able to fill the log.
fn report_failure(handshake: &Handshake, reason: &CloseReason) {
    static VERSION_WARNING: std::sync::Once = std::sync::Once::new();
    let address = handshake.stream.peer_addr().ok();
    if let CloseReason::Refused(crate::Refusal::UnsupportedVersion { .. }) = reason {
        VERSION_WARNING
            .call_once(|| tracing::warn!(?address, %reason, "a member runs another version"));
    }
    tracing::debug!(?address, %reason, "inbound handshake failed");
}
