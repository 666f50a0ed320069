//! One inbound handshake: the TLS `ClientHello`, the key exchange and the answer to the hello.

use std::sync::Arc;
use std::time::Instant;

use mio::net::TcpStream;
use rustls::ServerConfig;
use rustls::server::{Accepted, Acceptor};

use super::{Admission, Authorizer};
use crate::handshake::exchange::{Exchange, read_handshake_bytes};
use crate::handshake::{REPLICA_SERVER_NAME, parse_rank};
use crate::hello::{ReceivedHello, get_format_versions};
use crate::link::Link;
use crate::{CloseReason, LinkGate, Peer, tls};

pub(super) struct Policy {
    pub(super) tls_config: Arc<ServerConfig>,
    pub(super) cluster_id: [u8; 32],
    pub(super) max_handshake_count: usize,
    pub(super) descriptor_limit: u64,
    pub(super) is_injected_delay_allowed: bool,
    pub(super) gate: Option<Arc<dyn LinkGate>>,
    pub(super) authorizer: Arc<dyn Authorizer>,
}

enum Phase {
    AwaitingClientHello {
        acceptor: Box<Acceptor>,
        received_size: usize,
    },
    ReceivedClientHello(Box<Accepted>),
    Exchanging(Box<Exchange>),
    /// The gate is closed: the connection stays silent until it expires.
    Ignored,
}

pub(super) struct Handshake {
    pub(super) stream: TcpStream,
    phase: Phase,
    pub(super) started_at: Instant,
    pub(super) is_queued: bool,
    /// What the `ClientHello` claims. See [`crate::DialOptions::rank`].
    pub(super) rank: u8,
}

impl Handshake {
    pub(super) fn new(stream: TcpStream) -> Self {
        let phase = Phase::AwaitingClientHello {
            acceptor: Box::default(),
            received_size: 0,
        };
        Self {
            stream,
            phase,
            started_at: Instant::now(),
            is_queued: false,
            rank: 0,
        }
    }

    pub(super) fn has_client_hello(&self) -> bool {
        !matches!(self.phase, Phase::AwaitingClientHello { .. })
    }

    pub(super) fn is_exchanging(&self) -> bool {
        matches!(self.phase, Phase::Exchanging(_))
    }

    /// Reads towards the `ClientHello`. Returns whether it has just arrived and names a replica.
    pub(super) fn read_client_hello(&mut self) -> Result<bool, CloseReason> {
        while let Phase::AwaitingClientHello {
            acceptor,
            received_size,
        } = &mut self.phase
            && read_handshake_bytes(received_size, || acceptor.read_tls(&mut self.stream))?
        {
            if let Some(accepted) = acceptor.accept().map_err(|(error, _)| error)? {
                let client_hello = accepted.client_hello();
                let server_name = client_hello.server_name().unwrap_or_default();
                let is_replica = server_name == REPLICA_SERVER_NAME;
                self.rank = parse_rank(server_name);
                self.phase = Phase::ReceivedClientHello(Box::new(accepted));
                return Ok(is_replica);
            }
        }
        Ok(false)
    }

    /// Performs the public-key operations that the received bytes allow, and answers the hello.
    pub(super) fn advance_handshake(
        &mut self,
        policy: &Policy,
    ) -> Result<Option<(rustls::Connection, Link, Admission)>, CloseReason> {
        let mut exchange = match std::mem::replace(&mut self.phase, Phase::Ignored) {
            Phase::ReceivedClientHello(accepted) => {
                let session = accepted.into_connection(policy.tls_config.clone());
                Box::new(Exchange::new(session.map_err(|(error, _)| error)?))
            }
            Phase::Exchanging(exchange) => exchange,
            phase => {
                self.phase = phase;
                return Ok(None);
            }
        };
        let Some(frame) = exchange.receive_frame(&mut self.stream)? else {
            self.phase = Phase::Exchanging(exchange);
            return Ok(None);
        };
        let public_key = tls::get_remote_key(&exchange.session)?;
        if !policy.authorizer.is_known_key(&public_key) {
            exchange.session.send_close_notify();
            exchange.flush_records(&mut self.stream)?;
            return Err(CloseReason::UnknownRemoteKey(public_key));
        }
        let received =
            ReceivedHello::decode_frame(&frame, get_format_versions(), &policy.cluster_id);
        let verdict = received.and_then(|received| {
            let mut hello = received.hello;
            if !policy.is_injected_delay_allowed {
                hello.injected_delay_us = 0;
            }
            let peer = Peer {
                public_key,
                hello,
                format_version: received.format_version,
            };
            let admission = policy.authorizer.admit_peer(&peer)?;
            Ok((
                Link {
                    peer,
                    limits: admission.limits,
                    gate: policy.gate.clone(),
                },
                admission,
                received.encode_acceptance(),
            ))
        });
        if verdict.as_ref().is_ok_and(|(link, ..)| !link.is_open()) {
            return Ok(None);
        }
        match &verdict {
            Ok((.., acceptance)) => exchange.queue_frame(acceptance)?,
            Err(refusal) => exchange.queue_frame(&borsh::to_vec(&Err::<(), _>(refusal))?)?,
        }
        if verdict.is_err() {
            // An acceptance is written by the event loop, after its handler knows the connection.
            exchange.flush_records(&mut self.stream)?;
        }
        let (link, admission, _) = verdict?;
        Ok(Some((exchange.session, link, admission)))
    }
}
