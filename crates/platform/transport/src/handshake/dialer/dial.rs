//! One request's attempts over all addresses of its host, staggered as in RFC 8305.
//!
//! Only TCP connects overlap. Two completed handshakes would displace each other at the listener.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::{Registry, Token};

use super::DialRequest;
use super::attempt::Attempt;
use crate::CloseReason;

/// The time after which an unanswered TCP connect is joined by one to the next address.
const CONNECT_STAGGER: Duration = Duration::from_millis(200);

pub(super) struct Dial {
    pub(super) request: DialRequest,
    token: Token,
    untried_addresses: VecDeque<SocketAddr>,
    /// Any number that are connecting, or one that is connected.
    attempts: Vec<Attempt>,
    failure: Option<CloseReason>,
}

impl Dial {
    /// `socket_addresses` is in order of preference and not empty. Every socket gets `token`.
    pub(super) fn new(
        request: DialRequest,
        socket_addresses: VecDeque<SocketAddr>,
        token: Token,
    ) -> Self {
        Self {
            request,
            token,
            untried_addresses: socket_addresses,
            attempts: Vec::new(),
            failure: None,
        }
    }

    /// Handles an event of one of the sockets. Returns the attempt that the listener has accepted.
    pub(super) fn advance_attempts(&mut self) -> Option<Attempt> {
        let mut attempts = std::mem::take(&mut self.attempts).into_iter();
        while let Some(mut attempt) = attempts.next() {
            match attempt.advance_handshake(&self.request.options) {
                Ok(true) => return Some(attempt),
                Ok(false) if attempt.is_connected() => {
                    for other in self.attempts.drain(..).chain(&mut attempts).rev() {
                        self.untried_addresses.push_front(other.socket_address);
                    }
                    self.attempts.push(attempt);
                }
                Ok(false) => self.attempts.push(attempt),
                Err(reason) => self.record_failure(reason, attempt.is_connected()),
            }
        }
        None
    }

    /// Ends the attempts that had expired at `now` and starts the next if it is due. Fails once every
    /// address has failed.
    pub(super) fn schedule_attempts(
        &mut self,
        registry: &Registry,
        now: Instant,
    ) -> Result<(), CloseReason> {
        for index in (0..self.attempts.len()).rev() {
            if let Some(timeout) = self.attempts[index].find_expired_timeout(now) {
                let was_connected = self.attempts.remove(index).is_connected();
                self.record_failure(CloseReason::HandshakeTimeout(timeout), was_connected);
            }
        }
        let is_overdue = |attempt: &Attempt| {
            !attempt.is_connected() && now >= attempt.started_at + CONNECT_STAGGER
        };
        while self.attempts.iter().all(is_overdue)
            && let Some(socket_address) = self.untried_addresses.pop_front()
        {
            match Attempt::start_attempt(socket_address, registry, self.token) {
                Ok(attempt) => self.attempts.push(attempt),
                Err(error) => self.record_failure(error.into(), false),
            }
        }
        self.failure
            .take_if(|_| self.attempts.is_empty())
            .map_or(Ok(()), Err)
    }

    /// Keeps a listener's answer, such as a refusal, in preference to an unreachable address.
    fn record_failure(&mut self, reason: CloseReason, was_connected: bool) {
        if was_connected || self.failure.is_none() {
            self.failure = Some(reason);
        }
    }
}
