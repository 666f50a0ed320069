//! Records, blocks and rewrites the frames of one replica.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use heronfield_byzantine::{ByzantineBehavior, ByzantineReplica};
use heronfield_checker::MessageWriter;
use heronfield_protocol::{
    Committee, PeerMessage, ReplicaIndex, SigningKey, decode_value, encode_value,
};
use heronfield_replica::{Endpoint, TrafficFilter};
use parking_lot::Mutex;

use super::next_version::NextMessage;
use super::settings::SharedSettings;

/// No larger frame is a [`PeerMessage::Epoch`].
const MAX_ANNOUNCEMENT_BYTES: usize = 8;
const OWN_FRAME: &str = "the replica sends only valid encodings";

/// The filter of the testkit's replica.
pub(super) struct FaultyTraffic {
    pub settings: Arc<SharedSettings>,
    pub messages: MessageWriter,
    /// Returns the newest committee that the replica has stored.
    pub read_committee: Box<dyn Fn() -> Committee + Send + Sync>,
    /// The epoch that the replica has last announced.
    pub epoch: AtomicU32,
    pub next_message: Option<NextMessage>,
    pub index: ReplicaIndex,
    pub consensus_seed: [u8; 32],
    pub byzantine_replica: Mutex<Option<((ByzantineBehavior, u32), ByzantineReplica)>>,
}

impl FaultyTraffic {
    /// Calls `action` with the Byzantine replica for the current Byzantine behavior and epoch, if one is set.
    fn use_byzantine_replica<T>(
        &self,
        action: impl FnOnce(&mut ByzantineReplica) -> T,
    ) -> Option<T> {
        let behavior = self.settings.load().behavior?;
        let mut current = self.byzantine_replica.lock();
        let setting = (behavior, self.epoch.load(Ordering::Relaxed));
        current.take_if(|(old_setting, _)| *old_setting != setting);
        let (_, byzantine_replica) = current.get_or_insert_with(|| {
            let key = SigningKey::from_seed(self.consensus_seed);
            (
                setting,
                ByzantineReplica::new(
                    behavior,
                    (self.read_committee)(),
                    self.index,
                    key,
                    rand::random(),
                ),
            )
        });
        Some(action(byzantine_replica))
    }

    fn filter_peer_message(&self, sender: ReplicaIndex, message: PeerMessage) -> bool {
        self.messages
            .record_message(sender, &message)
            .expect("the message log must be complete");
        // A filter cannot edit an inbound frame, so it drops one that the Byzantine replica would edit.
        self.use_byzantine_replica(|byzantine_replica| {
            byzantine_replica.filter_inbound_message(sender, message.clone()) == Some(message)
        })
        .unwrap_or(true)
    }
}

impl TrafficFilter for FaultyTraffic {
    fn filter_inbound(&self, sender: Endpoint, frame: &[u8]) -> bool {
        match sender {
            Endpoint::Consensus(peer)
                if self
                    .next_message
                    .as_ref()
                    .is_some_and(|message| message.receive_frame(peer, frame)) =>
            {
                false
            }
            Endpoint::Consensus(peer) => {
                decode_value(frame).map_or(true, |message| self.filter_peer_message(peer, message))
            }
            Endpoint::Bank(bank_id, _) => self
                .use_byzantine_replica(|byzantine_replica| byzantine_replica.accepts_bank(bank_id))
                .unwrap_or(true),
            Endpoint::StateTransfer(_) | Endpoint::Status | Endpoint::Archive(_) => true,
        }
    }

    fn filter_outbound(
        &self,
        receiver: Endpoint,
        wire_version: u16,
        frame: Bytes,
        output: &mut Vec<(Duration, Bytes)>,
    ) {
        let first_index = output.len();
        if let Endpoint::Consensus(_) = receiver {
            if frame.len() <= MAX_ANNOUNCEMENT_BYTES
                && let Ok(PeerMessage::Epoch(epoch)) = decode_value(&frame)
            {
                self.epoch.store(epoch.0, Ordering::Relaxed);
            }
            let next_frame = self
                .next_message
                .as_ref()
                .and_then(|message| message.build_frame(wire_version));
            output.extend(next_frame.map(|frame| (Duration::ZERO, frame)));
        }
        let rewritten = self.use_byzantine_replica(|byzantine_replica| match receiver {
            Endpoint::Consensus(peer) => {
                let messages = byzantine_replica
                    .rewrite_peer_message(peer, decode_value(&frame).expect(OWN_FRAME));
                output.extend(
                    messages
                        .iter()
                        .map(|(delay, message)| (*delay, encode_value(message).into())),
                );
            }
            Endpoint::StateTransfer(_) => {
                let message = byzantine_replica
                    .rewrite_transfer_message(decode_value(&frame).expect(OWN_FRAME));
                output
                    .extend(message.map(|(delay, message)| (delay, encode_value(&message).into())));
            }
            Endpoint::Bank(..) => {
                let message =
                    byzantine_replica.rewrite_bank_message(decode_value(&frame).expect(OWN_FRAME));
                output
                    .extend(message.map(|message| (Duration::ZERO, encode_value(&message).into())));
            }
            Endpoint::Status | Endpoint::Archive(_) => output.push((Duration::ZERO, frame.clone())),
        });
        if rewritten.is_none() {
            output.push((Duration::ZERO, frame));
        }
        if receiver != Endpoint::Status {
            let send_delay = self.settings.load().send_delay;
            for (delay, _) in &mut output[first_index..] {
                *delay += send_delay;
            }
        }
    }

    fn is_link_blocked(&self, endpoint: Endpoint) -> bool {
        endpoint != Endpoint::Status && self.settings.load().is_isolated
    }
}
