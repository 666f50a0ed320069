//! The bank that sends [`SettlementTraffic`].
//!
//! It ignores its replies: the model checks them all as the blocks execute. Its partner in groups
//! is the Byzantine bank, whose accounts no honest bank uses.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfield_checker::{Call, CallOperation};
use heronfield_protocol::operation::encode_operations;
use heronfield_protocol::{
    AccountId, BankId, Operation, OperationId, Request, RequestHeader, Route, SigningKey,
};
use heronfield_workload::Random;
use heronfield_workload::controls::ControlTraffic;
use heronfield_workload::payments::{PaymentParty, PaymentTraffic};
use heronfield_workload::settlement::{OperatorKeys, Sender, SettlementTraffic};

use super::bank::{SESSION_ID, get_bank_id, read_bank_clocks};
use super::cluster_keys::{ClusterKeys, GENESIS_TIME};
use super::settings::Settings;

const REQUEST_LIFETIME: Duration = Duration::from_secs(30);
const MAX_DELEGATION_US: u64 = 20_000_000;

pub struct SettlementBank {
    bank_index: usize,
    partner_index: usize,
    first_account_id: u64,
    traffic: SettlementTraffic,
    /// Between this bank and its partner.
    payments: Option<PaymentTraffic>,
    controls: Option<ControlTraffic>,
    write_ids: BTreeSet<(BankId, OperationId)>,
    /// One unanswered call for each write, which explains its position in the total order.
    pub calls: Vec<Call>,
}

impl SettlementBank {
    pub fn new(settings: &Settings, keys: &ClusterKeys) -> Self {
        let (partner_index, bank_index) = (settings.bank_count, settings.bank_count + 1);
        let first_account_id = settings.get_account_id(bank_index, 0);
        let operator_keys = OperatorKeys {
            cluster_id: keys.committee.get_cluster_id(),
            keys: keys.operator_keys.clone(),
        };
        let parties = [bank_index, partner_index].map(|index| PaymentParty {
            bank_id: get_bank_id(index),
            account_ids: [0, 1].map(|number| AccountId(settings.get_account_id(index, number))),
        });
        let build_controls = || {
            ControlTraffic::new(
                get_bank_id(bank_index),
                first_account_id,
                MAX_DELEGATION_US,
                operator_keys.clone(),
            )
        };
        Self {
            controls: settings.has_controls.then(build_controls),
            payments: settings
                .has_details
                .then(|| PaymentTraffic::new(parties, 10 * settings.call_interval)),
            bank_index,
            partner_index,
            first_account_id,
            traffic: SettlementTraffic::new(
                get_bank_id(bank_index),
                first_account_id,
                settings.get_account_id(partner_index, 0),
                GENESIS_TIME,
                operator_keys,
            ),
            write_ids: BTreeSet::new(),
            calls: Vec::new(),
        }
    }

    /// Returns the key with which the delegate at `index` connects.
    pub fn get_delegate_key(&self, index: usize) -> &SigningKey {
        let controls = self.controls.as_ref();
        controls
            .expect("only has_controls adds delegates")
            .get_delegate_key(index)
    }

    /// Draws the next request and signs it with the key of its sender.
    pub fn draw_request(
        &mut self,
        keys: &ClusterKeys,
        now: Duration,
        random: &mut Random,
    ) -> Request {
        let wall_time = read_bank_clocks(now).wall;
        let (sender, operations) = match (&mut self.controls, &mut self.payments) {
            (Some(controls), _) if random.draw_bool(0.5) => {
                controls.draw_request(wall_time, random)
            }
            // No history is as long as that, so these returns are within the id window.
            (_, Some(payments)) if random.draw_bool(0.6) => {
                match payments.draw_request(wall_time, 1 << 40, random) {
                    (0, operations) => (Sender::Bank, operations),
                    (_, operations) => (Sender::Partner, operations),
                }
            }
            _ => self.traffic.draw_request(wall_time, random),
        };
        let sender = match (&self.controls, sender) {
            (Some(controls), Sender::Bank) => controls.draw_bank_sender(random),
            (_, sender) => sender,
        };
        self.sign_request(keys, sender, &operations, now, random)
    }

    /// Returns the request of `sender` with `operations`.
    pub fn sign_request(
        &mut self,
        keys: &ClusterKeys,
        sender: Sender,
        operations: &[Operation<'_>],
        now: Duration,
        random: &mut Random,
    ) -> Request {
        let wall_time = read_bank_clocks(now).wall;

        let get_member = |index: usize| (get_bank_id(index), &keys.bank_keys[index]);
        let (bank_id, key) = match sender {
            Sender::Bank => get_member(self.bank_index),
            Sender::Partner => get_member(self.partner_index),
            Sender::Operator(index) => (BankId::OPERATORS, &keys.operator_keys[index]),
            Sender::Key(bank_id, ref key) => (bank_id, &**key),
        };
        self.record_new_writes(bank_id, operations, now);
        let header = RequestHeader {
            bank_id,
            public_key: key.get_public_key(),
            session_id: SESSION_ID,
            route: Route::BROADCAST,
            nonce: random.draw_seed(),
            expires_at: wall_time.saturating_add(REQUEST_LIFETIME),
            operation_count: operations.len() as u16,
        };
        let cluster_id = keys.committee.get_cluster_id();
        Request::build_signed(header, &encode_operations(operations), cluster_id, key)
            .expect("the request is well formed")
    }

    fn record_new_writes(
        &mut self,
        sender_id: BankId,
        operations: &[Operation<'_>],
        now: Duration,
    ) {
        for operation in operations {
            if let Operation::Write(write) = operation
                && self.write_ids.insert((sender_id, write.id))
            {
                self.calls.push(Call {
                    invoke_us: now.as_micros() as u64,
                    bank_id: get_bank_id(self.bank_index).0,
                    operation: CallOperation::Transfer {
                        id: u128::from_be_bytes(write.id.0) ^ u128::from(sender_id.0),
                        debit_account: self.first_account_id,
                        credit_account: self.first_account_id + 1,
                        amount: 1,
                    },
                    answer: None,
                });
            }
        }
    }
}
