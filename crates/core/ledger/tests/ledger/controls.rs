//! Random traffic under keys with roles and limits and with the scheme's delegates, against the model.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfield_ledger::OpeningAccount;
use heronfield_model::Model;
use heronfield_protocol::scheme::DAY_US;
use heronfield_protocol::*;
use heronfield_workload::Random;
use heronfield_workload::controls::ControlTraffic;
use heronfield_workload::payments::{PaymentParty, PaymentTraffic};
use heronfield_workload::settlement::{OperatorKeys, Sender, SettlementTraffic, classify_event};

use crate::harness::*;

/// Returns the accounts 1 to 3 of bank 1 and 4 to 6 of bank 2, as [`SettlementTraffic`] expects them.
fn list_accounts() -> impl Iterator<Item = OpeningAccount> {
    (1..=6).map(|number| OpeningAccount {
        bank_id: BankId(1 + u32::from(number > 3)),
        currency: [Currency::USD, Currency::EUR, Currency::EUR][number as usize % 3],
        ..build_opening_account(number)
    })
}

struct Traffic {
    controls: ControlTraffic,
    settlement: SettlementTraffic,
    payments: PaymentTraffic,
    /// Whether each request has a `RequireOrder`.
    is_ordered: bool,
}

impl Traffic {
    fn new(is_ordered: bool) -> Self {
        let operator_keys = OperatorKeys {
            cluster_id: CLUSTER_ID,
            keys: OPERATOR_KEYS.to_vec(),
        };
        let parties = [(1, [1, 2]), (2, [4, 5])].map(|(bank_id, account_ids)| PaymentParty {
            bank_id: BankId(bank_id),
            account_ids: account_ids.map(AccountId),
        });
        Self {
            controls: ControlTraffic::new(BankId(1), 1, 4 * DAY_US, operator_keys.clone()),
            settlement: SettlementTraffic::new(BankId(1), 1, 4, START_TIME, operator_keys),
            payments: PaymentTraffic::new(parties, Duration::from_millis(100)),
            is_ordered,
        }
    }

    fn draw_request(&mut self, ledger: &TestLedger, random: &mut Random) -> TestRequest {
        let (sender, mut operations) = match random.draw_index(5) {
            0 | 2 => self.controls.draw_request(ledger.now, random),
            1 => match self.payments.draw_request(ledger.now, 1 << 40, random) {
                (0, operations) => (Sender::Bank, operations),
                (_, operations) => (Sender::Partner, operations),
            },
            _ => self.settlement.draw_request(ledger.now, random),
        };
        if self.is_ordered && !matches!(operations[..], [Operation::Query(_)]) {
            let order = Operation::RequireOrder {
                follows_deferral: random.draw_bool(0.05),
                dependent_count: random.draw_number(0..12) as u32,
            };
            operations.insert(random.draw_index(2).min(operations.len()), order);
        }
        let sender = match sender {
            Sender::Bank => self.controls.draw_bank_sender(random),
            sender => sender,
        };
        let (bank_id, public_key) = match sender {
            Sender::Bank => (1, get_bank_key(1)),
            Sender::Partner => (2, get_bank_key(2)),
            Sender::Operator(index) => (0, OPERATOR_KEYS[index].get_public_key()),
            Sender::Key(bank_id, key) => (bank_id.0, key.get_public_key()),
        };
        let mut request = ledger.build_request(bank_id, &operations);
        request.header.public_key = public_key;
        request
    }
}

/// Returns the names of the results and events that occurred.
fn compare_with_model(seed_count: u64, is_ordered: bool) -> BTreeSet<&'static str> {
    let ((operator_keys, banks), mut results) = (list_genesis_members(), BTreeSet::new());
    for seed in 0..seed_count {
        let parameters = Parameters {
            retention_bytes: 4000 << (seed % 6),
            min_retention_us: 0,
            segment_record_count: 16,
            ..Parameters::default()
        };
        let mut ledger = TestLedger::with_accounts(parameters, list_accounts());
        let (mut traffic, mut random) = (Traffic::new(is_ordered), Random::new(seed));
        let accounts = ledger.follower.iterate_accounts();
        let mut model = Model::new(CLUSTER_ID, parameters, &operator_keys, &banks, accounts);
        for _ in 0..250 {
            let requests = [(); 4].map(|()| traffic.draw_request(&ledger, &mut random));
            model.start_block(ledger.now);
            for (request, outcomes) in requests.iter().zip(ledger.execute_with_queries(&requests)) {
                let verdict = model.check_request(&request.header, &request.payload, &outcomes);
                verdict.unwrap_or_else(|mismatch| panic!("seed={seed}: {mismatch}"));
                results.extend(outcomes.iter().map(|outcome| outcome.result.as_str()));
            }
            model.finish_block();
            assert!(
                model.iterate_accounts().all(|(id, account)| ledger
                    .follower
                    .get_account(account.account_id)
                    == Some((id, account))),
                "seed={seed}"
            );
            let expired_count = ledger.follower.get_first_retained_index() as usize;
            model.expire_records(&ledger.history.records[..expired_count]);
            ledger.now.0 += random.draw_number(0..50_000);
            if random.draw_bool(0.04) {
                ledger.now.0 += random.draw_number(0..DAY_US);
            }
            if random.draw_bool(0.05) {
                ledger.restart_executor(random.draw_seed() as u8);
            }
        }
        let records = ledger.history.records.iter();
        results.extend(
            records.filter_map(|bytes| classify_event(&Record::decode_exact(bytes).unwrap().event)),
        );
    }
    results
}

#[test]
fn agree_with_the_model_on_ordered_writes() {
    let results = compare_with_model(10, true);
    for expected in ["skipped", "limit_exceeded", "missing_role"] {
        assert!(results.contains(expected), "results={results:?}");
    }
}

#[test]
fn agree_with_the_model_on_controls_through_expiry_and_restarts() {
    let results = compare_with_model(40, false);
    for expected in [
        "missing_role",
        "limit_exceeded",
        "bank_restricted",
        "delegated_funding",
        "restriction_lapsed",
        "queued",
        "payment_cancelled",
        "already_settled",
        "queue_offset",
    ] {
        assert!(results.contains(expected), "results={results:?}");
    }
}
