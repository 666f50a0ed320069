//! Carries the outputs of stages to other stages and to the network, and packets to stages.

use std::hash::Hash;
use std::time::Duration;

use heronfield_admission::{
    Charge, ConnectionTable, OperationLimit, can_queue_peer_message, can_queue_transfer_message,
    get_bank_loop_index,
};
use heronfield_checker::ViolationKind;
use heronfield_consensus_stage::{OrderingAction, OrderingInput, Persisted};
use heronfield_pipeline::{StateCommand, StateEvent};
use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::credit::Allowance;
use heronfield_protocol::peer_message::{ComplaintSeverity, MAX_PEER_MESSAGE_BYTES};
use heronfield_protocol::status::Phase;
use heronfield_protocol::{
    BankId, BankMessage, Delivery, PeerMessage, RefusalReason, ReplicaIndex, Request, decode_value,
    encode_value,
};
use heronfield_state::{
    BankKeys, StageId, StateAction, StateInput, TransferMessage, route_command, route_peer_message,
};

use super::bank_loop::BankLoopInput;
use super::network::{Channel, Frame, Packet, Route};
use super::process::{Process, Stage, StageOutput};
use super::{Crash, NodeId, Simulation};

impl Simulation {
    pub(super) fn route_output(&mut self, machine: NodeId, output: StageOutput) {
        if !self.is_running(machine) {
            return;
        }
        match output {
            StageOutput::Requests(requests, charge) => {
                self.queue_input(machine, Stage::Ordering, |process| {
                    process
                        .ordering_inputs
                        .push(OrderingInput::Requests(requests));
                    process.ordering_charges.push(charge);
                });
            }
            StageOutput::BankSession(credential) => {
                self.queue_ordering_input(machine, OrderingInput::BankSession(credential));
            }
            StageOutput::BankMessage(node, message) => self.send_to_bank(machine, node, message),
            StageOutput::Credits(credits) => self.send_to_banks(machine, credits),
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
        self.deliver_from_bank(route.receiver, route.sender, packet);
    }

    fn deliver_from_bank(&mut self, machine: NodeId, node: NodeId, packet: Packet) {
        if self.machines[machine].index.is_observer() {
            return;
        }
        let bank_id = self.identify_bank(node);
        let byzantine_replica = self.machines[machine].byzantine_replica.as_ref();
        let input = match packet {
            Packet::Opened => BankLoopInput::Opened(
                node,
                self.get_credential(node, self.machines[machine].index),
            ),
            Packet::Closed => BankLoopInput::Closed(node),
            Packet::Readable
                if byzantine_replica
                    .is_some_and(|byzantine_replica| !byzantine_replica.accepts_bank(bank_id)) =>
            {
                let mut connections = self.network.get_connections(machine, Channel::Bank);
                while connections.read_frame(node).is_some() {}
                return;
            }
            Packet::Readable => BankLoopInput::Readable(node),
            Packet::Frame(_) => unreachable!("a bank loop reads its own frames"),
        };
        self.queue_bank_input(machine, bank_id, input);
    }

    fn queue_bank_input(&mut self, machine: NodeId, bank_id: BankId, input: BankLoopInput) {
        if let Some(process) = &self.machines[machine].process {
            let index = get_bank_loop_index(bank_id, process.bank_loops.len());
            self.queue_input(machine, Stage::BankLoop(index), |process| {
                process.bank_loops[index].push_input(input);
            });
        }
    }

    fn broadcast_to_banks(&mut self, machine: NodeId, message: &BankMessage) {
        let process = self.machines[machine].process.as_ref();
        for index in 0..process.map_or(0, |process| process.bank_loops.len()) {
            self.queue_input(machine, Stage::BankLoop(index), |process| {
                process.bank_loops[index].push_input(BankLoopInput::Broadcast(message.clone()));
            });
        }
    }

    pub(super) fn update_bank_keys(&mut self, machine: NodeId, updates: Vec<BankKeys>) {
        for update in updates {
            let (bank_id, process) = (update.bank_id, self.machines[machine].process.as_mut());
            if process.is_some_and(|process| process.bank_keys.replace_keys(update)) {
                self.queue_bank_input(machine, bank_id, BankLoopInput::CheckKeys(bank_id));
            }
        }
    }

    fn route_ordering_action(&mut self, machine: NodeId, action: OrderingAction) {
        if let Some(observe_action) = &mut self.hooks.action_observer {
            observe_action(self.now, &action);
        }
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
            OrderingAction::NotifyBanks(message) => self.broadcast_to_banks(machine, &message),
            OrderingAction::Verify(job) => {
                let process = self.machines[machine].process.as_ref();
                let index = process.map_or(0, Process::choose_verifier);
                self.queue_input(machine, Stage::Verifier(index), |process| {
                    process.verification_jobs[index].push_back(job);
                });
            }
            OrderingAction::Wal(command) => self.queue_input(machine, Stage::Wal, |process| {
                process.wal_commands.push(*command);
            }),
            OrderingAction::State(mut command) => {
                self.invariants.check_skipped_blocks(machine, &command);
                match &mut command {
                    StateCommand::Execute { block, .. } => {
                        self.invariants
                            .check_execution(machine, block, &mut self.coverage);
                        self.record_transfers(block);
                        self.alter_block_if_scheduled(machine, block);
                    }
                    StateCommand::Synchronize { .. } => {
                        self.coverage.count_path("state_synchronization");
                    }
                    StateCommand::Prefetch { .. } => {
                        self.coverage.count_path("read_prefetch");
                        if let Some(process) = &mut self.machines[machine].process {
                            process.apply_hint(command);
                        }
                        return;
                    }
                    StateCommand::Stable(_)
                    | StateCommand::Reset(_)
                    | StateCommand::Refetch { .. }
                    | StateCommand::FetchBlocks(_)
                    | StateCommand::EnterEpoch(_) => {}
                }
                let (stage_id, input) = route_command(command);
                self.queue_state_input(machine, (stage_id, input), None);
            }
            OrderingAction::EnterEpoch(committee) => self.store_committee(machine, committee),
            OrderingAction::Exit => {
                self.coverage.count_path("graceful_exit");
                self.crash_replica(machine, Crash::Kill);
            }
        }
    }

    fn route_state_action(&mut self, machine: NodeId, action: StateAction) {
        match action {
            StateAction::Stage(stage_id, input) => {
                self.queue_state_input(machine, (stage_id, input), None)
            }
            StateAction::Event(event) => {
                if !matches!(event, StateEvent::Executed { .. } | StateEvent::Progress(_)) {
                    tracing::debug!(?event);
                }
                if matches!(event, StateEvent::Unavailable) {
                    self.coverage.count_path("state_unavailable");
                }
                self.invariants.check_state_event(machine, &event);
                self.deliver_state_event(machine, event);
            }
            StateAction::Replies(replies) => self.send_to_banks(machine, replies),
            StateAction::Peer { receiver, message } => {
                self.send_transfer_message(machine, receiver, message);
            }
            StateAction::Archive(_) => {}
            StateAction::Details(status) => self.machines[machine].details_status = status,
            StateAction::Count(counter) => self.coverage.count_path(counter.get_name()),
            StateAction::BankKeys(updates) => self.update_bank_keys(machine, updates),
            StateAction::LookupsThrottled(bank_id) => {
                let input =
                    BankLoopInput::LimitOperations(bank_id, OperationLimit::LookupsThrottled);
                self.queue_bank_input(machine, bank_id, input)
            }
            StateAction::OperationCost(bank_id, cost) => {
                self.coverage.count_path("old_reads_limited");
                let input =
                    BankLoopInput::LimitOperations(bank_id, OperationLimit::MeasuredCost(cost));
                self.queue_bank_input(machine, bank_id, input)
            }
            // No simulated bank subscribes.
            StateAction::Publish(..) => {}
        }
    }

    fn queue_state_input(
        &mut self,
        machine: NodeId,
        (stage_id, input): (StageId, StateInput),
        charge: Option<Charge>,
    ) {
        if stage_id == StageId::Query {
            self.invariants.record_query_input(machine);
        }
        self.queue_input(machine, Stage::State(stage_id), |process| {
            process.state_inputs[stage_id as usize].push_back((input, charge));
        });
    }

    /// Observes a message that ordering sends without waiting for the WAL.
    fn observe_unreleased_message(&mut self, machine: NodeId, message: &PeerMessage) {
        self.observe_block(message);
        if let PeerMessage::Proposal(proposal) = message {
            self.invariants
                .check_proposal(machine, proposal.block.get_ref());
        }
        if let PeerMessage::InlineRequests(inline) = message
            && self.settings.has_exhaustive_checks
        {
            self.check_relay(machine, &inline.requests);
        }
        match message.get_statement() {
            Some(statement) => self.invariants.check_resend(machine, &statement),
            None => self.coverage.count_message(message),
        }
    }

    /// Checks that a follower relays only the requests that name it.
    fn check_relay(&mut self, machine: NodeId, requests: &[Request]) {
        let delivery = Delivery::Relayed(self.machines[machine].index);
        let mut headers = requests.iter().map(Request::get_header);
        if let Some(header) = headers.find(|header| header.get_delivery() != delivery)
            && self
                .get_status(machine)
                .is_some_and(|status| !status.is_leader)
        {
            let message = format!("relays {header:?} as a follower");
            self.invariants
                .add_violation(ViolationKind::ForeignRelay, machine, message);
        }
    }

    fn observe_block(&mut self, message: &PeerMessage) {
        if let PeerMessage::Proposal(proposal) = message {
            self.invariants.record_block(&proposal.block);
        }
    }

    fn release_signatures(&mut self, machine: NodeId, persisted: Persisted) {
        let public_key = self.machines[machine].consensus_key.get_public_key();
        let suspects = persisted.get_suspects().iter();
        for statement in suspects.filter_map(PeerMessage::get_statement) {
            self.invariants
                .check_release(machine, public_key, statement, self.now);
        }
        for message in persisted.get_messages() {
            let Some(statement) = message.get_statement() else {
                self.broadcast_message(machine, message);
                continue;
            };
            tracing::debug!(?statement, "signed");
            encode_value(&statement).hash(&mut self.trace);
            self.last_signer = machine;
            let release = self
                .invariants
                .check_release(machine, public_key, statement, self.now);
            self.coverage
                .count_release(release, message, &self.machines[machine].committee);
            self.broadcast_message(machine, message);
        }
        self.queue_ordering_input(machine, OrderingInput::Persisted(persisted));
    }

    fn broadcast_message(&mut self, machine: NodeId, message: &PeerMessage) {
        for peer in (0..).map(ReplicaIndex).take(self.list_spares().end) {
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
        let messages = match &mut self.machines[machine].byzantine_replica {
            Some(byzantine_replica) => byzantine_replica.rewrite_peer_message(peer, message),
            None => vec![(Duration::ZERO, message)],
        };
        for (delay, message) in messages {
            self.observe_block(&message);
            if let PeerMessage::ViewChangeRequest(view) = message {
                self.requested_view_ends.insert(view);
            }
            if let PeerMessage::Heartbeat(heartbeat) = &message
                && heartbeat
                    .complaint
                    .is_some_and(|complaint| complaint < ComplaintSeverity::Faulty)
                && !self.machines[machine].is_byzantine
            {
                self.slow_leader_views.insert(heartbeat.view);
            }
            let filter = self.message_filter.as_mut();
            if filter.is_none_or(|filter| filter(machine, receiver, &message)) {
                let get_delay = self.hooks.message_delay.as_mut();
                match get_delay.map_or(Some(Duration::ZERO), |get_delay| {
                    get_delay(machine, receiver, &message)
                }) {
                    None => {}
                    Some(Duration::ZERO) => {
                        self.queue_peer_message(machine, receiver, message, delay)
                    }
                    Some(hold_time) => self.schedule_action(hold_time, move |simulation| {
                        simulation.queue_peer_message(machine, receiver, message, delay);
                    }),
                }
            }
        }
    }

    fn queue_peer_message(
        &mut self,
        machine: NodeId,
        receiver: NodeId,
        message: PeerMessage,
        delay: Duration,
    ) {
        let queued_size = self
            .network
            .get_queued_size(machine, receiver, Channel::Consensus);
        if !can_queue_peer_message(&message, queued_size.unwrap_or(0)) {
            return self.coverage.count_path("bodies_dropped");
        }
        tracing::trace!(receiver, ?message);
        let frame_size = borsh::object_length(&message).expect("counting bytes cannot fail");
        if frame_size > MAX_PEER_MESSAGE_BYTES && !self.machines[machine].is_byzantine {
            let message = format!("sends frame_size={frame_size}, which its peer refuses");
            self.invariants
                .add_violation(ViolationKind::OversizedMessage, machine, message);
        }
        // The only message that its encoding changes.
        let frame = Frame::Peer(match message {
            PeerMessage::InlineRequests(_) => {
                decode_value(&encode_value(&message)).expect("the requests are those of one block")
            }
            _ => message,
        });
        self.network.send_frame(machine, receiver, frame, delay);
    }

    fn send_transfer_message(
        &mut self,
        machine: NodeId,
        peer: ReplicaIndex,
        message: TransferMessage,
    ) {
        let receiver = self.find_connection(machine, (Channel::Transfer, peer));
        let message = match &mut self.machines[machine].byzantine_replica {
            Some(byzantine_replica) => byzantine_replica.rewrite_transfer_message(message),
            None => Some((Duration::ZERO, message)),
        };
        if let Some((receiver, (delay, message))) = receiver.zip(message)
            && self
                .network
                .get_queued_size(machine, receiver, Channel::Transfer)
                .is_some_and(can_queue_transfer_message)
        {
            let frame = Frame::Transfer(encode_value(&message));
            self.network.send_frame(machine, receiver, frame, delay);
        }
    }

    fn send_to_banks(&mut self, machine: NodeId, messages: Vec<AddressedMessage>) {
        for addressed in messages {
            if let BankMessage::Reply(reply) = &addressed.message {
                self.invariants.check_reply(machine, reply);
            }
            self.queue_bank_input(machine, addressed.bank_id, BankLoopInput::Send(addressed));
        }
    }

    fn send_to_bank(&mut self, machine: NodeId, node: NodeId, message: BankMessage) {
        if message == BankMessage::Redirect {
            self.coverage.count_path("redirect");
        }
        if matches!(message, BankMessage::Allowance(Allowance::Congested { .. })) {
            self.coverage.count_path("congested_allowance");
        }
        if let BankMessage::Refusal { reason, .. } = message {
            self.coverage.count_path(match reason {
                RefusalReason::NotReady => "not_ready_refusal",
                RefusalReason::Busy => "busy_refusal",
                _ => "other_refusal",
            });
        }
        let message = match &mut self.machines[machine].byzantine_replica {
            Some(byzantine_replica) => byzantine_replica.rewrite_bank_message(message),
            None => Some(message),
        };
        if let Some(message) = message {
            self.network
                .send_frame(machine, node, Frame::Reply(message), Duration::ZERO);
        }
    }

    /// Delivers a packet from another machine. A peer's new connection replaces its old one.
    fn deliver_from_peer(&mut self, route: Route, packet: Packet) {
        let (machine, peer) = (
            route.receiver,
            self.identify_peer(route.receiver, route.sender),
        );
        if matches!(packet, Packet::Opened)
            && !self.authenticate_peer(machine, route.sender, route.channel)
        {
            return;
        }
        let delay = self.network.take_queueing_delay(route);
        let delay = delay.filter(|_| !peer.is_observer());
        // The report of the delay reaches its sender at once.
        if let Some((delay, sender)) = delay.zip(self.machines[route.sender].process.as_ref()) {
            let (index, now) = (self.machines[machine].index, self.network.get_instant());
            let mut scheduler = sender.credit_scheduler.lock();
            scheduler.record_output_delay(index, delay, now);
        }
        let clocks = self.machines[machine].read_clocks(self.now);
        let Some(process) = &mut self.machines[machine].process else {
            return;
        };
        if let Some(delay) = delay {
            let mut scheduler = process.credit_scheduler.lock();
            let now = self.network.get_instant();
            scheduler.record_peer_delay(peer, delay, now);
            if scheduler.is_limiting(now) {
                let phase = process.ordering.get_status(clocks).progress.phase;
                scheduler.set_catching_up(phase == Phase::CatchingUp);
                process.ordering_inputs.push(OrderingInput::LinkFull);
            }
        }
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
            Packet::Readable => return self.read_transfer_frames(machine, route.sender),
            Packet::Frame(Frame::Peer(message)) => {
                if matches!(message, PeerMessage::Epoch(epoch) if epoch > self.get_epoch(machine)) {
                    self.schedule_proof_poll(machine, route.sender);
                }
                match self.filter_inbound_message(machine, peer, message) {
                    Some(message) => OrderingInput::Peer {
                        sender: peer,
                        message,
                    },
                    None => return,
                }
            }
            Packet::Frame(_) => unreachable!("the transfer loop reads its own frames"),
        };
        if route.channel == Channel::Consensus {
            self.queue_ordering_input(machine, input);
        }
    }

    fn read_transfer_frames(&mut self, machine: NodeId, node: NodeId) {
        let sender = self.identify_peer(machine, node);
        while let Some(process) = &mut self.machines[machine].process {
            let connections = &mut self.network.get_connections(machine, Channel::Transfer);
            let Some(Frame::Transfer(frame)) = connections.read_frame(node) else {
                return;
            };
            let Some(routed_input) = route_peer_message(sender, &frame) else {
                return connections.close_connection(node);
            };
            if let Some(charge) =
                process
                    .transfer
                    .admit_frame(connections, node, sender, frame.len())
            {
                self.queue_state_input(machine, routed_input, Some(charge));
            }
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
            heronfield_byzantine::hide_own_signatures(&mut message, machine.index);
        } else if let PeerMessage::HandshakeResponse(response) = &message
            && is_sender_honest
            && self
                .invariants
                .record_witnesses(machine_id, &response.witnessed)
        {
            self.coverage.count_path("loss_reported_by_peer");
        }
        match &mut machine.byzantine_replica {
            Some(byzantine_replica) => byzantine_replica.filter_inbound_message(sender, message),
            None => Some(message),
        }
    }
}
