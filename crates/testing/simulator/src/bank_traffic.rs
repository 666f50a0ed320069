//! Connects the banks to the event queue and the network.

use std::time::Duration;

use heronfield_client::session::{Action, Input, can_queue_request};
use heronfield_protocol::authenticator::{SessionCredential, SessionKey};
use heronfield_protocol::{BankId, BankMessage, ReplicaIndex, Request, SessionId};

use heronfield_workload::controls::DELEGATE_IDS;
use heronfield_workload::redating::Attempt;

use super::bank::{SESSION_ID, get_bank_id, read_bank_clocks};
use super::network::{Channel, Frame, Packet};
use super::{Event, NodeId, Simulation};

/// A bank submits nothing while this many submissions of the largest size are unanswered.
const MAX_PENDING_SUBMISSION_COUNT: u64 = 8;
/// The mean time between two bursts of the Byzantine bank.
const BURST_INTERVAL: Duration = Duration::from_secs(3);
/// The nodes after those of the honest banks: the Byzantine bank, the settlement bank, the session in which
/// the Byzantine bank is its partner, and the operators.
const EXTRA_BANK_NODE_COUNT: usize = 4;

/// Returns the number of nodes after those of the honest banks. The delegates come last.
pub fn count_extra_bank_nodes(settings: &super::Settings) -> usize {
    EXTRA_BANK_NODE_COUNT + usize::from(settings.has_controls) * DELEGATE_IDS.len()
}

impl Simulation {
    /// Lets the banks submit new calls, or stops them.
    pub fn set_load_enabled(&mut self, is_enabled: bool) {
        self.is_load_enabled = is_enabled;
    }

    /// Returns the number of calls that have been answered.
    pub fn count_answered_calls(&self) -> usize {
        let calls = self.banks.iter().flat_map(|bank| &bank.calls);
        calls.filter(|call| call.answer.is_some()).count()
    }

    pub(super) fn start_banks(&mut self) {
        for node in self.get_bank_node(0)..=self.get_last_node() {
            self.network.start_node(node);
        }
        if self.settings.max_calls_per_submission > 0 {
            for bank_index in 0..self.banks.len() {
                self.events
                    .push_event(self.now, Event::BankCall(bank_index));
            }
        }
        if self.settings.has_byzantine_bank {
            self.events.push_event(self.now, Event::ByzantineBankCall);
        }
        if self.settings.has_settlement_bank {
            self.events.push_event(self.now, Event::SettlementBankCall);
        }
    }

    /// Returns the bank as which `node` connects.
    pub(super) fn identify_bank(&self, node: NodeId) -> BankId {
        let (index, honest_count) = (node - self.machines.len(), self.banks.len());
        match index.checked_sub(honest_count) {
            None | Some(0 | 1) => get_bank_id(index),
            Some(2) => get_bank_id(honest_count),
            Some(3) => BankId::OPERATORS,
            Some(offset) => DELEGATE_IDS[offset - EXTRA_BANK_NODE_COUNT],
        }
    }

    /// Returns what a connection from `node` proves to `replica`.
    pub(super) fn get_credential(&self, node: NodeId, replica: ReplicaIndex) -> SessionCredential {
        let (index, honest_count) = (node - self.machines.len(), self.banks.len());
        let (key, session_id) = match index.checked_sub(honest_count) {
            // The session may not know yet that `replica` has been added.
            None => {
                let (key, cluster_id) = (
                    &self.keys.bank_keys[index],
                    self.keys.committee.get_cluster_id(),
                );
                return SessionCredential {
                    session_key: SessionKey::derive_from_bank_key(
                        key, cluster_id, SESSION_ID, replica,
                    ),
                    ..self.banks[index].session.get_credential(ReplicaIndex(0))
                };
            }
            Some(0) => return self.byzantine_bank.get_credential(replica),
            Some(1) => (&self.keys.bank_keys[index], SESSION_ID),
            Some(2) => (
                &self.keys.bank_keys[honest_count],
                SessionId(SESSION_ID.0 + 1),
            ),
            Some(3) => (&self.keys.operator_keys[0], SESSION_ID),
            Some(offset) => (
                self.settlement_bank
                    .get_delegate_key(offset - EXTRA_BANK_NODE_COUNT),
                SESSION_ID,
            ),
        };
        SessionCredential {
            bank_id: self.identify_bank(node),
            session_id,
            public_key: key.get_public_key(),
            // These sessions only broadcast, so they use no MACs.
            session_key: SessionKey([1; 32]),
        }
    }

    pub(super) fn submit_random_calls(&mut self, bank_index: usize) {
        let (settings, random) = (&self.settings, &mut self.random);
        let next_time = self.now + random.draw_duration(2 * settings.call_interval);
        self.events
            .push_event(next_time, Event::BankCall(bank_index));
        let bank = &mut self.banks[bank_index];
        let pending_limit = MAX_PENDING_SUBMISSION_COUNT * settings.max_calls_per_submission;
        if self.is_load_enabled && (bank.pending_call_count as u64) < pending_limit {
            for _ in 0..=random.draw_number(0..settings.max_calls_per_submission) {
                bank.submit_random_call(settings, self.now, random);
            }
            self.run_session(bank_index, Input::Tick);
        }
    }

    pub(super) fn tick_bank(&mut self, bank_index: usize) {
        if self.banks[bank_index].tick_time == self.now {
            self.banks[bank_index].tick_time = Duration::MAX;
            self.run_session(bank_index, Input::Tick);
        }
    }

    pub(super) fn deliver_to_bank(&mut self, bank_index: usize, machine: NodeId, packet: Packet) {
        let replica = self.machines[machine].index;
        let input = match packet {
            _ if bank_index >= self.banks.len() => return,
            Packet::Closed
                if self.banks[bank_index]
                    .session
                    .get_committee()
                    .get_member(replica)
                    .is_none() =>
            {
                return;
            }
            Packet::Closed => Input::Disconnected(replica),
            _ if !self.follow_epoch(bank_index, machine) => return,
            Packet::Opened => Input::Connected(replica),
            Packet::Frame(Frame::Reply(BankMessage::Allowance(_)))
                if self.banks[bank_index].ignores_credit =>
            {
                return;
            }
            Packet::Frame(Frame::Reply(message)) => {
                if !self.machines[machine].is_byzantine {
                    let checker = &mut self.invariants.credit_checker;
                    checker.record_message(bank_index, machine, &message);
                }
                Input::Message(replica, message)
            }
            Packet::Frame(_) | Packet::Readable => unreachable!("banks receive only replies"),
        };
        self.run_session(bank_index, input);
    }

    pub(super) fn run_session(&mut self, bank_index: usize, input: Input) {
        tracing::trace!(time = ?self.now, bank_index, ?input);
        self.discard_backlog(bank_index);
        let mut actions = Vec::new();
        let bank = &mut self.banks[bank_index];
        bank.session
            .handle_input(input, read_bank_clocks(self.now), &mut actions);
        self.route_session_actions(bank_index, actions);
    }

    pub(super) fn route_session_actions(
        &mut self,
        bank_index: usize,
        actions: Vec<Action<(usize, Attempt)>>,
    ) {
        self.check_credit(bank_index, &actions);
        let bank = &mut self.banks[bank_index];
        if let Some(deadline) = bank.session.get_next_deadline()
            && deadline < bank.tick_time
        {
            bank.tick_time = deadline.max(self.now + Duration::from_micros(1));
            self.events
                .push_event(bank.tick_time, Event::BankTick(bank_index));
        }
        for action in actions {
            tracing::trace!(time = ?self.now, bank_index, ?action);
            match action {
                Action::Send(replica, request) => {
                    self.send_request(self.get_bank_node(bank_index), replica, &request);
                }
                Action::Demand(replica, demand) => self.send_demand(bank_index, replica, demand),
                Action::Complete(completion) => {
                    self.banks[bank_index].record_completion(completion, self.now);
                }
            }
        }
    }

    fn discard_backlog(&mut self, bank_index: usize) {
        let (node, machines) = (self.get_bank_node(bank_index), &self.machines);
        let list_machines = |replica| {
            (0..machines.len()).filter(move |&machine| machines[machine].index == replica)
        };
        let count_bytes = |replica| {
            list_machines(replica)
                .map(|machine| {
                    self.network
                        .count_undelivered_bytes(node, machine, Channel::Bank)
                })
                .sum()
        };
        let now = read_bank_clocks(self.now).monotonic;
        let replicas = self.banks[bank_index]
            .session
            .discard_backlog(count_bytes, now);
        for machine in replicas.list_replicas().flat_map(list_machines) {
            self.network.reset_connections(node, machine);
        }
    }

    pub(super) fn send_byzantine_request(&mut self) {
        let next_time = self.now + self.random.draw_duration(2 * self.settings.call_interval);
        self.events.push_event(next_time, Event::ByzantineBankCall);
        if !self.is_load_enabled {
            return;
        }
        let burst_probability = self.settings.call_interval.div_duration_f64(BURST_INTERVAL);
        let requests =
            match self.settings.has_full_blocks && self.random.draw_bool(burst_probability) {
                true => self.byzantine_bank.draw_burst(self.now, &mut self.random),
                false => vec![self.byzantine_bank.draw_request(self.now, &mut self.random)],
            };
        let probability = self.random.draw_item(&[0.2, 0.5, 0.8, 1.0]);
        for replica in self.get_newest_committee().list_replicas() {
            if self.random.draw_bool(probability) {
                for request in &requests {
                    self.send_request(self.get_bank_node(self.banks.len()), replica, request);
                }
            }
        }
    }

    pub(super) fn send_settlement_request(&mut self) {
        let next_time = self.now + self.random.draw_duration(2 * self.settings.call_interval);
        self.events.push_event(next_time, Event::SettlementBankCall);
        if !self.is_load_enabled {
            return;
        }
        let request = self
            .settlement_bank
            .draw_request(&self.keys, self.now, &mut self.random);
        self.broadcast_settlement_request(&request);
    }

    pub(super) fn broadcast_settlement_request(&mut self, request: &Request) {
        let mut nodes = self.get_bank_node(self.banks.len() + 1)..=self.get_last_node();
        let node = nodes.find(|&node| self.identify_bank(node) == request.get_header().bank_id);
        let node = node.expect("every sender has a node");
        for replica in self.get_newest_committee().list_replicas() {
            self.send_request(node, replica, request);
        }
    }

    fn send_request(&mut self, sender: NodeId, replica: ReplicaIndex, request: &Request) {
        for machine in self.list_machines_of(replica) {
            let queued_size = self.network.get_queued_size(sender, machine, Channel::Bank);
            if queued_size.is_some_and(can_queue_request) {
                let frame = Frame::Request(request.as_bytes().to_vec());
                self.network
                    .send_frame(sender, machine, frame, Duration::ZERO);
            }
        }
    }
}
