//! Holds a client's frames until an HSM has signed the requests among them.
//!
//! The session signs each request with [`Signer::get_local_key`]. The digest and the MACs do not cover that
//! signature, so the HSM's replaces it. The frames of a lane keep their order, on which the credit's
//! measurements rely. Queries have their own lane, so that no batch waits for their signatures.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use heronfield_protocol::{ClusterId, Digest, Request, Signature};
use heronfield_signer::{DeviceKey, Signer, SigningLane};
use heronfield_transport::{ConnectionId, Connections, LoopHandle};

use super::Command;
use crate::session::REQUEST_LIFETIME;
use crate::{ClientError, NotSent, OutcomeUnknown};

/// A timeout is attributed to the HSM if a batch has waited this long for its signature.
const MAX_SIGNATURE_DELAY: Duration = Duration::from_millis(500);

enum Frame {
    Request(Request),
    Encoded(Vec<u8>),
}

/// With a key in memory it sends every frame at once.
pub(crate) struct SigningQueue {
    signer: Signer,
    cluster_id: ClusterId,
    thread: LoopHandle<Command>,
    client_index: u32,
    /// By [`SigningLane`].
    frames: [VecDeque<(ConnectionId, Frame)>; 2],
    /// When the signature of a batch was last requested.
    batch_requested_at: Option<Duration>,
    /// By request digest; `None` while the HSM works. A request without an entry is not sent.
    signatures: HashMap<Digest, Option<Signature>>,
    /// When each signature was requested, oldest first.
    request_times: VecDeque<(Duration, Digest)>,
    origin: Instant,
}

impl SigningQueue {
    pub fn new(
        signer: Signer,
        cluster_id: ClusterId,
        thread: LoopHandle<Command>,
        client_index: u32,
        origin: Instant,
    ) -> Self {
        Self {
            signer,
            cluster_id,
            thread,
            client_index,
            frames: Default::default(),
            batch_requested_at: None,
            signatures: HashMap::new(),
            request_times: VecDeque::new(),
            origin,
        }
    }

    /// Returns when the next batch could be signed without waiting, so that it stays open until then.
    pub fn get_ready_time(&self) -> Duration {
        match (self.signer.get_device_key(), self.batch_requested_at) {
            (Some(_), _) if self.is_batch_waiting() => Duration::MAX,
            (Some(key), Some(requested_at)) => requested_at + key.get_min_interval(),
            _ => Duration::ZERO,
        }
    }

    fn is_batch_waiting(&self) -> bool {
        !self.frames[SigningLane::Batches as usize].is_empty()
    }

    pub fn send_query(
        &mut self,
        connections: &mut Connections,
        id: ConnectionId,
        request: &Request,
    ) {
        self.send_request(connections, SigningLane::Queries, id, request)
    }

    pub fn send_batch(
        &mut self,
        connections: &mut Connections,
        id: ConnectionId,
        request: &Request,
    ) {
        self.send_request(connections, SigningLane::Batches, id, request)
    }

    fn send_request(
        &mut self,
        connections: &mut Connections,
        lane: SigningLane,
        id: ConnectionId,
        request: &Request,
    ) {
        let Some(key) = self.signer.get_device_key() else {
            connections.send_frame(id, request.as_bytes());
            return;
        };
        let (client_index, digest) = (self.client_index, request.get_digest());
        if let Entry::Vacant(entry) = self.signatures.entry(digest) {
            entry.insert(None);
            let now = self.origin.elapsed();
            self.request_times.push_back((now, digest));
            if let SigningLane::Batches = lane {
                self.batch_requested_at = Some(now);
            }
            let thread = self.thread.clone();
            let message = request.build_message(self.cluster_id);
            key.start_signing(lane, message.encode_bytes(), move |result| {
                thread.send_command(Command::Signed {
                    client_index,
                    digest,
                    signature: result.ok(),
                });
            });
        }
        self.frames[lane as usize].push_back((id, Frame::Request(request.clone())));
        self.flush_frames(connections);
    }

    pub fn send_encoded(
        &mut self,
        connections: &mut Connections,
        id: ConnectionId,
        frame: Vec<u8>,
    ) {
        self.frames[SigningLane::Batches as usize].push_back((id, Frame::Encoded(frame)));
        self.flush_frames(connections);
    }

    /// Without a `signature` the request is dropped, and the session's retry asks the HSM again.
    pub fn record_signature(
        &mut self,
        connections: &mut Connections,
        digest: Digest,
        signature: Option<Signature>,
    ) {
        match (self.signatures.get_mut(&digest), signature) {
            (Some(entry), Some(_)) => *entry = signature,
            _ => _ = self.signatures.remove(&digest),
        }
        self.flush_frames(connections);
    }

    /// Drops the waiting requests of batches for which `is_in_flight` is false, so that a late signature sends none.
    pub fn retain_batches(
        &mut self,
        connections: &mut Connections,
        is_in_flight: impl Fn(Digest) -> bool,
    ) {
        self.frames[SigningLane::Batches as usize].retain(|(_, frame)| match frame {
            Frame::Request(request) => is_in_flight(request.get_digest()),
            Frame::Encoded(_) => true,
        });
        self.flush_frames(connections);
    }

    /// Names the HSM as the cause of a timeout, if its last signature has failed or is overdue.
    pub fn explain_error(&self, error: ClientError) -> ClientError {
        let is_overdue = |time| time + MAX_SIGNATURE_DELAY <= self.origin.elapsed();
        let is_failing = self.is_batch_waiting() && self.batch_requested_at.is_some_and(is_overdue)
            || self
                .signer
                .get_device_key()
                .is_some_and(DeviceKey::is_failing);
        match error {
            ClientError::NotSent(NotSent::Timeout(_)) if is_failing => NotSent::Signer.into(),
            ClientError::OutcomeUnknown(OutcomeUnknown::Timeout { .. }) if is_failing => {
                OutcomeUnknown::Interrupted(NotSent::Signer).into()
            }
            _ => error,
        }
    }

    fn flush_frames(&mut self, connections: &mut Connections) {
        let is_expired =
            |entry: &mut (Duration, _)| entry.0 + REQUEST_LIFETIME <= self.origin.elapsed();
        while let Some((_, digest)) = self.request_times.pop_front_if(is_expired) {
            self.signatures.remove(&digest);
        }
        for frames in &mut self.frames {
            while let Some((id, frame)) = frames.front() {
                match frame {
                    Frame::Encoded(bytes) => _ = connections.send_frame(*id, bytes),
                    Frame::Request(request) => match self.signatures.get(&request.get_digest()) {
                        Some(None) => break,
                        Some(Some(signature)) => {
                            connections.send_frame(*id, &request.replace_signature(signature));
                        }
                        None => {}
                    },
                }
                frames.pop_front();
            }
        }
    }
}
