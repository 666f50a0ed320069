//! The rules of a transfer, reads, and authorization.

use heronfield_ledger::OpeningAccount;
use heronfield_protocol::*;

use crate::harness::*;

#[test]
fn skip_a_write_behind_one_that_a_failed_requirement_has_deferred() {
    use ResultCode::{NotFound, Ok, Skipped, Throttled};
    let build_order = |dependent_count| Operation::RequireOrder {
        follows_deferral: false,
        dependent_count,
    };
    let build_requirement = |dependent_count| Operation::RequireWrite {
        id: OperationId::from_u128(777),
        dependent_count,
    };
    let mut ledger = TestLedger::default();
    let writes =
        [(); 2].map(|()| Operation::Write(ledger.build_write(build_transfer_command(1, 2, 5))));
    let operations = [&[build_order(3), build_requirement(1)], &writes[..]].concat();
    let results = list_results(&ledger.submit_operations(1, &operations));
    assert_eq!(results, [Ok, NotFound, Throttled, Skipped]);
    assert_eq!(ledger.get_balance(1), OPENING_BALANCE);
}

#[test]
fn execute_no_dependent_of_a_history_from_before_a_reset() {
    use ResultCode::{NotFound, Ok, Throttled};
    let mut ledger = TestLedger::default();
    for (last_reset_number, reset_number, expected) in [
        (0, 0, [Ok, Ok, Ok]),
        (1, 0, [NotFound, Throttled, Ok]),
        (3, 1, [NotFound, Throttled, Ok]),
        (4, 4, [Ok, Ok, Ok]),
    ] {
        if last_reset_number > 0 {
            let reported_at = ledger.now;
            let ending = CarriedRestriction {
                restriction: Restriction::EndAuthorizations { reported_at },
                proposal_id: None,
                signer: None,
            };
            crate::resets::execute_reset(&mut ledger, last_reset_number, &[ending]);
        }
        let requirement = Operation::RequireHistory {
            reset_number,
            dependent_count: 1,
        };
        let writes =
            [(); 2].map(|()| Operation::Write(ledger.build_write(build_transfer_command(1, 2, 5))));
        let outcomes = ledger.submit_operations(1, &[&[requirement], &writes[..]].concat());
        assert_eq!(list_results(&outcomes), expected);
    }
    assert_eq!(ledger.get_balance(1), OPENING_BALANCE - 6 * 5);
}

#[test]
fn execute_no_dependent_of_a_time_before_a_lossy_reset() {
    use ResultCode::{NotFound, Ok, Throttled};
    let mut ledger = TestLedger::new(Parameters::default());
    let submit_transfer = |ledger: &mut TestLedger, since| {
        let requirement = Operation::RequireNoLoss {
            since,
            dependent_count: 1,
        };
        let write = Operation::Write(ledger.build_write(build_transfer_command(1, 2, 5)));
        list_results(&ledger.submit_operations(1, &[requirement, write]))
    };
    let carry_restriction = |restriction| CarriedRestriction {
        restriction,
        proposal_id: None,
        signer: None,
    };
    // A reset counts as lossy only with `EndAuthorizations`.
    let release = carry_restriction(Restriction::ReleaseHolds { bank_id: BankId(2) });
    crate::resets::execute_reset(&mut ledger, 1, &[release]);
    assert_eq!(submit_transfer(&mut ledger, Timestamp(0)), [Ok, Ok]);
    let reported_at = ledger.now;
    let ending = carry_restriction(Restriction::EndAuthorizations { reported_at });
    crate::resets::execute_reset(&mut ledger, 2, &[ending]);
    crate::resets::execute_reset(&mut ledger, 3, &[release]);
    let earlier_time = Timestamp(reported_at.0 - 1);
    assert_eq!(
        submit_transfer(&mut ledger, earlier_time),
        [NotFound, Throttled]
    );
    assert_eq!(submit_transfer(&mut ledger, reported_at), [Ok, Ok]);
    assert_eq!(ledger.get_balance(1), OPENING_BALANCE - 2 * 5);
}

#[test]
fn record_each_rejection_with_a_sequence_number() {
    let mut ledger = TestLedger::default();
    let in_dollars = Transfer {
        currency: Some(Currency::USD),
        ..build_transfer(1, 2, 5)
    };
    let cases = [
        (
            build_transfer(1, 2, OPENING_BALANCE + CREDIT_LIMIT + 1),
            ResultCode::InsufficientFunds,
        ),
        (
            build_transfer(1, 2, i64::MAX),
            ResultCode::InsufficientFunds,
        ),
        (build_transfer(99, 2, 5), ResultCode::UnknownAccount),
        (build_transfer(1, 99, 5), ResultCode::UnknownAccount),
        (build_transfer(1, 10, 5), ResultCode::CurrencyMismatch),
        (in_dollars, ResultCode::CurrencyMismatch),
        (build_transfer(1, 1, 5), ResultCode::SameAccount),
        (build_transfer(1, 2, 0), ResultCode::InvalidAmount),
        (build_transfer(1, 2, i64::MIN), ResultCode::InvalidAmount),
        (
            build_transfer(1, 2, OPENING_BALANCE + CREDIT_LIMIT),
            ResultCode::Ok,
        ),
    ];
    for (sequence, (transfer, expected)) in (1..).zip(cases) {
        let write = ledger.build_write(Command::Transfer(transfer));
        assert_eq!(
            ledger.submit_write(1, &write),
            Outcome::new(expected, sequence)
        );
    }
    assert_eq!([ledger.get_balance(1), ledger.get_balance(2)], [-100, 2100]);
}

#[test]
fn reject_a_transfer_that_overflows_a_balance() {
    let accounts = (1..=2).map(|number| OpeningAccount {
        balance: Amount(i64::MAX - 5),
        credit_limit: Amount(i64::MAX),
        ..build_opening_account(number)
    });
    let mut ledger = TestLedger::with_accounts(Parameters::default(), accounts);
    assert_eq!(
        ledger.submit_command(1, build_transfer_command(1, 2, 6)),
        ResultCode::BalanceOverflow
    );
    assert_eq!(
        ledger.submit_command(1, build_transfer_command(1, 2, 5)),
        ResultCode::Ok
    );
}

#[test]
fn answer_reads_at_their_position_in_the_block() {
    let mut ledger = TestLedger::default();
    let write = ledger.build_write(build_transfer_command(1, 2, 30));
    let reads = [Operation::GetAccount(AccountId(1)), build_lookup(&write)];
    let outcomes = ledger.submit_operations(
        1,
        &[&reads[..], &[Operation::Write(write)], &reads].concat(),
    );
    let sequences: Vec<_> = outcomes.iter().map(|outcome| outcome.sequence).collect();
    assert_eq!(sequences, [0, 0, 1, 1, 1]);
    assert!(matches!(outcomes[0].detail, Detail::Account(account) if account.balance.0 == 1000));
    assert_eq!(outcomes[1].result, ResultCode::NotFound);
    assert!(matches!(outcomes[3].detail, Detail::Account(account) if account.balance.0 == 970));
    let expected = StoredWrite {
        record_index: 0,
        sequence: 1,
        timestamp: START_TIME,
        created_at: START_TIME,
        kind: WriteKind::Transfer,
        terms_digest: None,
        has_moved_money: true,
        held_transfer: None,
        transfer: Some(Transfer {
            currency: Some(Currency::EUR),
            ..build_transfer(1, 2, 30)
        }),
    };
    assert_eq!(outcomes[4].detail, Detail::StoredWrite(Box::new(expected)));
}

#[test]
fn leave_no_trace_of_refused_requests() {
    let mut ledger = TestLedger::default();
    let root = ledger.follower.compute_root();
    let write = ledger.build_write(build_transfer_command(1, 2, 30));
    let operations = [
        Operation::Write(write.clone()),
        Operation::GetAccount(AccountId(1)),
    ];
    let mut requests = vec![ledger.build_request(1, &operations); 5];
    requests[0].header.public_key = get_bank_key(2);
    requests[1].header.public_key = get_bank_key(77);
    requests[2] = ledger.build_request(2, &operations);
    requests[3] = ledger.build_request(0, &operations);
    requests[4].payload.push(0);
    let replies = ledger.execute_block(&requests);
    for outcomes in &replies[..4] {
        assert_eq!(
            outcomes,
            &vec![Outcome::new(ResultCode::Unauthorized, 0); 2]
        );
    }
    assert_eq!(list_results(&replies[4]), [ResultCode::Malformed; 2]);
    assert_eq!(ledger.follower.compute_root(), root);
    assert_eq!(
        ledger.submit_write(1, &write),
        Outcome::new(ResultCode::Ok, 1)
    );
}
