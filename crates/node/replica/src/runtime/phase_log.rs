//! Logs the steps of each block and of the [sampled](is_sampled) requests through a replica.

use std::time::{Duration, Instant};

use heronfield_pipeline::CommittedBlock;
use heronfield_protocol::phase_log::{TARGET, is_sampled};
use heronfield_protocol::{BankMessage, PeerMessage, VerifiedRequest};
use tracing::{Level, enabled, trace};

fn is_enabled() -> bool {
    enabled!(target: TARGET, Level::TRACE)
}

/// Ordering has received `requests`, which a bank loop has read at `read_at`.
pub(super) fn log_admission(requests: &[VerifiedRequest], read_at: Instant) {
    if is_enabled() {
        let digests = requests.iter().map(|request| request.get_digest());
        for digest in digests.filter(|&digest| is_sampled(digest)) {
            let admission_us = read_at.elapsed().as_micros();
            trace!(target: TARGET, ?digest, admission_us, "admitted");
        }
    }
}

/// This replica has sent `message` if `is_sent`, and otherwise received it.
pub(super) fn log_peer_message(message: &PeerMessage, is_sent: bool) {
    match (message, is_sent) {
        (PeerMessage::Proposal(proposal), true) => {
            trace!(target: TARGET, height = proposal.block.height.0, "proposed")
        }
        (PeerMessage::Proposal(proposal), false) => {
            trace!(target: TARGET, height = proposal.block.height.0, "received")
        }
        (PeerMessage::Prepare(vote), true) => {
            trace!(target: TARGET, height = vote.statement.0.height.0, "voted")
        }
        _ => {}
    }
}

pub(super) fn log_sync(duration: Duration) {
    trace!(target: TARGET, sync_us = duration.as_micros(), "synced");
}

pub(super) fn log_commit(block: &CommittedBlock) {
    if is_enabled() {
        let digests = block.requests.iter().map(|request| request.get_digest());
        let digests = Vec::from_iter(digests.filter(|&digest| is_sampled(digest)));
        trace!(target: TARGET, height = block.block.height.0, ?digests, "committed");
    }
}

/// The execution stage has finished a step with replies. It has logged the start of each block itself.
pub(super) fn log_execution() {
    trace!(target: TARGET, "executed");
}

/// A bank loop writes `message`.
pub(super) fn log_reply(message: &BankMessage) {
    if let BankMessage::Reply(reply) = message
        && is_sampled(reply.request_digest)
    {
        trace!(target: TARGET, digest = ?reply.request_digest, "replied");
    }
}
