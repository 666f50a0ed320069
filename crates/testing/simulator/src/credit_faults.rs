//! Banks that break the rules of credit, the check of the others, and the path of a demand.

use std::time::Duration;

use heronfield_checker::ViolationKind;
use heronfield_client::session::{Action, Input};
use heronfield_protocol::credit::Demand;
use heronfield_protocol::{BankMessage, ReplicaIndex, encode_value};

use super::Simulation;
use super::network::Frame;

impl Simulation {
    /// Returns whether any replica has told a bank that its link is full.
    pub fn has_reported_congestion(&self) -> bool {
        self.coverage.get_count("congested_allowance") > 0
    }

    /// Makes the bank `bank_index` grant its own demands.
    pub fn ignore_credit(&mut self, bank_index: usize) {
        self.banks[bank_index].ignores_credit = true;
    }

    /// Makes the bank `bank_index` demand the largest grant every `interval`, and use none.
    pub fn hoard_credit(&mut self, bank_index: usize, interval: Duration) {
        let demand = Demand {
            number: u32::MAX,
            min_bytes: u32::MAX,
            max_bytes: u32::MAX,
        };
        for replica in self.keys.committee.list_replicas() {
            self.send_demand(bank_index, replica, demand);
        }
        self.schedule_action(interval, move |cluster| {
            cluster.hoard_credit(bank_index, interval)
        });
    }

    pub(super) fn check_credit<Token>(&mut self, bank_index: usize, actions: &[Action<Token>]) {
        if actions.is_empty() || self.banks[bank_index].ignores_credit {
            return;
        }
        let requests = actions.iter().filter_map(|action| match action {
            Action::Send(_, request) => Some(request),
            _ => None,
        });
        let checker = &mut self.invariants.credit_checker;
        if let Err(message) = checker.check_requests(bank_index, requests, self.now) {
            let violations = &mut self.invariants.violations;
            violations.add_violation(ViolationKind::ExceededCredit, message);
        }
    }

    pub(super) fn send_demand(&mut self, bank_index: usize, replica: ReplicaIndex, demand: Demand) {
        if self.banks[bank_index].ignores_credit {
            let input = Input::Message(replica, BankMessage::Grant(demand.build_full_grant()));
            return self.schedule_action(Duration::ZERO, move |cluster| {
                cluster.run_session(bank_index, input)
            });
        }
        for machine in self.list_machines_of(replica) {
            let (node, frame) = (self.get_bank_node(bank_index), encode_value(&demand));
            self.network
                .send_frame(node, machine, Frame::Request(frame), Duration::ZERO);
        }
    }
}
