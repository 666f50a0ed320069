//! Records, blocks and rewrites the frames of one replica.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use heronfield_byzantine::{Liar, Lie};
use heronfield_checker::MessageWriter;
use heronfield_protocol::{
    Committee, PeerMessage, ReplicaIndex, SigningKey, decode_value, encode_value,
};
use heronfield_replica::{Endpoint, TrafficFilter};
use parking_lot::Mutex;

use super::settings::SharedSettings;

const OWN_FRAME: &str = "the replica sends only valid encodings";

/// The filter of the testkit's replica.
pub(super) struct FaultyTraffic {
    pub settings: Arc<SharedSettings>,
    pub messages: MessageWriter,
    pub committee: Committee,
    pub index: ReplicaIndex,
    pub consensus_seed: [u8; 32],
    pub liar: Mutex<Option<(Lie, Liar)>>,
}

impl FaultyTraffic {
    /// Calls `action` with the liar for the current lie, if one is set.
    fn use_liar<T>(&self, action: impl FnOnce(&mut Liar) -> T) -> Option<T> {
        let lie = self.settings.load().lie?;
        let mut current = self.liar.lock();
        current.take_if(|(old_lie, _)| *old_lie != lie);
        let (_, liar) = current.get_or_insert_with(|| {
            let key = SigningKey::from_seed(self.consensus_seed);
            (
                lie,
                Liar::new(lie, self.committee.clone(), self.index, key, rand::random()),
            )
        });
        Some(action(liar))
    }

    fn filter_peer_message(&self, sender: ReplicaIndex, message: PeerMessage) -> bool {
        self.messages
            .record_message(sender, &message)
            .expect("the message log must be complete");
        // A filter cannot edit an inbound frame, so it drops one that the liar would edit.
        self.use_liar(|liar| liar.filter_inbound_message(sender, message.clone()) == Some(message))
            .unwrap_or(true)
    }
}

impl TrafficFilter for FaultyTraffic {
    fn filter_inbound(&self, sender: Endpoint, frame: &[u8]) -> bool {
        match sender {
            Endpoint::Consensus(peer) => {
                decode_value(frame).map_or(true, |message| self.filter_peer_message(peer, message))
            }
            Endpoint::Bank(bank_id, _) => self
                .use_liar(|liar| liar.accepts_bank(bank_id))
                .unwrap_or(true),
            Endpoint::StateTransfer(_) | Endpoint::Status | Endpoint::Archive(_) => true,
        }
    }

    fn filter_outbound(
        &self,
        receiver: Endpoint,
        frame: Bytes,
        output: &mut Vec<(Duration, Bytes)>,
    ) {
        let first_index = output.len();
        let rewritten = self.use_liar(|liar| match receiver {
            Endpoint::Consensus(peer) => {
                let messages =
                    liar.rewrite_peer_message(peer, decode_value(&frame).expect(OWN_FRAME));
                output.extend(
                    messages
                        .iter()
                        .map(|(delay, message)| (*delay, encode_value(message).into())),
                );
            }
            Endpoint::StateTransfer(_) => {
                let message = liar.rewrite_transfer_message(decode_value(&frame).expect(OWN_FRAME));
                output
                    .extend(message.map(|(delay, message)| (delay, encode_value(&message).into())));
            }
            Endpoint::Bank(..) => {
                let message = liar.rewrite_bank_message(decode_value(&frame).expect(OWN_FRAME));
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
