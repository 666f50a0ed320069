//! Carries the outputs of stages to other stages and to the network, and packets to stages.

use std::hash::Hash;
use std::time::Duration;

use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::{
    BankMessage, PeerMessage, RefusalReason, ReplicaIndex, StateCommand, StateEvent, decode_value,
    encode_value,
};
use heronfield_recovery::{OrderingAction, OrderingInput, Persisted};
use heronfield_state::{
    StageId, StateAction, StateInput, TransferMessage, route_command, route_peer_message,
};

use super::bank::{SESSION_ID, get_bank_id};
use super::network::{Channel, Frame, Packet, Route};
use super::process::{Stage, StageOutput};
use super::{Crash, NodeId, Simulation};

impl Simulation {
    pub(super) fn route_output(&mut self, machine: NodeId, output: StageOutput) {
        if !self.is_running(machine) {
            return;
        }
        match output {
            StageOutput::Admission(output) => {
                self.send_to_banks(machine, output.refusals);
                self.queue_ordering_input(machine, OrderingInput::Requests(output.requests));
            }
            StageOutput::Ordering(action) => self.route_ordering_action(machine, action),
            StageOutput::Wal(persisted) => self.release_signatures(machine, persisted),
            StageOutput::Verifier(result) => {
                self.queue_ordering_input(machine, OrderingInput::Verified(result));
            }
            StageOutput::State(action) => self.route_state_action(machine, action),
        }
    }

    pub(super) fn deliver_packet(&mut self, route: Route, packet: Packet) {
        if let Some(bank_index) = route.receiver.checked_sub(self.machines.len()) {
            return self.deliver_to_bank(bank_index, route.sender, packet);
        }
        if route.sender < self.machines.len() {
            return self.deliver_from_peer(route, packet);
        }
        let machine = route.receiver;
        let liar = self.machines[machine].liar.as_ref();
        if let Packet::Frame(Frame::Request(bank_id, frame)) = packet
            && liar.is_none_or(|liar| liar.accepts_bank(bank_id))
        {
            self.queue_input(machine, Stage::Admission, |process| {
                process.request_frames.push((bank_id, frame));
            });
        }
    }

    fn route_ordering_action(&mut self, machine: NodeId, action: OrderingAction) {
        match action {
            OrderingAction::Send { peer, message } => {
                self.observe_unreleased_message(machine, &message);
                self.send_to_peer(machine, peer, message);
            }
            OrderingAction::Broadcast(message) => {
                self.observe_unreleased_message(machine, &message);
                self.broadcast_message(machine, &message);
            }
            OrderingAction::Refuse(refusals) => self.send_to_banks(machine, refusals),
            OrderingAction::Verify(job) => self.queue_input(machine, Stage::Verifier, |process| {
                process.verification_jobs.push(job);
            }),
            OrderingAction::Wal(command) => self.queue_input(machine, Stage::Wal, |process| {
                process.wal_commands.push(*command);
            }),
            OrderingAction::State(mut command) => {
                match &mut command {
                    StateCommand::Execute { block, .. } => {
                        self.invariants
                            .check_execution(machine, block, &mut self.coverage);
                        self.alter_block_if_scheduled(machine, block);
                    }
                    StateCommand::Synchronize { .. } => {
                        self.coverage.count_path("state_synchronization");
                    }
                    StateCommand::Stable(_) => {}
                }
                let (stage_id, input) = route_command(command);
                self.queue_state_input(machine, stage_id, input);
            }
            OrderingAction::Exit => {
                self.coverage.count_path("graceful_exit");
                self.crash_replica(machine, Crash::Kill);
            }
        }
    }

    fn route_state_action(&mut self, machine: NodeId, action: StateAction) {
        match action {
            StateAction::Stage(stage_id, input) => self.queue_state_input(machine, stage_id, input),
            StateAction::Event(event) => {
                if !matches!(event, StateEvent::Executed { .. } | StateEvent::Progress(_)) {
                    tracing::debug!(?event);
                }
                if matches!(event, StateEvent::Unavailable) {
                    self.coverage.count_path("state_unavailable");
                }
                self.invariants.check_state_event(machine, &event);
                self.queue_ordering_input(machine, OrderingInput::State(event));
            }
            StateAction::Replies(replies) => self.send_to_banks(machine, replies),
            StateAction::Peer { receiver, message } => {
                self.send_transfer_message(machine, receiver, message);
            }
            StateAction::Archive(_) => {}
            StateAction::Count(counter) => self.coverage.count_path(counter.get_name()),
            // Every simulated bank keeps its first key, so it may always connect.
            StateAction::BankKeys(_) => {}
            // No simulated bank subscribes.
            StateAction::Publish(..) => {}
        }
    }

    fn queue_state_input(&mut self, machine: NodeId, stage_id: StageId, input: StateInput) {
        if stage_id == StageId::Query {
            self.invariants.record_query_input(machine);
        }
        self.queue_input(machine, Stage::State(stage_id), |process| {
            process.state_inputs[stage_id as usize].push_back(input);
        });
    }

    /// Observes a message that ordering sends without waiting for the WAL.
    fn observe_unreleased_message(&mut self, machine: NodeId, message: &PeerMessage) {
        self.observe_block(message);
        if let PeerMessage::Proposal(proposal) = message {
            self.invariants
                .check_proposal(machine, proposal.block.get_ref());
        }
        match message.get_statement() {
            Some(statement) => self.invariants.check_resend(machine, &statement),
            None => self.coverage.count_message(message),
        }
    }

    fn observe_block(&mut self, message: &PeerMessage) {
        if let PeerMessage::Proposal(proposal) = message {
            self.invariants.record_block(&proposal.block);
        }
    }

    fn release_signatures(&mut self, machine: NodeId, persisted: Persisted) {
        for message in persisted.get_messages() {
            let Some(statement) = message.get_statement() else {
                continue;
            };
            tracing::debug!(?statement, "signed");
            encode_value(&statement).hash(&mut self.trace);
            self.last_signer = machine;
            let release = self.invariants.check_release(machine, statement, self.now);
            self.coverage
                .count_release(release, message, &self.keys.committee);
            self.broadcast_message(machine, message);
        }
        self.queue_ordering_input(machine, OrderingInput::Persisted(persisted));
    }

    fn broadcast_message(&mut self, machine: NodeId, message: &PeerMessage) {
        for peer in self.keys.committee.list_replicas() {
            self.send_to_peer(machine, peer, message.clone());
        }
    }

    fn find_connection(&self, machine: NodeId, key: (Channel, ReplicaIndex)) -> Option<NodeId> {
        let process = self.machines[machine].process.as_ref()?;
        process.connections.get(&key).copied()
    }

    fn send_to_peer(&mut self, machine: NodeId, peer: ReplicaIndex, message: PeerMessage) {
        let Some(receiver) = self.find_connection(machine, (Channel::Consensus, peer)) else {
            return;
        };
        let messages = match &mut self.machines[machine].liar {
            Some(liar) => liar.rewrite_peer_message(peer, message),
            None => vec![(Duration::ZERO, message)],
        };
        for (delay, message) in messages {
            self.observe_block(&message);
            let filter = self.message_filter.as_mut();
            if filter.is_none_or(|filter| filter(machine, receiver, &message)) {
                tracing::trace!(receiver, ?message);
                // The only message that its encoding changes.
                let frame = Frame::Peer(match message {
                    PeerMessage::InlineRequests(_) => decode_value(&encode_value(&message))
                        .expect("the requests are those of one block"),
                    _ => message,
                });
                self.network.send_frame(machine, receiver, frame, delay);
            }
        }
    }

    fn send_transfer_message(
        &mut self,
        machine: NodeId,
        peer: ReplicaIndex,
        message: TransferMessage,
    ) {
        let receiver = self.find_connection(machine, (Channel::Transfer, peer));
        let message = match &mut self.machines[machine].liar {
            Some(liar) => liar.rewrite_transfer_message(message),
            None => Some((Duration::ZERO, message)),
        };
        if let Some((receiver, (delay, message))) = receiver.zip(message) {
            let frame = Frame::Transfer(encode_value(&message));
            self.network.send_frame(machine, receiver, frame, delay);
        }
    }

    fn send_to_banks(&mut self, machine: NodeId, messages: Vec<AddressedMessage>) {
        for addressed in messages {
            match &addressed.message {
                BankMessage::Reply(reply) => self.invariants.check_reply(machine, reply),
                BankMessage::Refusal {
                    reason: RefusalReason::NotReady,
                    ..
                } => self.coverage.count_path("not_ready_refusal"),
                BankMessage::Refusal { .. } => {}
            }
            let mut bank_indexes = 0..self.banks.len();
            let bank_index = bank_indexes.find(|&index| get_bank_id(index) == addressed.bank_id);
            let message = match &mut self.machines[machine].liar {
                Some(liar) => liar.rewrite_bank_message(addressed.message),
                None => Some(addressed.message),
            };
            if let Some((bank_index, message)) = bank_index.zip(message)
                && addressed.session_id == SESSION_ID
            {
                let (receiver, frame) = (self.get_bank_node(bank_index), Frame::Reply(message));
                self.network
                    .send_frame(machine, receiver, frame, Duration::ZERO);
            }
        }
    }

    /// Delivers a packet from another machine. A peer's new connection replaces its old one.
    fn deliver_from_peer(&mut self, route: Route, packet: Packet) {
        let (machine, peer) = (route.receiver, self.machines[route.sender].index);
        let Some(process) = &mut self.machines[machine].process else {
            return;
        };
        let key = (route.channel, peer);
        let input = match packet {
            Packet::Opened => {
                process.connections.insert(key, route.sender);
                OrderingInput::PeerConnected(peer)
            }
            _ if process.connections.get(&key) != Some(&route.sender) => return,
            Packet::Closed => {
                process.connections.remove(&key);
                OrderingInput::PeerDisconnected(peer)
            }
            Packet::Frame(frame) => return self.deliver_peer_frame(machine, peer, frame),
        };
        if route.channel == Channel::Consensus {
            self.queue_ordering_input(machine, input);
        }
    }

    fn deliver_peer_frame(&mut self, machine: NodeId, sender: ReplicaIndex, frame: Frame) {
        match frame {
            Frame::Peer(message) => {
                if let Some(message) = self.filter_inbound_message(machine, sender, message) {
                    self.queue_ordering_input(machine, OrderingInput::Peer { sender, message });
                }
            }
            Frame::Transfer(frame) => {
                if let Some((stage_id, input)) = route_peer_message(sender, &frame) {
                    self.queue_state_input(machine, stage_id, input);
                }
            }
            Frame::Request(..) | Frame::Reply(_) => unreachable!("only bank links carry these"),
        }
    }

    fn filter_inbound_message(
        &mut self,
        machine_id: NodeId,
        sender: ReplicaIndex,
        mut message: PeerMessage,
    ) -> Option<PeerMessage> {
        let is_sender_honest = !self.machines[usize::from(sender)].is_byzantine;
        let machine = &mut self.machines[machine_id];
        if machine.is_byzantine {
            crate::lies::hide_own_signatures(&mut message, machine.index);
        } else if let PeerMessage::HandshakeResponse(response) = &message
            && is_sender_honest
            && self
                .invariants
                .record_witnesses(machine_id, &response.witnessed)
        {
            self.coverage.count_path("loss_reported_by_peer");
        }
        match &mut machine.liar {
            Some(liar) => liar.filter_inbound_message(sender, message),
            None => Some(message),
        }
    }
}
