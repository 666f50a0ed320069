//! Wrong data for peers that catch up, and wrong replies for banks.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use heronfield_protocol::activity::PageEntries;
use heronfield_protocol::authenticator::AUTHENTICATOR_BYTES;
use heronfield_protocol::outcome::{Detail, decode_outcomes, encode_outcomes};
use heronfield_protocol::peer_message::LatestCertificates;
use heronfield_protocol::request::MAX_REQUEST_OPERATIONS;
use heronfield_protocol::{
    Height, InlineRequests, PeerMessage, ReplicaIndex, Reply, Request, ResultCode, Signature,
    decode_value, encode_value,
};
use heronfield_state::TransferMessage;
use rand::{Rng, RngExt};

use super::{ByzantineReplica, Delayed};

const MIN_OUTCOME_BYTES: usize = 3;

/// Flips a bit, or overwrites up to eight bytes with 0xFF, which makes a length or an index huge.
fn corrupt_bytes(bytes: &mut [u8], random: &mut impl Rng) {
    if bytes.is_empty() {
        return;
    }
    // Lengths and indexes are mostly near the start.
    let max_offset = [bytes.len(), bytes.len().min(32)][random.random_range(0..2)];
    let rest = &mut bytes[random.random_range(0..max_offset)..];
    if random.random() {
        rest[0] ^= 1 << random.random_range(0..8);
    } else {
        rest.iter_mut().take(8).for_each(|byte| *byte = 0xFF);
    }
}

/// Corrupts the encoding of `value`, and returns the result if it still decodes.
pub fn corrupt_encoding<T: BorshSerialize + BorshDeserialize>(
    value: &T,
    random: &mut impl Rng,
) -> Option<T> {
    let mut bytes = encode_value(value);
    corrupt_bytes(&mut bytes, random);
    decode_value(&bytes).ok()
}

/// Returns a reply with other outcomes. It depends only on `reply`, so that Byzantine replicas agree.
pub fn falsify_reply(reply: Reply) -> Reply {
    // The payload does not state its number of outcomes, but only the right number decodes.
    let max_count = (reply.payload.len() / MIN_OUTCOME_BYTES).min(MAX_REQUEST_OPERATIONS);
    let mut counts = (1..=max_count).rev();
    let outcomes = counts.find_map(|count| decode_outcomes(&reply.payload, count).ok());
    let mut outcomes = outcomes.unwrap_or_default();
    for outcome in &mut outcomes {
        match (&mut outcome.detail, outcome.result) {
            (Detail::Account(account), _) => account.balance.0 ^= 1 << 20,
            (Detail::Page(page), _) if !page.entries.is_empty() => {
                page.entries = PageEntries::default()
            }
            (Detail::Statement(start), _) => start.opening_balance.0 ^= 1 << 20,
            (_, ResultCode::Ok) => outcome.result = ResultCode::InsufficientFunds,
            _ => outcome.result = ResultCode::Ok,
        }
    }
    Reply {
        payload: encode_outcomes(&outcomes).into(),
        ..reply
    }
}

/// Returns `request` with the same digest, an invalid signature and, with `mac_probability`, invalid MACs.
pub(super) fn invalidate_signature(
    request: &Request,
    mac_probability: f64,
    random: &mut impl Rng,
) -> Request {
    let mut bytes = request.as_bytes().to_vec();
    let authenticator_count = request.get_header().route.get_authenticator_count();
    let authenticators_offset = bytes.len() - authenticator_count * AUTHENTICATOR_BYTES;
    bytes[authenticators_offset - size_of::<Signature>()] ^= 1;
    if random.random_bool(mac_probability) {
        bytes[authenticators_offset..].fill(0);
    }
    Request::parse_bytes(bytes).expect("the header and the size are unchanged")
}

impl ByzantineReplica {
    /// Breaks the signature of a commit, fast or checkpoint vote, or withholds the vote from `receiver`.
    pub(super) fn invalidate_vote(
        &self,
        receiver: ReplicaIndex,
        mut message: PeerMessage,
    ) -> Option<PeerMessage> {
        let signature = match &mut message {
            PeerMessage::Commit(vote) => &mut vote.signature,
            PeerMessage::FastVote(vote) => &mut vote.signature,
            PeerMessage::Checkpoint(vote) => &mut vote.signature,
            _ => return Some(message),
        };
        signature.0[0] ^= 1;
        // Colluding Byzantine replicas choose the same receivers, so that only those see a quorum.
        Some(message).filter(|_| receiver.0.is_multiple_of(2))
    }

    /// Falsifies what a peer uses to catch up by blocks.
    pub(super) fn corrupt_served_data(&mut self, mut message: PeerMessage) -> Option<PeerMessage> {
        match &mut message {
            PeerMessage::Bodies { requests, .. }
            | PeerMessage::Requests(requests)
            | PeerMessage::ReportedBlock { requests, .. }
            | PeerMessage::InlineRequests(InlineRequests { requests, .. })
                if self.random.random() =>
            {
                for request in requests {
                    *request = invalidate_signature(request, 0.3, &mut self.random);
                }
            }
            PeerMessage::Blocks { .. }
            | PeerMessage::Bodies { .. }
            | PeerMessage::ReportedBlock { .. } => {
                let corrupted = corrupt_encoding(&message, &mut self.random);
                return corrupted.filter(|_| self.random.random());
            }
            PeerMessage::Heartbeat(heartbeat) => {
                heartbeat.tail_start = Height([0, u64::MAX][self.random.random_range(0..2)]);
                self.falsify_certificates(&mut heartbeat.certificates);
            }
            PeerMessage::HandshakeResponse(response) => {
                self.falsify_certificates(&mut response.certificates);
            }
            _ => {}
        }
        Some(message)
    }

    /// Substitutes genuine old certificates, or forged ones that are far ahead.
    fn falsify_certificates(&mut self, certificates: &mut LatestCertificates) {
        let oldest = self
            .oldest_certificates
            .get_or_insert_with(|| certificates.clone());
        if self.random.random() {
            certificates.clone_from(oldest);
            return;
        }
        if let Some(commit) = &mut certificates.commit {
            commit.statement.0.height.0 += 1 << 40;
        }
        if let Some(fast) = &mut certificates.fast {
            fast.statement.0.height.0 += 1 << 40;
        }
        if let Some(stable) = &mut certificates.stable {
            stable.statement.number += 1 << 40;
            stable.statement.block.height.0 += 1 << 40;
        }
    }

    /// Falsifies, delays or withholds one piece of a state transfer.
    pub(super) fn corrupt_response(
        &mut self,
        mut message: TransferMessage,
    ) -> Option<Delayed<TransferMessage>> {
        let random = &mut self.random;
        let old_payload = match self.old_responses.choose_item(random) {
            Some(TransferMessage::Response { payload, .. }) => payload.clone(),
            _ => None,
        };
        self.old_responses.add_item(message.clone(), random);
        let mut delay = Duration::ZERO;
        if let TransferMessage::Response { payload, .. } = &mut message {
            let mut bytes = payload.take().unwrap_or_default().to_vec();
            match random.random_range(0..8) {
                0 => return None,
                1 => delay = Duration::from_millis(random.random_range(100..2_000)),
                2 => bytes.truncate(random.random_range(0..=bytes.len())),
                3 => bytes.extend_from_within(..bytes.len().min(128)),
                4 => bytes = old_payload.unwrap_or_default().to_vec(),
                _ => corrupt_bytes(&mut bytes, random),
            }
            *payload = Some(bytes.into());
        }
        Some((delay, message))
    }
}
