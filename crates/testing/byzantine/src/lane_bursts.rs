//! A leader that orders announced requests only periodically.
//!
//! It holds back the acknowledgements with which it asks for their bodies. Its heartbeats, echoes and
//! blocks stay on time, so only the lanes show the delay.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfield_protocol::time::convert_to_microseconds;
use heronfield_protocol::{PeerMessage, ReplicaIndex};

use super::history::MAX_ITEM_COUNT;

/// With 20 ms round trips, an announcement is late for less than half of this period.
pub(super) const LONG_PERIOD: Duration = Duration::from_millis(400);
/// With this period, no announcement is due for five vote delays.
pub(super) const SHORT_PERIOD: Duration = Duration::from_millis(50);

/// For each peer, the number of the current period and the acknowledgements that await its end.
#[derive(Debug, Default)]
pub(super) struct LaneBursts(BTreeMap<ReplicaIndex, (u64, Vec<PeerMessage>)>);

impl LaneBursts {
    pub(super) fn rewrite_message(
        &mut self,
        receiver: ReplicaIndex,
        mut message: PeerMessage,
        period: Duration,
    ) -> Vec<PeerMessage> {
        let (period_number, acknowledgements) = self.0.entry(receiver).or_default();
        match &mut message {
            PeerMessage::Acknowledgement { .. } if acknowledgements.len() < MAX_ITEM_COUNT => {
                acknowledgements.push(message);
                vec![]
            }
            PeerMessage::Heartbeat(heartbeat) => {
                heartbeat.complaint = None;
                let number = heartbeat.sent_at_us / convert_to_microseconds(period);
                let mut messages = vec![message];
                if std::mem::replace(period_number, number) != number {
                    messages.append(acknowledgements);
                }
                messages
            }
            PeerMessage::Suspect(_) => vec![],
            _ => vec![message],
        }
    }
}
