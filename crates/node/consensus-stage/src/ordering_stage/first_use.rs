//! Exchanges the messages of [the first use of a key](FirstUseClaim), as a new voter or as a witness.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfield_consensus::Consensus;
use heronfield_protocol::peer_message::FirstUse;
use heronfield_protocol::{PeerMessage, ReplicaIndex};
use heronfield_safety::FirstUseClaim;

use crate::OrderingAction;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug)]
pub(super) struct FirstUses {
    /// This replica's claim, until it is granted or the replica has passed a fence.
    claim: Option<FirstUseClaim>,
    /// When the claim is sent again. `None` until its nonce is durable.
    next_claim_at: Option<Duration>,
    /// The answer to each new voter that has claimed; `None` until it is durable. So each costs one append.
    answers: BTreeMap<ReplicaIndex, Option<FirstUse>>,
    messages: Vec<(ReplicaIndex, PeerMessage)>,
}

impl FirstUses {
    pub fn new(consensus: &mut Consensus, fresh_nonce: u64) -> Self {
        Self {
            claim: consensus.start_claim(fresh_nonce),
            next_claim_at: None,
            answers: BTreeMap::new(),
            messages: Vec::new(),
        }
    }

    /// Returns the claim for whose answers the start-up handshake must wait.
    pub fn get_unanswered_claim(&self, consensus: &Consensus) -> Option<&FirstUseClaim> {
        let claim = self.claim.as_ref();
        claim.filter(|claim| !claim.is_answered() && consensus.get_record().is_lost())
    }

    /// Forgets the answers that a detected loss of the record has discarded before their sync.
    pub fn discard_withheld_answers(&mut self) {
        self.answers.retain(|_, answer| answer.is_some());
    }

    /// Notes the messages that a sync has released, and that the runtime has broadcast.
    pub fn record_released(&mut self, messages: &[PeerMessage], now: Duration) {
        for message in messages {
            match message {
                PeerMessage::FirstUseClaim { .. } => {
                    self.next_claim_at = Some(now + RETRY_INTERVAL)
                }
                PeerMessage::FirstUse(answer) => {
                    _ = self.answers.insert(answer.replica, Some(*answer))
                }
                _ => {}
            }
        }
    }

    /// Sends a durable claim again at the next flush.
    pub fn repeat_claim(&mut self) {
        self.next_claim_at = self.next_claim_at.and(Some(Duration::ZERO));
    }

    pub fn handle_claim(&mut self, sender: ReplicaIndex, nonce: u64, consensus: &mut Consensus) {
        match self.answers.get(&sender) {
            Some(answer) => self
                .messages
                .extend(answer.map(|answer| (sender, PeerMessage::FirstUse(answer)))),
            None if consensus.get_committee().requires_first_use(sender) => {
                self.answers.insert(sender, None);
                consensus.witness_claim(sender, nonce);
            }
            None => {}
        }
    }

    /// Returns `true` once, when `answer` has made the record complete.
    pub fn handle_answer(
        &mut self,
        sender: ReplicaIndex,
        answer: FirstUse,
        consensus: &mut Consensus,
    ) -> bool {
        let granted_claim = self.claim.take_if(|claim| {
            claim.record_answer(sender, answer);
            consensus.accept_claim(claim)
        });
        granted_claim.is_some()
    }

    pub fn flush_messages(
        &mut self,
        consensus: &Consensus,
        now: Duration,
        actions: &mut Vec<OrderingAction>,
    ) {
        self.claim.take_if(|_| !consensus.get_record().is_fenced());
        if let Some(claim) = &self.claim
            && self.next_claim_at.is_some_and(|due_at| now >= due_at)
        {
            self.next_claim_at = Some(now + RETRY_INTERVAL);
            let witnesses = claim.list_pending_witnesses();
            self.messages
                .extend(witnesses.map(|witness| (witness, claim.get_message().clone())));
        }
        let messages = self.messages.drain(..);
        actions.extend(messages.map(|(peer, message)| OrderingAction::Send { peer, message }));
    }
}
