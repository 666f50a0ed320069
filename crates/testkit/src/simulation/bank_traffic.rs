//! Connects the banks to the event queue and the network.

use std::time::Duration;

use heronfield_client::session::{Action, Input};
use heronfield_protocol::{BankId, ReplicaIndex, Request};
use heronfield_recovery::OrderingInput;

use super::bank::{get_bank_id, read_bank_clocks};
use super::network::{Frame, Packet};
use super::{Event, NodeId, Simulation};

/// A bank submits nothing while this many submissions of the largest size are unanswered.
const MAX_PENDING_SUBMISSION_COUNT: u64 = 8;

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
        for bank_index in 0..self.banks.len() {
            self.network.start_node(self.get_bank_node(bank_index));
            self.events
                .push_event(self.now, Event::BankCall(bank_index));
        }
        if self.settings.has_lying_bank {
            self.events.push_event(self.now, Event::LyingBankCall);
        }
        if self.settings.has_settlement_bank {
            self.events.push_event(self.now, Event::SettlementBankCall);
        }
        self.network.start_node(self.get_extra_bank_node());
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
                let call = bank.draw_call(settings, self.now, random);
                bank.submit_call(call, self.now);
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
        if matches!(packet, Packet::Opened) {
            let credential = match self.banks.get(bank_index) {
                Some(bank) => bank.session.get_credential(replica),
                None => self.lying_bank.get_credential(replica),
            };
            self.queue_ordering_input(machine, OrderingInput::BankSession(credential));
        }
        let input = match packet {
            _ if bank_index == self.banks.len() => return,
            Packet::Opened => Input::Connected(replica),
            Packet::Closed => Input::Disconnected(replica),
            Packet::Frame(Frame::Reply(message)) => Input::Message(replica, message),
            Packet::Frame(_) => unreachable!("banks receive only replies"),
        };
        self.run_session(bank_index, input);
    }

    pub(super) fn run_session(&mut self, bank_index: usize, input: Input) {
        tracing::trace!(time = ?self.now, bank_index, ?input);
        let mut actions = Vec::new();
        let bank = &mut self.banks[bank_index];
        bank.session
            .handle_input(input, read_bank_clocks(self.now), &mut actions);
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
                    self.send_request(
                        self.get_bank_node(bank_index),
                        get_bank_id(bank_index),
                        replica,
                        &request,
                    );
                }
                Action::Complete(completion) => {
                    self.banks[bank_index].record_completion(completion, self.now);
                }
            }
        }
    }

    pub(super) fn send_lying_request(&mut self) {
        let next_time = self.now + self.random.draw_duration(2 * self.settings.call_interval);
        self.events.push_event(next_time, Event::LyingBankCall);
        if !self.is_load_enabled {
            return;
        }
        let request = self.lying_bank.draw_request(self.now, &mut self.random);
        let probability = self.random.draw_item(&[0.2, 0.5, 0.8, 1.0]);
        for replica in self.keys.committee.list_replicas() {
            if self.random.draw_bool(probability) {
                let bank_id = get_bank_id(self.banks.len());
                self.send_request(self.get_extra_bank_node(), bank_id, replica, &request);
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
        let bank_id = request.get_header().bank_id;
        for replica in self.keys.committee.list_replicas() {
            self.send_request(self.get_extra_bank_node(), bank_id, replica, &request);
        }
    }

    fn send_request(
        &mut self,
        sender: NodeId,
        bank_id: BankId,
        replica: ReplicaIndex,
        request: &Request,
    ) {
        for machine in self.list_machines_of(replica) {
            let frame = Frame::Request(bank_id, request.as_bytes().to_vec());
            self.network
                .send_frame(sender, machine, frame, Duration::ZERO);
        }
    }
}
