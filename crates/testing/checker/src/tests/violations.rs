//! Each check fails on a minimal history that violates it, and passes on its correct neighbour.

use std::ops::Range;

use super::CallResult::{IdConflict, InsufficientFunds, NotFound, TooOld};
use super::ViolationKind::*;
use super::*;

const OK: CallResult = CallResult::Ok;
const SECOND_US: u64 = 1_000_000;

fn create_call(
    time_us: Range<u64>,
    operation: CallOperation,
    result: CallResult,
    sequence: u64,
) -> Call {
    let answer = Some(Answer {
        complete_us: time_us.end,
        result,
        sequence,
        balance: 0,
    });
    Call {
        invoke_us: time_us.start,
        bank_id: 1,
        operation,
        answer,
    }
}

/// A transfer from account 1 to account 2.
fn create_transfer(
    time_us: Range<u64>,
    id: u128,
    amount: i64,
    result: CallResult,
    sequence: u64,
) -> Call {
    let operation = CallOperation::Transfer {
        id,
        debit_account: 1,
        credit_account: 2,
        amount,
    };
    create_call(time_us, operation, result, sequence)
}

fn create_unanswered(invoke_us: u64, id: u128, amount: i64) -> Call {
    Call {
        answer: None,
        ..create_transfer(invoke_us..invoke_us, id, amount, OK, 0)
    }
}

/// A read of account 1.
fn create_read(time_us: Range<u64>, balance: i64, sequence: u64) -> Call {
    let call = create_call(
        time_us,
        CallOperation::GetAccount { account_id: 1 },
        OK,
        sequence,
    );
    Call {
        answer: call.answer.map(|answer| Answer { balance, ..answer }),
        ..call
    }
}

fn create_lookup(time_us: Range<u64>, id: u128, result: CallResult, sequence: u64) -> Call {
    create_call(time_us, CallOperation::GetTransfer { id }, result, sequence)
}

#[track_caller]
fn assert_violations(calls: &[Call], expected: &[ViolationKind]) {
    let violations = check_calls(calls, &LivenessOptions::default()).violations;
    let actual: Vec<_> = violations.iter().map(|violation| violation.kind).collect();
    assert_eq!(actual, expected, "{violations}");
}

#[test]
fn accept_retries_conflicts_and_concurrent_reads() {
    let calls = [
        create_read(0..9, 100, 500),
        create_lookup(0..9, 1, NotFound, 500),
        create_unanswered(1, 1, 110),
        create_read(2..3, -10, 501),
        create_transfer(4..5, 2, 1, InsufficientFunds, 502),
        create_transfer(6..7, 1, 110, OK, 501),
        create_transfer(8..9, 1, 5, IdConflict, 0),
        create_lookup(10..11, 2, InsufficientFunds, 502),
        create_transfer(12..13, 1, 110, TooOld, 0),
    ];
    assert_violations(&calls, &[]);
}

#[test]
fn detect_two_transfers_at_one_sequence() {
    let calls = [
        create_transfer(0..1, 1, 5, OK, 1),
        create_transfer(2..3, 2, 5, OK, 1),
    ];
    assert_violations(&calls, &[SequenceReused]);
}

#[test]
fn detect_lost_transfer() {
    let saved = create_transfer(0..1, 1, 5, OK, 1);
    assert_violations(
        &[saved, create_lookup(2..3, 1, NotFound, 1)],
        &[LostTransfer],
    );
    assert_violations(
        &[saved, create_lookup(2..3, 1, NotFound, 0)],
        &[RealTimeOrder],
    );
    assert_violations(&[saved, create_read(2..3, 100, 1)], &[WrongBalance]);
    let found = create_lookup(2..3, 1, OK, 1);
    let calls = [
        create_unanswered(0, 1, 5),
        found,
        create_lookup(4..5, 1, NotFound, 1),
    ];
    assert_violations(&calls, &[LostTransfer]);
}

#[test]
fn detect_changed_result() {
    let saved = create_transfer(0..1, 1, 5, OK, 1);
    assert_violations(
        &[saved, create_transfer(2..3, 1, 5, InsufficientFunds, 1)],
        &[ResultChanged],
    );
    assert_violations(
        &[saved, create_lookup(2..3, 1, InsufficientFunds, 1)],
        &[ResultChanged],
    );
}

#[test]
fn detect_reordered_transfers() {
    let second = create_transfer(2..3, 2, 5, OK, 1);
    assert_violations(
        &[create_transfer(0..1, 1, 5, OK, 2), second],
        &[RealTimeOrder],
    );
    assert_violations(&[create_transfer(0..2, 1, 5, OK, 2), second], &[]);
}

#[test]
fn detect_stale_read() {
    let slow_transfer = create_transfer(0..9, 1, 5, OK, 1);
    let calls = [
        slow_transfer,
        create_read(1..2, 95, 1),
        create_read(3..4, 100, 0),
    ];
    assert_violations(&calls, &[RealTimeOrder]);
}

#[test]
fn detect_read_of_transfer_not_yet_submitted() {
    let calls = [create_read(0..1, 95, 1), create_transfer(2..3, 1, 5, OK, 1)];
    assert_violations(&calls, &[RealTimeOrder]);
    assert_violations(&[create_lookup(0..1, 1, OK, 1)], &[WrongResult]);
    assert_violations(
        &[create_transfer(0..1, 1, 5, IdConflict, 0)],
        &[WrongResult],
    );
}

#[test]
fn detect_wrong_result() {
    assert_violations(&[create_transfer(0..1, 1, 111, OK, 1)], &[WrongResult]);
    assert_violations(
        &[create_transfer(0..1, 1, 110, InsufficientFunds, 1)],
        &[WrongResult],
    );
    assert_violations(
        &[Call {
            bank_id: 2,
            ..create_transfer(0..1, 1, 5, OK, 1)
        }],
        &[WrongResult],
    );
    assert_violations(
        &[Call {
            bank_id: 2,
            ..create_read(0..1, 100, 0)
        }],
        &[WrongResult],
    );
    for credit_account in [1, 4, 5] {
        let operation = CallOperation::Transfer {
            id: 1,
            debit_account: 1,
            credit_account,
            amount: 5,
        };
        assert_violations(&[create_call(0..1, operation, OK, 1)], &[WrongResult]);
    }
}

#[test]
fn detect_wrong_conflict() {
    let saved = create_transfer(0..1, 1, 5, OK, 1);
    assert_violations(
        &[saved, create_transfer(2..3, 1, 5, IdConflict, 0)],
        &[WrongResult],
    );
    assert_violations(&[saved, create_transfer(2..3, 1, 6, OK, 1)], &[WrongResult]);
}

#[test]
fn detect_duplicate_execution() {
    let first = create_transfer(0..1, 1, 5, OK, 1);
    assert_violations(
        &[first, create_transfer(2..3, 1, 5, OK, 2)],
        &[DuplicateExecution],
    );
    assert_violations(
        &[first, create_transfer(2..3, 2, 5, OK, 3)],
        &[UnexplainedWrites],
    );
    assert_violations(
        &[
            first,
            Call {
                bank_id: 2,
                ..create_lookup(2..3, 1, NotFound, 1)
            },
        ],
        &[],
    );
}

#[test]
fn bound_balances_by_unresolved_transfers() {
    let create_calls = |balance, sequence| {
        [
            create_read(0..1, 100, 0),
            create_unanswered(2, 1, 5),
            create_read(3..4, balance, sequence),
        ]
    };
    assert_violations(&create_calls(100, 0), &[]);
    assert_violations(&create_calls(95, 1), &[]);
    assert_violations(&create_calls(95, 0), &[WrongBalance]);
    assert_violations(&create_calls(90, 1), &[WrongBalance]);
    assert_violations(&create_calls(101, 1), &[WrongBalance]);
    assert_violations(&create_calls(95, 2), &[UnexplainedWrites]);
}

#[test]
fn detect_commit_stall() {
    let first = create_transfer(0..1, 1, 5, OK, 1);
    let create_second = |time_us| create_transfer(time_us, 2, 5, OK, 2);
    // Both the cluster and the bank have stalled.
    assert_violations(&[first, create_second(2..6 * SECOND_US)], &[CommitStall; 2]);
    assert_violations(&[first, create_second(2 * SECOND_US..6 * SECOND_US)], &[]);
    let late = create_second(9 * SECOND_US..9 * SECOND_US);
    assert_violations(&[first, late], &[]);
    assert_violations(&[first, create_unanswered(2, 3, 5), late], &[CommitStall]);
    let unanswered = [
        create_unanswered(0, 1, 5),
        create_unanswered(6 * SECOND_US, 2, 5),
    ];
    assert_violations(&unanswered, &[CommitStall]);
}

#[test]
fn detect_stall_of_one_bank_while_another_is_served() {
    for (end_s, is_violated) in [(5, false), (6, true)] {
        let create_served = |second: u64| Call {
            bank_id: 2,
            ..create_transfer(
                second * SECOND_US..second * SECOND_US,
                second.into(),
                5,
                OK,
                second,
            )
        };
        let mut calls = Vec::from_iter((1..end_s).map(create_served));
        calls.push(create_transfer(0..end_s * SECOND_US, 0, 5, OK, end_s));
        let report = check_calls(&calls, &LivenessOptions::default());
        assert_eq!(report.longest_bank_stall_us, end_s * SECOND_US);
        assert_eq!(report.violations.contains_kind(CommitStall), is_violated);
    }
}

#[test]
fn measure_stall_from_end_of_outage() {
    let calls = [create_transfer(0..20 * SECOND_US, 1, 5, OK, 1)];
    for (outage_end_s, is_violated) in [(16, false), (14, true)] {
        let outages_us = vec![
            SECOND_US..9 * SECOND_US,
            8 * SECOND_US..outage_end_s * SECOND_US,
        ];
        let report = check_calls(
            &calls,
            &LivenessOptions {
                outages_us,
                ..Default::default()
            },
        );
        assert_eq!(report.longest_stall_us, (20 - outage_end_s) * SECOND_US);
        assert_eq!(report.violations.contains_kind(CommitStall), is_violated);
    }
}

/// Checks 60 s of 100 transfers per second. `answer_transfer` maps the time of an invocation to that of
/// its answer and the result.
fn has_throughput_collapse(
    outages_us: Option<Range<u64>>,
    answer_transfer: impl Fn(u64) -> (u64, CallResult),
) -> bool {
    let mut checker = HistoryChecker::new(create_accounts());
    checker.requires_throughput = true;
    for number in 1..=6000 {
        let invoke_us = number * SECOND_US / 100;
        let (complete_us, result) = answer_transfer(invoke_us);
        let time_us = invoke_us..complete_us;
        checker.add_call(&create_transfer(
            time_us,
            number.into(),
            999,
            result,
            number,
        ));
    }
    let options = LivenessOptions {
        outages_us: Vec::from_iter(outages_us),
        ..Default::default()
    };
    let violations = checker.check_calls(&options).violations;
    let is_expected = |violation: &Violation| violation.kind == ThroughputCollapse;
    assert!(violations.iter().all(is_expected), "{violations}");
    !violations.is_empty()
}

#[test]
fn detect_throughput_collapse_without_a_stall() {
    // From `start_s` on, the cluster needs `percent` of the time between two transfers for each.
    let slow_down_from = |start_s: u64, percent: u64| {
        move |invoke_us: u64| {
            let backlog_us = invoke_us.saturating_sub(start_s * SECOND_US) * (percent - 100) / 100;
            (invoke_us + backlog_us, InsufficientFunds)
        }
    };
    assert!(!has_throughput_collapse(None, slow_down_from(0, 110)));
    assert!(has_throughput_collapse(None, slow_down_from(0, 135)));
    assert!(has_throughput_collapse(None, slow_down_from(50, 3500)));
    let outage_us = Some(50 * SECOND_US..400 * SECOND_US);
    assert!(!has_throughput_collapse(
        outage_us,
        slow_down_from(50, 3500)
    ));
}

#[test]
fn accept_throughput_with_stalls_below_the_limit() {
    assert!(!has_throughput_collapse(None, |invoke_us| {
        (invoke_us.next_multiple_of(4_900_000), InsufficientFunds)
    }));
}

#[test]
fn count_no_too_old_as_throughput() {
    assert!(has_throughput_collapse(None, |invoke_us| {
        match invoke_us < 50 * SECOND_US {
            true => (invoke_us, InsufficientFunds),
            false => (invoke_us, TooOld),
        }
    }));
}

#[test]
fn detect_too_old_while_every_record_is_retained() {
    for call in [
        create_transfer(2..3, 1, 5, TooOld, 0),
        create_lookup(2..3, 1, TooOld, 0),
    ] {
        for (retained_until_us, is_violated) in [(3, false), (4, true)] {
            let mut checker = HistoryChecker::new(create_accounts());
            checker.retained_until_us = retained_until_us;
            checker.add_call(&create_transfer(0..1, 1, 5, OK, 1));
            checker.add_call(&call);
            let violations = checker.check_calls(&LivenessOptions::default()).violations;
            assert_eq!(violations.contains_kind(WrongResult), is_violated);
        }
    }
}
