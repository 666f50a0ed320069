//! A used id under another date or with other terms, and the bank's own id index.

use heronfield_protocol::ResultCode::{
    Cancelled, IdConflict, IndexBehind, InsufficientFunds, Malformed, NotApproved, NotFound, Ok,
    Throttled, TooNew, TooOld, Unauthorized,
};
use heronfield_protocol::*;

use crate::harness::*;

pub fn build_ledger() -> TestLedger {
    TestLedger::new(Parameters {
        retention_bytes: 2000,
        min_retention_us: 0,
        segment_record_count: 4,
        // Only the horizon remains once the next segment has expired.
        id_retention_us: 0,
        id_span_segment_count: 1,
        ..Parameters::default()
    })
}

pub fn redate_write(write: &Write<'static>, created_at: Timestamp) -> Write<'static> {
    Write {
        created_at,
        ..write.clone()
    }
}

fn append_markers(ledger: &mut TestLedger, marker_count: usize) {
    for _ in 0..marker_count {
        ledger.submit_command(3, Command::Marker);
    }
}

/// Adds writes of bank 3 until the records before `end_index` have expired.
pub fn expire_records(ledger: &mut TestLedger, end_index: u64) {
    while ledger.follower.get_first_retained_index() < end_index {
        append_markers(ledger, 1);
    }
}

/// Also expires the next segment, whereby a ledger from [`build_ledger`] drops all their ids.
pub fn expire_all_records(ledger: &mut TestLedger) {
    let segment_size = ledger.parameters.segment_record_count;
    expire_records(ledger, ledger.follower.get_record_count() + segment_size);
}

fn build_hold(reference: &'static str, timeout_us: u64) -> Command<'static> {
    let transfer = Transfer {
        reference: Reference::new(reference).unwrap(),
        ..build_transfer(1, 2, 5)
    };
    Command::CreateHold(Box::new(Hold {
        transfer,
        timeout_us,
        group_digest: None,
    }))
}

fn build_group(reference: &str, leg_count: usize) -> Command<'static> {
    let leg = GroupLeg {
        debit_account: AccountId(1),
        credit_account: AccountId(2),
        amount: Amount(5),
        currency: Currency::EUR,
        hold_id: None,
    };
    Command::TransferGroup(Group {
        legs: vec![leg; leg_count].try_into().unwrap(),
        reference: Reference::new(reference.to_owned()).unwrap(),
    })
}

#[test]
fn never_apply_an_answered_repeat() {
    let (transfer, hold) = (build_transfer_command(1, 2, 5), build_hold("", 1000));
    let uncovered = build_transfer_command(1, 2, 5000);
    let cases = [
        (transfer.clone(), transfer.clone(), Ok),
        (
            transfer.clone(),
            build_transfer_command(1, 2, 6),
            IdConflict,
        ),
        (uncovered.clone(), uncovered, InsufficientFunds),
        (Command::CancelId, transfer.clone(), IdConflict),
        (Command::CancelId, Command::CancelId, Cancelled),
        (transfer, Command::CancelId, IdConflict),
        (hold.clone(), hold, Ok),
        (build_group("", 2), build_group("", 2), Ok),
    ];
    for (first_command, command, expected_result) in cases {
        let mut ledger = build_ledger();
        let first = ledger.build_write(first_command);
        ledger.submit_write(1, &first);
        let stored = ledger
            .submit_operations(1, &[build_lookup(&first)])
            .remove(0);
        append_markers(&mut ledger, 30);
        let repeat = Write {
            command,
            ..redate_write(&first, ledger.now)
        };
        let outcome = ledger.submit_write(1, &repeat);
        assert_eq!((outcome.result, outcome.sequence), (expected_result, 1));
        let balance = ledger.get_balance(1);

        expire_records(&mut ledger, 1);
        ledger.restart_executor(1);
        assert_eq!(ledger.submit_write(1, &repeat), outcome, "{repeat:?}");
        let requirement = Operation::RequireWrite {
            id: first.id,
            dependent_count: 1,
        };
        let outcomes = ledger.submit_operations(1, &[requirement, build_lookup(&repeat)]);
        assert_eq!(list_results(&outcomes), [Ok, stored.result]);
        assert_eq!(outcomes[1].detail, stored.detail);
        // The horizon has risen only to the first date.
        let mut fresh = ledger.build_write(Command::Marker);
        fresh.created_at.0 = first.created_at.0 + 1;
        assert_eq!(ledger.submit_write(1, &fresh).result, Ok);

        expire_all_records(&mut ledger);
        assert_eq!(ledger.submit_write(1, &repeat).result, TooOld);
        assert_eq!(ledger.get_balance(1), balance);
    }
}

#[test]
fn record_only_the_highest_date_of_a_block() {
    let mut ledger = build_ledger();
    let first = ledger.build_write(build_transfer_command(1, 2, 5));
    let operations = [0, 7, -3, 9, 8].map(|offset_us| {
        Operation::Write(redate_write(
            &first,
            Timestamp(ledger.now.0.wrapping_add_signed(offset_us)),
        ))
    });
    let mut expected = vec![
        Outcome {
            detail: Detail::Repeat {
                first_created_at: first.created_at
            },
            ..Outcome::new(Ok, 1)
        };
        5
    ];
    expected[0].detail = Detail::None;
    // A retry of the request gets identical outcomes and adds no record.
    for _ in 0..2 {
        assert_eq!(ledger.submit_operations(1, &operations), expected);
        assert_eq!(ledger.follower.get_record_count(), 2);
    }
    expire_all_records(&mut ledger);
    assert_eq!(
        list_results(&ledger.submit_operations(1, &operations)),
        [TooOld; 5]
    );
}

#[test]
fn read_one_record_after_any_number_of_repeats() {
    let mut ledger = TestLedger::default();
    let first = ledger.build_write(build_transfer_command(1, 2, 5));
    ledger.submit_write(1, &first);
    for repeat_count in 1..=1000 {
        let outcome = ledger.submit_write(1, &redate_write(&first, ledger.now));
        assert_eq!((outcome.result, outcome.sequence), (Ok, 1));
        assert_eq!(ledger.history.read_count.get(), repeat_count);
        if repeat_count % 100 == 0 {
            ledger.restart_executor(repeat_count as u8);
        }
    }
    // Only the newest record covers this date.
    ledger.submit_write(1, &redate_write(&first, Timestamp(ledger.now.0 - 1000)));
    assert_eq!(ledger.follower.get_record_count(), 1001);
}

#[test]
fn give_no_definite_answer_to_a_repeat_dated_after_its_request() {
    let mut ledger = build_ledger();
    let first = ledger.build_write(build_transfer_command(1, 2, 5));
    ledger.submit_write(1, &first);
    let repeat = redate_write(&first, Timestamp(u64::MAX));
    assert_eq!(ledger.submit_write(1, &repeat).result, TooNew);
    expire_all_records(&mut ledger);
    assert_eq!(ledger.submit_command(1, Command::Marker), Ok);
}

#[test]
fn record_a_repeated_proposal_only_with_a_quorum() {
    let mut ledger = build_ledger();
    let mut proposal = ledger.build_proposal(GovernanceAction::Fund(AccountAmount {
        account_id: AccountId(1),
        amount: Amount(5),
        currency: Currency::EUR,
    }));
    let first = approve_proposal(&proposal);
    ledger.submit_write(0, &first);
    let unapproved = redate_write(&first, ledger.now);
    let cancellation = Write {
        command: Command::CancelId,
        ..unapproved.clone()
    };
    assert_eq!(ledger.submit_write(0, &unapproved).result, NotApproved);
    assert_eq!(ledger.submit_write(0, &cancellation).result, Unauthorized);
    assert_eq!(ledger.follower.get_record_count(), 1);

    proposal.created_at = ledger.now;
    let repeat = approve_proposal(&proposal);
    let outcome = ledger.submit_write(0, &repeat);
    assert_eq!(outcome.result, Ok);
    expire_all_records(&mut ledger);
    assert_eq!(ledger.submit_write(0, &repeat), outcome);
    assert_eq!(ledger.get_balance(1), OPENING_BALANCE + 5);
}

#[test]
fn limit_the_bytes_that_repeats_add() {
    let mut ledger = TestLedger::default();
    let writes = Vec::from_iter((0..1000).map(|_| {
        // Bank 2 may not debit account 1, so each group is a single record.
        ledger.build_write(build_group(&"x".repeat(175), 16))
    }));
    ledger.submit_operations(
        2,
        &Vec::from_iter(writes.iter().cloned().map(Operation::Write)),
    );
    let mut results = Vec::new();
    for _ in 0..100 {
        let cancel_id =
            |write: &Write<'_>| Operation::build_write(write.id, ledger.now, Command::CancelId);
        let operations = Vec::from_iter(writes.iter().map(cancel_id));
        results.extend(list_results(&ledger.submit_operations(2, &operations)));
    }
    assert!(results.contains(&IdConflict) && results.contains(&Throttled));
    // 12.8 MB per second of budget: the initial 0.5 s, and 0.1 s of block time.
    let byte_count = ledger.history.records[1000..].concat().len();
    assert!(byte_count < 7_680_000, "byte_count={byte_count}");
}

#[test]
fn compare_references_and_timeouts_from_rules_version_2() {
    let build_posting = |text| Command::PostHold {
        hold_id: OperationId::default(),
        amount: None,
        reference: Reference::new(text).unwrap(),
    };
    let other_transfer = Transfer {
        reference: Reference::default(),
        ..build_transfer(1, 2, 5)
    };
    let cases = [
        (
            build_transfer_command(1, 2, 5),
            Command::Transfer(other_transfer),
        ),
        (build_hold("a", 1), build_hold("b", 1)),
        (build_hold("a", 1), build_hold("a", 2)),
        (build_posting("a"), build_posting("b")),
        (build_group("a", 1), build_group("b", 1)),
    ];
    for (first_command, command) in cases {
        let mut ledger = TestLedger::default();
        ledger.rules = RulesVersion::V1;
        let first = ledger.build_write(first_command);
        let first_outcome = ledger.submit_write(1, &first);
        let other = Write { command, ..first };
        assert_eq!(ledger.submit_write(1, &other), first_outcome);
        ledger.rules = RulesVersion::V2;
        assert_eq!(
            ledger.submit_write(1, &other),
            Outcome::new(IdConflict, 1),
            "{other:?}"
        );
    }
}

#[test]
fn compare_digests_only_if_both_writes_have_one() {
    let [digest, other_digest] =
        [["ab", ""], ["a", "b"]].map(|fields| Some(TermsDigest::hash_fields(&fields)));
    let cases = [
        (&digest, &digest, Ok),
        (&digest, &other_digest, IdConflict),
        (&None, &digest, Ok),
        (&digest, &None, Ok),
    ];
    for (first_digest, second_digest, expected_result) in cases {
        let mut ledger = TestLedger::default();
        let mut write = ledger.build_write(build_transfer_command(1, 2, 5));
        write.terms_digest = first_digest.clone();
        ledger.submit_write(1, &write);
        ledger.restart_executor(1);
        write.terms_digest = second_digest.clone();
        assert_eq!(
            ledger.submit_write(1, &write),
            Outcome::new(expected_result, 1)
        );
        let detail = ledger
            .submit_operations(1, &[build_lookup(&write)])
            .remove(0)
            .detail;
        assert!(
            matches!(detail, Detail::StoredWrite(stored) if stored.terms_digest == *first_digest)
        );
        assert_eq!(ledger.get_balance(1), OPENING_BALANCE - 5);
    }
}

#[test]
fn answer_other_fingerprints_as_a_repeat() {
    let mut ledger = TestLedger::default();
    let mut write = ledger.build_write(build_transfer_command(1, 2, 5));
    let first_created_at = write.created_at;
    for (fingerprint, expected_detail) in [
        ([1; 4], Detail::None),
        ([2; 4], Detail::Repeat { first_created_at }),
        ([1; 4], Detail::None),
    ] {
        let fingerprints = vec![fingerprint].try_into().unwrap();
        write.terms_digest = Some(TermsDigest::hash_fields(&[]).with_fingerprints(fingerprints));
        let outcome = ledger.submit_write(1, &write);
        assert_eq!(
            (outcome.result, outcome.sequence, outcome.detail),
            (Ok, 1, expected_detail)
        );
        ledger.restart_executor(1);
    }
}

#[test]
fn treat_an_id_as_new_only_if_the_index_reaches_the_retention() {
    let mut ledger = build_ledger();
    let expired = ledger.build_write(build_transfer_command(1, 2, 5));
    ledger.submit_write(1, &expired);
    expire_all_records(&mut ledger);
    let retained = ledger.build_write(build_transfer_command(1, 2, 5));
    ledger.submit_write(1, &retained);
    let redated = redate_write(&expired, ledger.now);
    let mut submit_with_offset = |offset: i64, write: &Write<'static>| {
        let operations = [
            Operation::RequireIndex {
                end_index: ledger
                    .follower
                    .get_first_retained_index()
                    .wrapping_add_signed(offset),
                dependent_count: 3,
            },
            build_lookup(write),
            Operation::Write(write.clone()),
            Operation::Write(retained.clone()),
            Operation::Write(ledger.build_write(build_transfer_command(4, 2, 1))),
        ];
        list_results(&ledger.submit_operations(1, &operations))
    };
    for offset in [-1, 1_000_000] {
        assert_eq!(
            submit_with_offset(offset, &redated),
            [IndexBehind, IndexBehind, IndexBehind, Ok, Ok]
        );
    }
    let fresh = Write {
        id: OperationId::from_u128(1),
        ..redated
    };
    assert_eq!(submit_with_offset(0, &fresh), [Ok, NotFound, Ok, Ok, Ok]);
    assert_eq!(ledger.get_balance(1), OPENING_BALANCE - 15);

    // A requirement ends with its request.
    let unbounded = Operation::RequireIndex {
        end_index: 0,
        dependent_count: u32::MAX,
    };
    let marker = Operation::Write(ledger.build_write(Command::Marker));
    let requests = [unbounded, marker].map(|operation| ledger.build_request(1, &[operation]));
    assert_eq!(
        list_results(&ledger.execute_block(&requests).concat()),
        [IndexBehind, Ok]
    );
}

#[test]
fn answer_malformed_to_newer_operations_under_rules_version_1() {
    let mut ledger = TestLedger::default();
    ledger.rules = RulesVersion::V1;
    let marker = Operation::Write(ledger.build_write(Command::Marker));
    let digest = Some(TermsDigest::hash_fields(&[]));
    let query = ActivityQuery::ReadWrites {
        start_index: 0,
        end_index: 1,
        max_entry_count: 1,
    };
    for operations in [
        vec![marker.clone(), marker.clone().with_terms_digest(digest)],
        vec![
            marker,
            Operation::RequireIndex {
                end_index: 0,
                dependent_count: 0,
            },
        ],
        vec![Operation::Query(query)],
        vec![Operation::Write(ledger.build_write(Command::Tombstone))],
    ] {
        let expected = vec![Outcome::new(Malformed, 0); operations.len()];
        assert_eq!(ledger.submit_operations(1, &operations), expected);
    }
    assert_eq!(ledger.follower.get_record_count(), 0);
}
