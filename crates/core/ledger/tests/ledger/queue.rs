//! Transfers that wait for funds or for a date. An account starts with 1,100 available.

use heronfield_protocol::PaymentState::{Cancelled, Expired, Rejected, Settled};
use heronfield_protocol::ResultCode::{AlreadySettled, BankRestricted, Ok, Queued, QuotaExceeded};
use heronfield_protocol::*;

use crate::harness::*;
use crate::scheme::DEBITS;

const EXPIRES_AT: Timestamp = Timestamp(START_TIME.0 + 60_000_000);
const WAITING: PaymentState = PaymentState::Queued {
    not_before: None,
    expires_at: EXPIRES_AT,
};

fn build_terms(transfer: Transfer<'static>) -> QueuedTransfer<'static> {
    QueuedTransfer {
        transfer,
        is_urgent: false,
        not_before: None,
        expires_at: EXPIRES_AT,
    }
}

pub fn build_queueing(transfer: Transfer<'static>) -> Command<'static> {
    Command::QueueTransfer(build_terms(transfer).into())
}

#[track_caller]
fn submit_terms(ledger: &mut TestLedger, terms: QueuedTransfer<'static>) -> PaymentKey {
    let debit_bank_id = build_opening_account(terms.transfer.debit_account.0).bank_id;
    let write = ledger.build_write(Command::QueueTransfer(terms.into()));
    assert_eq!(ledger.submit_write(debit_bank_id.0, &write).result, Queued);
    PaymentKey {
        debit_bank_id,
        id: write.id,
    }
}

#[track_caller]
fn queue_transfer(ledger: &mut TestLedger, debit: u64, credit: u64, amount: i64) -> PaymentKey {
    submit_terms(ledger, build_terms(build_transfer(debit, credit, amount)))
}

/// Restarts first, so that the look-ups come from the rows.
fn read_states<const N: usize>(
    ledger: &mut TestLedger,
    keys: [PaymentKey; N],
) -> [PaymentState; N] {
    ledger.restart_executor(3);
    keys.map(|key| {
        match ledger
            .submit_operations(key.debit_bank_id.0, &[Operation::GetPaymentState(key)])
            .remove(0)
            .detail
        {
            Detail::Progress(progress) => progress.state,
            detail => panic!("expected the state of {key:?}, got {detail:?}"),
        }
    })
}

#[test]
fn settle_urgent_transfers_first_and_the_others_smallest_first() {
    let mut ledger = TestLedger::default();
    ledger.expect_results([(1, build_queueing(build_transfer(1, 2, 1100)), Ok)]);
    let keys = [300, 100, 200, 500].map(|amount| queue_transfer(&mut ledger, 1, 2, amount));
    ledger.expect_results([(3, build_transfer_command(3, 1, 150), Ok)]);
    assert_eq!(
        read_states(&mut ledger, keys),
        [WAITING, Settled, WAITING, WAITING]
    );
    ledger.expect_results([
        (
            1,
            Command::SetUrgent {
                id: keys[3].id,
                is_urgent: true,
            },
            Ok,
        ),
        (3, build_transfer_command(3, 1, 400), Ok),
        (1, Command::CancelQueued(keys[1].id), AlreadySettled),
    ]);
    let small = queue_transfer(&mut ledger, 1, 2, 1);
    assert_eq!(
        read_states(&mut ledger, keys),
        [WAITING, Settled, WAITING, WAITING]
    );
    ledger.expect_results([(1, Command::CancelQueued(keys[3].id), Ok)]);
    assert_eq!(
        read_states(&mut ledger, keys),
        [WAITING, Settled, Settled, Cancelled]
    );
    ledger.now = EXPIRES_AT;
    assert_eq!(
        read_states(&mut ledger, [keys[0], small]),
        [Expired, Settled]
    );
}

#[test]
fn settle_a_scheduled_transfer_once_after_its_write_has_left_the_state() {
    let mut ledger = TestLedger::new(Parameters {
        retention_bytes: 1000,
        min_retention_us: 0,
        segment_record_count: 4,
        ..Parameters::default()
    });
    let not_before = Some(Timestamp(START_TIME.0 + 1_000_000));
    let key = submit_terms(
        &mut ledger,
        QueuedTransfer {
            not_before,
            ..build_terms(build_transfer(1, 2, 5))
        },
    );
    (0..100).for_each(|_| _ = ledger.submit_command(3, Command::Marker));
    assert!(ledger.follower.get_first_retained_index() > 0);
    assert_eq!(
        read_states(&mut ledger, [key]),
        [PaymentState::Queued {
            not_before,
            expires_at: EXPIRES_AT
        }]
    );
    ledger.now.0 += 1_000_000;
    ledger.execute_block(&[]);
    assert_eq!(read_states(&mut ledger, [key]), [Settled]);
    assert_eq!(ledger.get_balance(2), OPENING_BALANCE + 5);
}

#[test]
fn settle_a_cycle_although_one_bank_has_filled_its_queue() {
    let mut ledger = TestLedger::default();
    // Bank 1 has account 4 too.
    let results = Vec::from_iter((0..10).flat_map(|_| {
        let command = build_queueing(build_transfer(4, 5, 1 << 40));
        let writes = Vec::from_iter(
            (0..1001).map(|_| Operation::Write(ledger.build_write(command.clone()))),
        );
        list_results(&ledger.submit_operations(1, &writes))
    }));
    assert_eq!(
        results,
        [vec![Queued; 10_000], vec![QuotaExceeded; 10]].concat()
    );
    let cycle = [(2, 3, 1500), (3, 6, 1500), (6, 2, 1500), (2, 6, 5000)];
    let keys =
        cycle.map(|(debit, credit, amount)| queue_transfer(&mut ledger, debit, credit, amount));
    ledger.now.0 += 1_000_000;
    ledger.execute_block(&[]);
    assert_eq!(
        read_states(&mut ledger, keys),
        [Settled, Settled, Settled, WAITING]
    );
    assert_eq!(
        [2, 3, 6].map(|number| ledger.get_balance(number)),
        [OPENING_BALANCE; 3]
    );
}

#[test]
fn settle_no_queued_debit_of_a_restricted_bank() {
    let mut ledger = TestLedger::default();
    let keys = [(1, 2, 1200), (1, 2, 5000), (2, 1, 5000)]
        .map(|(debit, credit, amount)| queue_transfer(&mut ledger, debit, credit, amount));
    ledger.expect_governance([(GovernanceAction::SetRestriction(DEBITS), Ok)]);
    ledger.now.0 += 1_000_000;
    ledger.expect_results([(3, build_transfer_command(3, 1, 100), Ok)]);
    assert_eq!(
        read_states(&mut ledger, keys),
        [Rejected(BankRestricted), WAITING, WAITING]
    );
    ledger.expect_governance([(GovernanceAction::ReleaseHolds(BankId(1)), Ok)]);
    assert_eq!(
        read_states(&mut ledger, [keys[1], keys[2]]),
        [Expired, WAITING]
    );
}

#[test]
fn release_the_same_transfers_with_and_without_a_restart() {
    let roots = [false, true].map(|has_restart| {
        let mut ledger = TestLedger::default();
        ledger.expect_results([(1, build_transfer_command(1, 2, 1100), Ok)]);
        for _ in 0..5 {
            let command = build_queueing(build_transfer(1, 2, 1));
            let writes = Vec::from_iter(
                (0..1000).map(|_| Operation::Write(ledger.build_write(command.clone()))),
            );
            ledger.submit_operations(1, &writes);
        }
        let funding = AccountAmount {
            account_id: AccountId(1),
            amount: Amount(4500),
            currency: Currency::EUR,
        };
        ledger.expect_governance([(GovernanceAction::Fund(funding), Ok)]);
        assert_eq!(ledger.get_balance(1), 4400 - 4096);
        if has_restart {
            ledger.restart_executor(9);
        }
        ledger.execute_block(&[]);
        assert_eq!(ledger.get_balance(1), -CREDIT_LIMIT);
        ledger.follower.compute_root()
    });
    assert_eq!(roots[0], roots[1]);
}

#[test]
fn settle_nothing_that_a_replaced_key_has_queued() {
    let mut ledger = TestLedger::default();
    let not_before = Some(Timestamp(START_TIME.0 + 1_000_000));
    let scheduled = QueuedTransfer {
        not_before,
        ..build_terms(build_transfer(1, 2, 5))
    };
    let scheduled = submit_terms(&mut ledger, scheduled);
    let unfunded = queue_transfer(&mut ledger, 1, 2, 1200);
    let incoming = queue_transfer(&mut ledger, 2, 1, 5000);
    let replacement = GovernanceAction::ReplaceKeys {
        bank_id: BankId(1),
        public_key: get_bank_key(60),
    };
    ledger.expect_governance([(replacement, Ok)]);
    ledger.now.0 += 1_000_000;
    ledger.expect_results([(3, build_transfer_command(3, 1, 500), Ok)]);
    assert_eq!(ledger.get_balance(1), OPENING_BALANCE + 500);
    let outcomes = ledger.submit_operations(
        2,
        &[scheduled, unfunded, incoming].map(Operation::GetPaymentState),
    );
    let states = outcomes.into_iter().map(|outcome| match outcome.detail {
        Detail::Progress(progress) => progress.state,
        detail => panic!("expected a payment's state, got {detail:?}"),
    });
    assert_eq!(Vec::from_iter(states), [Expired, Expired, WAITING]);
}
