//! Compares the checker's verdict on small random histories with that of Porcupine, which searches
//! all orders that real time allows.

use std::collections::BTreeMap;

use porcupine_rs::{Model, Operation};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const HISTORY_COUNT: u64 = 20_000;
const CALL_COUNT: u64 = 10;

/// A sequential ledger with bank 1's two accounts, indexed by `account_id - 1`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct SequentialLedger {
    balances: [i64; 2],
    /// Amount, result and sequence number by id. The id determines the accounts.
    transfers: BTreeMap<u128, (i64, CallResult, u64)>,
}

impl SequentialLedger {
    /// Returns the result, the sequence number and the balance of the reply.
    fn execute_operation(&mut self, operation: CallOperation) -> (CallResult, u64, i64) {
        let last_sequence = self.transfers.len() as u64;
        match operation {
            CallOperation::GetAccount { account_id } => (
                CallResult::Ok,
                last_sequence,
                self.balances[account_id as usize - 1],
            ),
            CallOperation::GetTransfer { id } => {
                let result = self
                    .transfers
                    .get(&id)
                    .map_or(CallResult::NotFound, |saved| saved.1);
                (result, last_sequence, 0)
            }
            CallOperation::Transfer {
                id,
                debit_account,
                credit_account,
                amount,
            } => {
                let saved = *self.transfers.entry(id).or_insert_with(|| {
                    if self.balances[debit_account as usize - 1] - amount < -10 {
                        return (amount, CallResult::InsufficientFunds, last_sequence + 1);
                    }
                    self.balances[debit_account as usize - 1] -= amount;
                    self.balances[credit_account as usize - 1] += amount;
                    (amount, CallResult::Ok, last_sequence + 1)
                });
                if saved.0 == amount {
                    (saved.1, saved.2, 0)
                } else {
                    (CallResult::IdConflict, 0, 0)
                }
            }
        }
    }
}

impl Model for SequentialLedger {
    type State = Self;
    type Op = Call;
    type Metadata = ();

    fn init() -> Self {
        Self {
            balances: [100; 2],
            transfers: BTreeMap::new(),
        }
    }

    fn step(state: &Self, call: &Call) -> (bool, Self) {
        let mut state = state.clone();
        let reply = state.execute_operation(call.operation);
        let is_legal = |answer: Answer| (answer.result, answer.sequence, answer.balance) == reply;
        (call.answer.is_none_or(is_legal), state)
    }
}

fn draw_operation(random: &mut StdRng) -> CallOperation {
    let id = random.random_range(0..5);
    let debit_account = 1 + id as u64 % 2;
    let amount = if random.random_ratio(1, 8) { 40 } else { 70 };
    match random.random_range(0..5) {
        0 => CallOperation::GetAccount {
            account_id: debit_account,
        },
        1 => CallOperation::GetTransfer { id },
        _ => CallOperation::Transfer {
            id,
            debit_account,
            credit_account: 3 - debit_account,
            amount,
        },
    }
}

/// Returns a linearizable history of overlapping calls. Its first call fixes the first sequence
/// number, which the checker would otherwise leave open.
fn draw_history(random: &mut StdRng) -> Vec<Call> {
    let mut ledger = SequentialLedger::init();
    let mut create_call = |operation, invoke_us, complete_us| {
        let (result, sequence, balance) = ledger.execute_operation(operation);
        let answer = Some(Answer {
            complete_us,
            result,
            sequence,
            balance,
        });
        Call {
            invoke_us,
            bank_id: 1,
            operation,
            answer,
        }
    };
    let mut calls = vec![create_call(
        CallOperation::GetAccount { account_id: 1 },
        0,
        0,
    )];
    for time_us in (0..CALL_COUNT).map(|index| 100 + 10 * index) {
        let operation = draw_operation(random);
        let (before_us, after_us) = (random.random_range(0..25), random.random_range(0..25));
        calls.push(create_call(
            operation,
            time_us - before_us,
            time_us + after_us,
        ));
    }
    calls
}

fn corrupt_call(call: &mut Call, random: &mut StdRng) {
    let Some(answer) = &mut call.answer else {
        return;
    };
    match (random.random_range(0..4), answer.result, call.operation) {
        (0, CallResult::Ok, CallOperation::GetAccount { .. }) => answer.balance += 70,
        (0, CallResult::Ok, _) => answer.result = CallResult::InsufficientFunds,
        (0, ..) => answer.result = CallResult::Ok,
        (1, result, _) if result.is_recorded() => answer.sequence = random.random_range(0..5),
        _ => {
            call.invoke_us = random.random_range(75..200);
            answer.complete_us = call.invoke_us + random.random_range(0..25);
        }
    }
}

fn is_linearizable(calls: &[Call]) -> bool {
    let convert_call = |call: &Call| Operation::<SequentialLedger> {
        client_id: None,
        call_time: call.invoke_us as i64,
        return_time: call
            .answer
            .map_or(i64::MAX, |answer| answer.complete_us as i64),
        op: *call,
        metadata: None,
    };
    porcupine_rs::check_operations(&calls.iter().map(convert_call).collect::<Vec<_>>())
}

#[test]
fn agree_with_porcupine() {
    let mut verdict_counts = [0; 2];
    for seed in 0..HISTORY_COUNT {
        let mut random = StdRng::seed_from_u64(seed);
        let mut calls = draw_history(&mut random);
        if seed % 4 == 0 {
            calls[random.random_range(1..=CALL_COUNT) as usize].answer = None;
        }
        corrupt_call(
            &mut calls[random.random_range(1..=CALL_COUNT) as usize],
            &mut random,
        );
        let expected = is_linearizable(&calls);
        let report = check_calls(&calls, &LivenessOptions::default());
        // With an unresolved transfer the checker may accept more than Porcupine, never less.
        if expected || report.unresolved_transfer_count == 0 {
            let violations = report.violations;
            assert_eq!(
                violations.is_empty(),
                expected,
                "seed={seed}: {violations}\n{calls:?}"
            );
            verdict_counts[usize::from(expected)] += 1;
        }
    }
    assert!(
        verdict_counts
            .iter()
            .all(|count| *count > HISTORY_COUNT / 10),
        "{verdict_counts:?}"
    );
}
