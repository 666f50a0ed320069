//! Byzantine behaviors against the lanes, the leader monitor and the handover policy.

use std::time::Duration;

use heronfield_protocol::peer_message::ComplaintSeverity;
use heronfield_protocol::time::convert_to_microseconds;
use heronfield_protocol::{
    BankId, Digest, PeerMessage, ReplicaIndex, Request, RequestHeader, Route, SessionId, Suspect,
    Timestamp,
};
use rand::RngExt;

use super::{ByzantineReplica, Delayed};

/// The delay of [`super::ByzantineBehavior::ThrottleLanes`]. An acknowledgement and a proposal together meet the deadline.
const LANE_DELAY: Duration = Duration::from_millis(90);
/// What [`super::ByzantineBehavior::SkewRoundTrips`] adds to a round trip.
const EXTRA_ROUND_TRIP_US: u64 = 500_000;
/// What [`super::ByzantineBehavior::WithholdProposals`] reports. It lets the slowest honest peer set the vote delay.
const OVERSTATED_SYNC_TIME_US: u64 = 400_000;
/// The unknown digests in one announcement. The lane window of 31 replicas allows this many.
const FLOOD_DIGEST_COUNT: usize = 256;
const FLOOD_REQUEST_LIFETIME: Duration = Duration::from_secs(10);

impl ByzantineReplica {
    pub(super) fn accuse_leader(&self, mut message: PeerMessage) -> Vec<PeerMessage> {
        match &mut message {
            PeerMessage::Heartbeat(heartbeat) => {
                (heartbeat.complaint, heartbeat.sync_time_us) =
                    (Some(ComplaintSeverity::Faulty), 0);
                heartbeat.prepared = None;
                let suspect = self.signer.sign_statement(Suspect(heartbeat.view));
                return vec![message, PeerMessage::Suspect(suspect)];
            }
            PeerMessage::Acknowledgement {
                missing_indexes, ..
            } => missing_indexes.clear(),
            PeerMessage::Prepare(_) | PeerMessage::Commit(_) | PeerMessage::FastVote(_) => {
                return vec![];
            }
            _ => {}
        }
        vec![message]
    }

    pub(super) fn skew_round_trips(
        &mut self,
        receiver: ReplicaIndex,
        mut message: PeerMessage,
    ) -> PeerMessage {
        match &mut message {
            PeerMessage::Heartbeat(heartbeat) => {
                self.view = heartbeat.view;
                heartbeat.complaint = Some(ComplaintSeverity::Faulty);
            }
            PeerMessage::HeartbeatEcho(sent_at_us) => {
                let leaders = [self.view, self.view.get_next()]
                    .map(|view| self.signer.committee.get_leader(view));
                *sent_at_us = match leaders.contains(&receiver) {
                    true => sent_at_us.saturating_sub(EXTRA_ROUND_TRIP_US),
                    false => u64::MAX,
                };
            }
            _ => {}
        }
        message
    }

    pub(super) fn flood_lanes(&mut self, mut message: PeerMessage) -> Vec<PeerMessage> {
        match &mut message {
            PeerMessage::Acknowledgement {
                missing_indexes, ..
            } => *missing_indexes = (0..).take(FLOOD_DIGEST_COUNT).collect(),
            PeerMessage::Heartbeat(_) => {
                let announcement = PeerMessage::Announcement {
                    committed_until: Timestamp(u64::MAX),
                    number: self.random.random(),
                    digests: vec![Digest(self.random.random()); FLOOD_DIGEST_COUNT],
                };
                let requests = PeerMessage::Requests(vec![self.forge_request(1)]);
                return vec![message, announcement, requests];
            }
            _ => {}
        }
        vec![message]
    }

    /// Ordering accepts any key for a `bank_id`. Only execution checks that it is the bank's.
    pub(super) fn forge_request(&mut self, operation_count: u16) -> Request {
        let header = RequestHeader {
            bank_id: BankId(1),
            public_key: self.signer.key.get_public_key(),
            session_id: SessionId(0),
            route: Route::BROADCAST,
            nonce: self.random.random(),
            expires_at: self.calendar_time.saturating_add(FLOOD_REQUEST_LIFETIME),
            operation_count,
        };
        let cluster_id = self.signer.committee.get_cluster_id();
        Request::build_signed(header, &[], cluster_id, &self.signer.key)
            .expect("the size and operation_count are within their limits")
    }
}

pub(super) fn overstate_delays(mut message: PeerMessage) -> Option<PeerMessage> {
    match &mut message {
        PeerMessage::Heartbeat(heartbeat) => {
            (heartbeat.complaint, heartbeat.sync_time_us) = (None, u64::MAX);
        }
        PeerMessage::HeartbeatEcho(sent_at_us) => *sent_at_us = 0,
        PeerMessage::Acknowledgement { .. } | PeerMessage::Suspect(_) => return None,
        _ => {}
    }
    Some(message)
}

pub(super) fn delay_within_deadline(mut message: PeerMessage) -> Delayed<PeerMessage> {
    if let PeerMessage::Heartbeat(heartbeat) = &mut message {
        // The Byzantine replica's own stages would otherwise measure the delay and hand over.
        heartbeat.sent_at_us += convert_to_microseconds(LANE_DELAY);
    }
    (LANE_DELAY, message)
}

pub(super) fn withhold_proposals(mut message: PeerMessage) -> Option<PeerMessage> {
    match &mut message {
        PeerMessage::Heartbeat(heartbeat) => {
            (heartbeat.complaint, heartbeat.sync_time_us) = (None, OVERSTATED_SYNC_TIME_US);
        }
        PeerMessage::HeartbeatEcho(_) => {}
        _ => return None,
    }
    Some(message)
}
