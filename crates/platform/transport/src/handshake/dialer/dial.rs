//! One request's attempts over all addresses of its host, staggered as in RFC 8305.
//!
//! Only TCP connects overlap. Two completed handshakes would displace each other at the listener.
//!
//! A bank cannot tell an outage, after which only a new attempt connects at once, from a queue on its own link, in
//! which only the old one ever would. So its first unanswered attempt stays open beside the later ones, and whichever
//! the listener answers first ends the others, before they send their hello.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::{Registry, Token};

use super::DialRequest;
use super::attempt::Attempt;
use crate::timeouts::{DIAL_STEP_TIMEOUT, MAX_DIAL_STEP_TIMEOUT};
use crate::{CloseReason, ConnectionKind};

/// The time after which an unanswered TCP connect is joined by one to the next address.
const CONNECT_STAGGER: Duration = Duration::from_millis(200);

pub(super) struct Dial {
    pub(super) request: DialRequest,
    token: Token,
    untried_addresses: VecDeque<SocketAddr>,
    /// Any number that are connecting, or one that is connected.
    attempts: Vec<Attempt>,
    /// The first attempt that has timed out without an answer.
    overdue_attempt: Option<Attempt>,
    can_keep_attempt: bool,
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
            overdue_attempt: None,
            can_keep_attempt: matches!(request.options.hello.kind, ConnectionKind::Bank { .. }),
            request,
            token,
            untried_addresses: socket_addresses,
            attempts: Vec::new(),
            failure: None,
        }
    }

    /// Handles an event of one of the sockets. Returns the attempt that the listener has accepted.
    pub(super) fn advance_attempts(&mut self) -> Option<Attempt> {
        if let Some(mut attempt) = self.overdue_attempt.take() {
            match attempt.advance_handshake(&self.request.options) {
                Ok(true) => return Some(attempt),
                Ok(false) if attempt.is_answered() => self.attempts = vec![attempt],
                Ok(false) => self.overdue_attempt = Some(attempt),
                Err(_) => {}
            }
        }
        let mut attempts = std::mem::take(&mut self.attempts).into_iter();
        while let Some(mut attempt) = attempts.next() {
            match attempt.advance_handshake(&self.request.options) {
                Ok(true) => return Some(attempt),
                Ok(false) if attempt.is_connected() => {
                    self.overdue_attempt.take_if(|_| attempt.is_answered());
                    for other in self.attempts.drain(..).chain(&mut attempts).rev() {
                        self.untried_addresses.push_front(other.socket_address);
                    }
                    self.attempts.push(attempt);
                }
                Ok(false) => self.attempts.push(attempt),
                Err(reason) => {
                    self.overdue_attempt = None;
                    self.record_failure(reason, attempt.is_connected());
                }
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
        self.overdue_attempt.take_if(|attempt| {
            attempt
                .find_expired_timeout(MAX_DIAL_STEP_TIMEOUT, now)
                .is_some()
        });
        for index in (0..self.attempts.len()).rev() {
            if let Some(timeout) = self.attempts[index].find_expired_timeout(DIAL_STEP_TIMEOUT, now)
            {
                let attempt = self.attempts.remove(index);
                self.record_failure(
                    CloseReason::HandshakeTimeout(timeout),
                    attempt.is_connected(),
                );
                let socket_address = attempt.socket_address;
                if !attempt.is_answered() && std::mem::take(&mut self.can_keep_attempt) {
                    self.overdue_attempt = Some(attempt);
                }
                self.untried_addresses
                    .extend(self.overdue_attempt.as_ref().map(|_| socket_address));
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
