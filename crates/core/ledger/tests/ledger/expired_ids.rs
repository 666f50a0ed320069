//! Ids whose records have left the retention, and which only the id index knows.

use heronfield_ledger::ExecutionError;
use heronfield_protocol::ResultCode::*;
use heronfield_protocol::*;

use crate::harness::*;
use crate::repeats::{expire_all_records, expire_records, redate_write};

const ID_RETENTION_US: u64 = 60_000_000;

/// Returns a ledger in which `rules` have expired the returned transfer, which is record 1.
fn expire_transfer(rules: RulesVersion) -> (TestLedger, Write<'static>) {
    let mut ledger = TestLedger::new(Parameters {
        retention_bytes: 2000,
        min_retention_us: 0,
        segment_record_count: 4,
        id_retention_us: ID_RETENTION_US,
        id_span_segment_count: 64,
        ..Parameters::default()
    });
    ledger.rules = rules;
    ledger.submit_command(2, Command::Marker);
    let write = ledger.build_write(build_transfer_command(1, 2, 5));
    assert_eq!(ledger.submit_write(1, &write).result, Ok);
    expire_all_records(&mut ledger);
    (ledger, write)
}

#[track_caller]
fn expect_id_used(outcomes: &[Outcome]) {
    for outcome in outcomes {
        assert_eq!(
            (outcome.result, &outcome.detail),
            (IdUsed, &Detail::RecordIndex(1))
        );
    }
}

#[test]
fn name_the_first_record_of_an_expired_id_under_any_date_and_terms() {
    let (mut ledger, first) = expire_transfer(RulesVersion::V4);
    for seed in 0..4 {
        let redated = redate_write(&first, ledger.now);
        let other_terms = Write {
            command: build_transfer_command(1, 2, 6),
            ..redate_write(&first, Timestamp(ledger.now.0 + 1))
        };
        let mut operations = vec![build_lookup(&first), build_lookup(&redated)];
        operations
            .extend([first.clone(), redated.clone(), redated, other_terms].map(Operation::Write));
        // The second request finds the tombstone of the first in the retained history.
        for _ in 0..2 {
            expect_id_used(&ledger.submit_operations(1, &operations));
            ledger.restart_executor(seed);
        }
        expire_all_records(&mut ledger);
    }
    assert_eq!(ledger.get_balance(1), 995);
    let other_bank_write = Write {
        command: Command::Marker,
        ..redate_write(&first, ledger.now)
    };
    assert_eq!(ledger.submit_write(2, &other_bank_write).result, Ok);
}

#[test]
fn record_nothing_for_an_expired_id_that_is_unchanged_or_too_new() {
    let (mut ledger, first) = expire_transfer(RulesVersion::V4);
    let (sequence, record_count) = (
        ledger.follower.get_sequence(),
        ledger.follower.get_record_count(),
    );
    expect_id_used(&[ledger.submit_write(1, &first)]);
    let future_write = redate_write(&first, Timestamp(ledger.now.0 + 2_000_000));
    assert_eq!(
        ledger.submit_write(1, &future_write),
        Outcome::new(TooNew, sequence)
    );
    assert_eq!(ledger.follower.get_record_count(), record_count);
    // A later date has a record, but is no write.
    assert_eq!(
        ledger
            .submit_write(1, &redate_write(&first, ledger.now))
            .sequence,
        sequence
    );
}

#[test]
fn never_apply_a_write_that_was_answered_id_used_after_the_index_has_dropped_its_id() {
    let (mut ledger, first) = expire_transfer(RulesVersion::V4);
    expire_records(&mut ledger, 260);
    let redated = redate_write(&first, ledger.now);
    expect_id_used(&[ledger.submit_write(1, &redated)]);
    for _ in 0..3 {
        ledger.now.0 += ID_RETENTION_US;
        let end_index = ledger.follower.get_record_count() + 256;
        expire_records(&mut ledger, end_index);
    }
    assert_eq!(ledger.submit_write(1, &redated).result, TooOld);
    assert_eq!(ledger.get_balance(1), 995);
    // Beyond the window, a further date makes it a new write.
    assert_eq!(
        ledger
            .submit_write(1, &redate_write(&first, ledger.now))
            .result,
        Ok
    );
}

#[test]
fn replay_earlier_rules_without_the_index() {
    let (mut ledger, first) = expire_transfer(RulesVersion::V3);
    assert_eq!(ledger.submit_write(1, &first).result, TooOld);
    assert_eq!(
        ledger
            .submit_write(1, &redate_write(&first, ledger.now))
            .result,
        Ok
    );
}

/// Returns a UUIDv7 that was generated at `time`.
fn build_dated_id(time: Timestamp) -> OperationId {
    OperationId::from_u128(u128::from(time.0 / 1000) << 80 | 0x7000_8000 << 48)
}

#[test]
fn refuse_each_id_that_may_have_expired_under_earlier_rules_until_the_import() {
    let (mut ledger, first) = expire_transfer(RulesVersion::V3);
    let retained_write = ledger.build_write(Command::Marker);
    ledger.submit_write(1, &retained_write);
    let import = ledger.build_import();
    (ledger.rules, ledger.now.0) = (RulesVersion::V4, ledger.now.0 + 1_000_000);
    let mut new_write = ledger.build_write(build_transfer_command(1, 2, 1));
    for id in [first.id, new_write.id, build_dated_id(ledger.now)] {
        new_write.id = id;
        let operations = [
            build_lookup(&new_write),
            Operation::Write(new_write.clone()),
        ];
        assert_eq!(
            list_results(&ledger.submit_operations(1, &operations)),
            [IndexBehind; 2]
        );
        ledger.restart_executor(id.0[15]);
    }
    // A retained id is answered. No segment expires meanwhile, however many records follow.
    for _ in 0..200 {
        assert_eq!(
            ledger
                .submit_write(1, &redate_write(&retained_write, ledger.now))
                .result,
            Ok
        );
    }
    assert_eq!(ledger.build_import(), import);

    let end_segment = import.end_segment - 1;
    ledger.expect_governance([
        (
            GovernanceAction::ImportIds(IdImport {
                end_segment,
                ..import
            }),
            WrongImport,
        ),
        (GovernanceAction::ImportIds(import), Ok),
        (GovernanceAction::ImportIds(import), WrongImport),
    ]);
    expect_id_used(&[ledger.submit_write(1, &redate_write(&first, ledger.now))]);
    assert_eq!(
        ledger.submit_command(1, build_transfer_command(1, 2, 1)),
        Ok
    );
    assert_eq!(ledger.get_balance(1), 994);
    expire_all_records(&mut ledger);
}

#[test]
fn keep_a_span_of_any_age_until_an_eighth_of_a_span_has_followed_it() {
    let (mut ledger, first) = expire_transfer(RulesVersion::V4);
    let mut results = Vec::new();
    while ledger.follower.get_first_retained_index() <= 256 + 32 {
        results.push(ledger.submit_operations(1, &[build_lookup(&first)])[0].result);
        ledger.now.0 += ID_RETENTION_US;
        ledger.submit_command(2, Command::Marker);
    }
    assert!(
        results.iter().all(|&result| result == IdUsed),
        "results={results:?}"
    );
    assert_eq!(
        ledger.submit_operations(1, &[build_lookup(&first)])[0].result,
        TooOld
    );
}

#[test]
fn charge_a_short_read_of_writes_a_twenty_fifth_of_a_query() {
    for (record_count, expected_count) in [(64, 1250), (65, 50)] {
        let mut ledger = TestLedger::default();
        let build_request = |start_index| {
            let query = ActivityQuery::ReadWrites {
                start_index,
                end_index: start_index + record_count,
                max_entry_count: 1,
            };
            ledger.build_request(1, &[Operation::Query(query)])
        };
        let requests = Vec::from_iter((0..2000).map(build_request));
        let output = ledger.try_execute_block(&requests).unwrap();
        assert_eq!(output.page_jobs.len(), expected_count);
    }
}

#[test]
fn never_take_an_unreadable_index_for_an_unused_id() {
    let (mut ledger, first) = expire_transfer(RulesVersion::V4);
    let requests = [ledger.build_request(1, &[Operation::Write(redate_write(&first, ledger.now))])];
    ledger.history.is_failing = true;
    let result = ledger.try_execute_block(&requests);
    assert!(matches!(result, Err(ExecutionError::IdIndex(_))));
    ledger.history.is_failing = false;
    expect_id_used(&ledger.execute_block(&requests)[0]);
}

#[test]
fn charge_hits_in_the_index_to_the_budget_of_their_bank() {
    let (mut ledger, first) = expire_transfer(RulesVersion::V4);
    let requests = vec![ledger.build_request(1, &vec![build_lookup(&first); 1000]); 11];
    let requests = Vec::from_iter((0..).zip(requests).map(|(nonce, mut request)| {
        request.header.nonce = nonce;
        request
    }));
    let results = list_results(&ledger.execute_block(&requests).concat());
    assert_eq!(
        results,
        [vec![IdUsed; 10_000], vec![Throttled; 1000]].concat()
    );
    assert_eq!(ledger.submit_command(1, Command::Marker), Ok);
}

#[test]
fn expire_a_backlog_at_half_a_million_records_a_second() {
    for (rules, expected_counts) in [(RulesVersion::V3, [1, 1]), (RulesVersion::V4, [2, 5])] {
        let mut ledger = TestLedger::new(Parameters {
            retention_bytes: 1,
            min_retention_us: 10_000_000,
            segment_record_count: 1024,
            ..Parameters::default()
        });
        ledger.rules = rules;
        for _ in 0..5 {
            let writes = [(); 1000].map(|()| Operation::Write(ledger.build_write(Command::Marker)));
            ledger.submit_operations(1, &writes);
        }
        // No segment is old enough at this marker, and four are at the next block, 6 ms later.
        ledger.now.0 += 9_995_000;
        ledger.submit_command(2, Command::Marker);
        ledger.now.0 += 5000;
        let mut block_count = 0;
        while ledger.follower.get_first_retained_index() < 4096 {
            ledger.submit_command(2, Command::Marker);
            block_count += 1;
        }
        assert!(
            (expected_counts[0]..=expected_counts[1]).contains(&block_count),
            "rules={rules:?}, block_count={block_count}"
        );
    }
}
