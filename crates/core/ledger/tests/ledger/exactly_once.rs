//! Duplicates, horizons, read failures and the read budget.

use heronfield_ledger::{ExecutionError, Executor, HashSeed, HistoryIndex};
use heronfield_protocol::*;

use crate::harness::*;

#[test]
fn return_the_first_outcome_in_the_same_block_later_and_after_a_restart() {
    let mut ledger = TestLedger::default();
    let rejected = ledger.build_write(build_transfer_command(1, 4, 1500));
    let accepted = ledger.build_write(build_transfer_command(4, 1, 900));
    let conflicting = Write {
        command: build_transfer_command(4, 1, 901),
        ..accepted.clone()
    };
    let operations = [rejected, accepted, conflicting].map(Operation::Write);
    let request = ledger.build_request(1, &operations);
    let expected = [
        Outcome::new(ResultCode::InsufficientFunds, 1),
        Outcome::new(ResultCode::Ok, 2),
        Outcome::new(ResultCode::IdConflict, 2),
    ];
    for seed in 1..4 {
        for outcomes in ledger.execute_block(&[request.clone(), request.clone()]) {
            assert_eq!(outcomes, expected);
        }
        ledger.restart_executor(seed);
    }
    assert_eq!(ledger.get_balance(1), 1900);
}

#[test]
fn keep_the_ids_of_banks_apart() {
    let mut ledger = TestLedger::default();
    let write = ledger.build_write(build_transfer_command(1, 3, 5));
    ledger.submit_write(1, &write);
    assert_eq!(
        ledger.submit_operations(2, &[build_lookup(&write)])[0].result,
        ResultCode::NotFound
    );
    let write = Write {
        command: build_transfer_command(2, 3, 7),
        ..write
    };
    assert_eq!(
        ledger.submit_write(2, &write),
        Outcome::new(ResultCode::Ok, 2)
    );
}

#[test]
fn refuse_a_write_dated_after_its_request() {
    let mut ledger = TestLedger::default();
    let mut write = ledger.build_write(build_transfer_command(1, 2, 5));
    write.created_at.0 += 2_000_000;
    assert_eq!(
        ledger.submit_write(1, &write),
        Outcome::new(ResultCode::TooNew, 0)
    );
    ledger.now = write.created_at;
    assert_eq!(
        ledger.submit_write(1, &write),
        Outcome::new(ResultCode::Ok, 1)
    );
}

#[test]
fn forget_an_outcome_only_after_both_retention_limits() {
    let mut ledger = TestLedger::new(Parameters {
        retention_bytes: 500,
        min_retention_us: 1_000_000,
        segment_record_count: 4,
        ..Parameters::default()
    });
    let write = ledger.build_write(build_transfer_command(1, 2, 5));
    ledger.submit_write(1, &write);
    for _ in 0..40 {
        ledger.submit_command(2, build_transfer_command(2, 3, 1));
    }
    assert_eq!(
        ledger.submit_write(1, &write),
        Outcome::new(ResultCode::Ok, 1)
    );
    ledger.now.0 += 2_000_000;
    ledger.execute_block(&[]);
    let first_retained_index = ledger.follower.get_first_retained_index() as usize;
    let retained_bytes = ledger.history.records[first_retained_index..]
        .concat()
        .len();
    assert!(
        (500..900).contains(&retained_bytes),
        "retained_bytes={retained_bytes}"
    );

    let operations = [Operation::Write(write.clone()), build_lookup(&write)];
    assert_eq!(
        list_results(&ledger.submit_operations(1, &operations)),
        [ResultCode::IdUsed; 2]
    );
    assert_eq!(ledger.get_balance(1), 995);
    let mut backdated_write = ledger.build_write(build_transfer_command(1, 2, 5));
    backdated_write.created_at = write.created_at;
    assert_eq!(
        ledger.submit_write(1, &backdated_write).result,
        ResultCode::TooOld
    );
    // Horizons are per bank, and exact.
    assert_eq!(
        ledger.submit_operations(3, &operations[1..])[0].result,
        ResultCode::NotFound
    );
    let mut later_write = ledger.build_write(build_transfer_command(1, 2, 5));
    later_write.created_at.0 = write.created_at.0 + 1;
    assert_eq!(ledger.submit_write(1, &later_write).result, ResultCode::Ok);
}

#[test]
fn change_nothing_when_a_read_fails() {
    let mut ledger = TestLedger::default();
    let first = ledger.build_write(build_transfer_command(1, 2, 5));
    let second = ledger.build_write(build_transfer_command(1, 2, 7));
    ledger.submit_write(1, &first);
    let requests = [ledger.build_request(1, &[second, first].map(Operation::Write))];
    ledger.history.is_failing = true;
    let result = ledger.try_execute_block(&requests);
    assert!(matches!(
        result,
        Err(ExecutionError::Read {
            record_index: 0,
            ..
        })
    ));
    ledger.history.is_failing = false;
    let expected = [2, 1].map(|sequence| Outcome::new(ResultCode::Ok, sequence));
    assert_eq!(ledger.execute_block(&requests), [expected]);
}

#[test]
fn refuse_an_index_that_lacks_or_repeats_records() {
    let mut ledger = TestLedger::default();
    ledger.submit_command(1, build_transfer_command(1, 2, 5));
    for (copy_count, is_accepted) in [(0, false), (1, true), (2, false)] {
        let mut index = HistoryIndex::new(&ledger.parameters, HashSeed([1; 16]), 0..1);
        let pieces = vec![(0, &ledger.history.records[0][..]); copy_count];
        index.add_records(&pieces, true).unwrap();
        let result = Executor::new(
            ledger.follower.fork_tables(),
            index,
            ledger.parameters,
            CLUSTER_ID,
        );
        assert_eq!(result.is_ok(), is_accepted, "copy_count={copy_count}");
    }
}

#[test]
fn throttle_only_the_bank_that_floods_and_stop_its_reads() {
    let mut ledger = TestLedger::new(Parameters {
        recent_record_count: 0,
        old_read_cost_us: 80_000,
        read_budget_us: 200_000,
        ..Parameters::default()
    });
    let count_accepted = |outcomes: Vec<Outcome>| {
        outcomes
            .iter()
            .filter(|outcome| outcome.result == ResultCode::Ok)
            .count()
    };
    let write = ledger.build_write(build_transfer_command(1, 2, 5));
    ledger.submit_write(1, &write);
    let (lookups, retries) = (
        vec![build_lookup(&write); 100],
        vec![Operation::Write(write); 100],
    );

    assert_eq!(count_accepted(ledger.submit_operations(1, &lookups)), 10);
    assert_eq!(
        ledger.submit_command(1, build_transfer_command(1, 2, 5)),
        ResultCode::Ok
    );
    assert_eq!(count_accepted(ledger.submit_operations(1, &retries)), 11);
    ledger.restart_executor(1);
    assert_eq!(
        list_results(&ledger.submit_operations(1, &retries)),
        [ResultCode::Throttled; 100]
    );
    assert_eq!(ledger.history.read_count.get(), 21);
    assert_eq!(
        ledger.submit_command(2, build_transfer_command(2, 3, 5)),
        ResultCode::Ok
    );
    ledger.now.0 += 300_000;
    assert_eq!(count_accepted(ledger.submit_operations(1, &lookups)), 10);
}

/// The largest bank resends five seconds of its traffic after an outage, in one second of block time.
#[test]
fn throttle_no_write_of_a_bank_that_resends_whole_requests() {
    for recent_record_count in [0, u64::MAX] {
        let mut ledger = TestLedger::new(Parameters {
            recent_record_count,
            ..Parameters::default()
        });
        let mut build_operation =
            |_| Operation::Write(ledger.build_write(build_transfer_command(1, 2, 1)));
        let operations = Vec::from_iter((0..100_000).map(&mut build_operation));
        let submit_all = |ledger: &mut TestLedger| {
            let requests = operations.chunks(1000);
            Vec::from_iter(requests.flat_map(|request| {
                ledger.now.0 += 10_000;
                ledger.submit_operations(1, request)
            }))
        };
        let first_outcomes = submit_all(&mut ledger);
        let throttled_count = submit_all(&mut ledger)
            .iter()
            .zip(&first_outcomes)
            .filter(|(outcome, first_outcome)| outcome != first_outcome)
            .count();
        assert_eq!(
            throttled_count, 0,
            "recent_record_count={recent_record_count}"
        );
    }
}

#[test]
fn execute_dependent_operations_only_after_the_required_write() {
    use ResultCode::{InsufficientFunds, NotFound, Ok, Throttled};
    let mut ledger = TestLedger::default();
    let [first, second, independent] =
        [5000, 2, 4].map(|amount| ledger.build_write(build_transfer_command(1, 2, amount)));
    let requirement = Operation::RequireWrite {
        id: first.id,
        dependent_count: 1,
    };
    let later = [
        requirement,
        Operation::Write(second),
        Operation::Write(independent),
    ];
    let early_results = list_results(&ledger.submit_operations(1, &later));
    assert_eq!(early_results, [NotFound, Throttled, Ok]);
    assert_eq!(ledger.get_balance(1), OPENING_BALANCE - 4);

    // A rejection in the same block is an outcome too.
    let requests = [&[Operation::Write(first)][..], &later]
        .map(|operations| ledger.build_request(1, operations));
    let outcomes = ledger.execute_block(&requests).concat();
    assert_eq!(list_results(&outcomes), [InsufficientFunds, Ok, Ok, Ok]);
    assert_eq!(ledger.get_balance(1), OPENING_BALANCE - 6);

    let unbounded = Operation::RequireWrite {
        id: OperationId::from_u128(1),
        dependent_count: u32::MAX,
    };
    let requests = [&[unbounded][..], &later].map(|operations| ledger.build_request(1, operations));
    assert_eq!(
        list_results(&ledger.execute_block(&requests).concat()),
        [NotFound, Ok, Ok, Ok]
    );
}

#[test]
fn skip_the_dependents_of_a_skipped_requirement() {
    use ResultCode::{NotFound, Ok, Throttled};
    let require_write = |dependent_count| Operation::RequireWrite {
        id: OperationId::from_u128(u128::MAX),
        dependent_count,
    };
    let index_requirement = Operation::RequireIndex {
        end_index: u64::MAX,
        dependent_count: 1,
    };
    for (rules, last_requirement, expected) in [
        (RulesVersion::V2, require_write(1), [Ok, Ok]),
        (RulesVersion::V3, require_write(1), [Throttled, Ok]),
        (RulesVersion::V3, require_write(u32::MAX), [Throttled; 2]),
        (RulesVersion::V3, index_requirement, [Throttled, Ok]),
    ] {
        let mut ledger = TestLedger::default();
        ledger.rules = rules;
        let mut operations = vec![require_write(1), last_requirement];
        operations.extend([1, 2].map(|amount| {
            Operation::Write(ledger.build_write(build_transfer_command(1, 2, amount)))
        }));
        assert_eq!(
            list_results(&ledger.submit_operations(1, &operations)),
            [[NotFound, Throttled], expected].concat(),
            "rules={rules:?} operations={operations:?}"
        );
    }
}
