//! Holds and all-or-nothing groups.

use heronfield_protocol::ResultCode::*;
use heronfield_protocol::*;

use crate::harness::*;

const TIMEOUT_US: u64 = 1_000_000;

fn build_hold(
    transfer: Transfer<'static>,
    timeout_us: u64,
    group_digest: Option<Digest>,
) -> Command<'static> {
    Command::CreateHold(Box::new(Hold {
        transfer,
        timeout_us,
        group_digest,
    }))
}

pub fn create_hold(ledger: &mut TestLedger, amount: i64) -> OperationId {
    let write = ledger.build_write(build_hold(build_transfer(1, 2, amount), TIMEOUT_US, None));
    assert_eq!(ledger.submit_write(1, &write).result, Ok);
    write.id
}

fn build_post(hold_id: OperationId, amount: Option<i64>) -> Command<'static> {
    Command::PostHold {
        hold_id,
        amount: amount.map(Amount),
        reference: Reference::default(),
    }
}

pub fn build_leg(
    debit_account: u64,
    credit_account: u64,
    amount: i64,
    hold_id: Option<OperationId>,
) -> GroupLeg {
    GroupLeg {
        debit_account: AccountId(debit_account),
        credit_account: AccountId(credit_account),
        amount: Amount(amount),
        currency: build_opening_account(debit_account).currency,
        hold_id,
    }
}

pub fn build_group(legs: &[GroupLeg]) -> Group<'static> {
    Group {
        legs: legs.to_vec().try_into().unwrap(),
        reference: Reference::default(),
    }
}

pub fn create_consent_hold(
    ledger: &mut TestLedger,
    bank_id: u32,
    leg: GroupLeg,
    group: &Group<'_>,
) {
    let command = build_hold(
        leg.build_transfer(Reference::default()),
        TIMEOUT_US,
        Some(group.compute_digest()),
    );
    let write = Write {
        id: leg.hold_id.unwrap(),
        ..ledger.build_write(command)
    };
    assert_eq!(ledger.submit_write(bank_id, &write).result, Ok);
}

#[test]
fn reject_no_transfer_for_a_hold_that_has_expired_but_is_not_yet_released() {
    let mut ledger = TestLedger::default();
    for bank_id in [2, 3] {
        let hold = build_hold(build_transfer(bank_id.into(), 1, 1), TIMEOUT_US, None);
        let funding = AccountAmount {
            account_id: AccountId(bank_id.into()),
            amount: Amount(4000),
            currency: Currency::EUR,
        };
        ledger.expect_governance([(GovernanceAction::Fund(funding), Ok)]);
        let writes = (0..4000).map(|_| Operation::Write(ledger.build_write(hold.clone())));
        let writes = Vec::from_iter(writes);
        assert_eq!(
            list_results(&ledger.submit_operations(bank_id, &writes)),
            [Ok; 4000]
        );
    }
    create_hold(&mut ledger, OPENING_BALANCE);
    ledger.now.0 += 2 * TIMEOUT_US;
    let write = ledger.build_write(build_transfer_command(1, 2, OPENING_BALANCE));
    let results = [(); 2].map(|()| ledger.submit_write(1, &write).result);
    assert_eq!(results, [Throttled, Ok]);
}

#[test]
fn reserve_funds_until_a_partial_posting() {
    let mut ledger = TestLedger::default();
    let hold_id = create_hold(&mut ledger, 1000);
    let outcome = ledger
        .submit_operations(1, &[Operation::GetHold(hold_id)])
        .remove(0);
    assert!(
        matches!(outcome.detail, Detail::Hold(hold) if hold.expires_at.0 == START_TIME.0 + TIMEOUT_US)
    );
    let lookup = Operation::GetTransfer {
        id: hold_id,
        created_at: START_TIME,
    };
    let outcome = ledger.submit_operations(1, &[lookup]).remove(0);
    assert!(
        matches!(outcome.detail, Detail::StoredWrite(write) if write.transfer.is_none() && write.held_transfer.is_some())
    );
    ledger.expect_results([
        (1, build_transfer_command(1, 3, 101), InsufficientFunds),
        (
            1,
            build_hold(build_transfer(1, 3, 101), TIMEOUT_US, None),
            InsufficientFunds,
        ),
        (
            1,
            build_hold(build_transfer(1, 3, 1), 0, None),
            InvalidTimeout,
        ),
        (
            1,
            build_hold(build_transfer(1, 3, 1), u64::MAX, None),
            InvalidTimeout,
        ),
        (2, build_post(hold_id, None), UnknownHold),
        (1, build_post(hold_id, Some(1001)), InvalidAmount),
        (1, build_post(hold_id, Some(0)), InvalidAmount),
        (1, build_post(hold_id, Some(400)), Ok),
        (1, build_post(hold_id, Some(400)), HoldPosted),
    ]);
    assert_eq!(
        [
            ledger.get_balance(1),
            ledger.get_balance(2),
            ledger.get_account(1).held.0
        ],
        [600, 1400, 0]
    );
}

#[test]
fn release_holds_by_voiding_and_by_block_time() {
    let mut ledger = TestLedger::new(Parameters {
        hold_quota: 2,
        ..Parameters::default()
    });
    let [expiring_id, voided_id] = [300, 50].map(|amount| create_hold(&mut ledger, amount));
    ledger.expect_results([
        (
            1,
            build_hold(build_transfer(1, 3, 1), TIMEOUT_US, None),
            QuotaExceeded,
        ),
        (1, Command::VoidHold(voided_id), Ok),
        (1, Command::VoidHold(voided_id), HoldVoided),
    ]);
    for (elapsed_us, expected_held) in [(TIMEOUT_US - 1, 300), (TIMEOUT_US, 0)] {
        ledger.now.0 = START_TIME.0 + elapsed_us;
        ledger.execute_block(&[]);
        assert_eq!(ledger.get_account(1).held.0, expected_held);
    }
    assert_eq!(
        ledger.submit_command(1, build_post(expiring_id, None)),
        HoldExpired
    );
    assert_eq!(ledger.get_balance(1), OPENING_BALANCE);
}

#[test]
fn release_many_holds_over_several_blocks_without_posting_an_expired_one() {
    let mut ledger = TestLedger::with_accounts(
        Parameters::default(),
        (1..=2).map(|number| heronfield_ledger::OpeningAccount {
            balance: Amount(5000),
            ..build_opening_account(number)
        }),
    );
    let writes: Vec<_> = (0..5000)
        .map(|_| ledger.build_write(build_hold(build_transfer(1, 2, 1), 1, None)))
        .collect();
    let post = build_post(writes[4999].id, None);
    ledger.submit_operations(
        1,
        &writes.into_iter().map(Operation::Write).collect::<Vec<_>>(),
    );
    assert_eq!(ledger.submit_command(1, post), HoldExpired);
    assert_eq!(ledger.get_account(1).held.0, 5000 - 4096);
    ledger.execute_block(&[]);
    assert_eq!(ledger.get_account(1).held.0, 0);
}

/// Returns a read, a posting and a voiding of `hold_id`.
fn build_hold_operations(ledger: &mut TestLedger, hold_id: OperationId) -> Vec<Operation<'static>> {
    let writes = [build_post(hold_id, None), Command::VoidHold(hold_id)]
        .map(|command| Operation::Write(ledger.build_write(command)));
    [&[Operation::GetHold(hold_id)][..], &writes].concat()
}

#[test]
fn report_how_each_hold_ended_even_if_it_ended_under_earlier_rules() {
    let mut ledger = TestLedger::default();
    ledger.rules = RulesVersion::V3;
    let hold_ids = [1, 2, 3].map(|amount| create_hold(&mut ledger, amount));
    ledger.expect_results([
        (1, build_post(hold_ids[0], None), Ok),
        (1, Command::VoidHold(hold_ids[1]), Ok),
    ]);
    ledger.now.0 += TIMEOUT_US;
    for (rules, bank_id, expected_results) in [
        (RulesVersion::V3, 1, [UnknownHold; 3]),
        (RulesVersion::V4, 1, [HoldPosted, HoldVoided, HoldExpired]),
        (RulesVersion::V4, 2, [UnknownHold; 3]),
    ] {
        ledger.rules = rules;
        for (hold_id, expected) in hold_ids.into_iter().zip(expected_results) {
            let operations = build_hold_operations(&mut ledger, hold_id);
            let outcomes = ledger.submit_operations(bank_id, &operations);
            assert_eq!(list_results(&outcomes), [expected; 3], "rules={rules:?}");
        }
    }
}

#[test]
fn report_the_end_record_of_a_hold_within_its_block_and_after_a_restart() {
    let mut ledger = TestLedger::default();
    let hold_id = create_hold(&mut ledger, 5);
    let mut operations = build_hold_operations(&mut ledger, hold_id);
    operations.push(Operation::GetHold(hold_id));
    let posted_at = ledger.now;
    let outcomes = ledger.submit_operations(1, &operations);
    assert_eq!(list_results(&outcomes), [Ok, Ok, HoldPosted, HoldPosted]);
    let Detail::EndedHold(end) = &outcomes[3].detail else {
        panic!("expected an ended hold, got {:?}", outcomes[3]);
    };
    assert_eq!(end.ended_at, posted_at);
    let next_record = &ledger.history.records[end.record_index.unwrap() as usize + 1];
    let next_record = Record::decode_exact(next_record).unwrap();
    assert_eq!(next_record.get_movement().unwrap().amount, Amount(5));
    ledger.restart_executor(3);
    assert_eq!(ledger.submit_operations(1, &operations[3..]), outcomes[3..]);
}

#[test]
fn answer_too_old_once_the_end_of_a_hold_has_left_the_state() {
    check_expired_end(OperationId::from_u128(1));
}

#[test]
fn answer_too_old_for_a_hold_whose_uuid7_is_later_than_its_created_at() {
    let time_ms = u128::from(START_TIME.0 / 1000 + 2000);
    check_expired_end(OperationId::from_u128(time_ms << 80 | 0x7000_8000 << 48));
}

fn check_expired_end(hold_id: OperationId) {
    let mut ledger = TestLedger::new(Parameters {
        retention_bytes: 500,
        min_retention_us: 0,
        segment_record_count: 4,
        ..Parameters::default()
    });
    let write = Write {
        id: hold_id,
        ..ledger.build_write(build_hold(build_transfer(1, 2, 5), TIMEOUT_US, None))
    };
    assert_eq!(ledger.submit_write(1, &write).result, Ok);
    assert_eq!(ledger.submit_command(1, build_post(hold_id, None)), Ok);
    while ledger.follower.get_first_retained_index() < 4 {
        assert_eq!(
            ledger.submit_operations(1, &[Operation::GetHold(hold_id)])[0].result,
            HoldPosted
        );
        ledger.submit_command(1, Command::Marker);
    }
    assert_eq!(
        ledger.submit_operations(1, &[Operation::GetHold(hold_id)])[0].result,
        TooOld
    );
}

#[test]
fn throttle_reads_of_ended_holds_but_not_of_open_ones() {
    let mut ledger = TestLedger::new(Parameters {
        read_budget_us: 200,
        recent_read_cost_us: 50,
        ..Parameters::default()
    });
    let [open_id, voided_id] = [1, 2].map(|amount| create_hold(&mut ledger, amount));
    assert_eq!(ledger.submit_command(1, Command::VoidHold(voided_id)), Ok);
    let reads = [voided_id, voided_id, voided_id, open_id].map(Operation::GetHold);
    let outcomes = ledger.submit_operations(1, &reads);
    assert_eq!(
        list_results(&outcomes),
        [HoldVoided, HoldVoided, Throttled, Ok]
    );
}

#[test]
fn apply_all_legs_in_order_or_none() {
    let mut ledger = TestLedger::default();
    let [first, second] = [build_leg(1, 4, 1000, None), build_leg(4, 2, 2000, None)];
    ledger.expect_results([
        (
            1,
            Command::TransferGroup(build_group(&[second, first])),
            InsufficientFunds,
        ),
        (
            1,
            Command::TransferGroup(build_group(&[first, first])),
            InsufficientFunds,
        ),
        (1, Command::TransferGroup(build_group(&[first, second])), Ok),
    ]);
    assert_eq!(
        [1, 4, 2].map(|number| ledger.get_balance(number)),
        [0, 0, 3000]
    );
}

#[test]
fn exchange_currencies_only_on_the_agreed_terms() {
    let mut ledger = TestLedger::default();
    let hold_id = Some(OperationId::from_u128(1));
    let [euros, dollars] = [build_leg(1, 2, 500, None), build_leg(11, 10, 550, hold_id)];
    let build_command = |legs: &[GroupLeg]| Command::TransferGroup(build_group(legs));
    ledger.expect_results([(1, build_command(&[euros, dollars]), ConsentMissing)]);
    create_consent_hold(&mut ledger, 2, dollars, &build_group(&[euros, dollars]));
    ledger.expect_results([
        (1, build_command(&[dollars]), ConsentMissing),
        (
            1,
            build_command(&[build_leg(1, 2, 499, None), dollars]),
            ConsentMissing,
        ),
        (
            1,
            build_command(&[euros, build_leg(11, 10, 550, None)]),
            ConsentMissing,
        ),
        (3, build_command(&[euros, dollars]), ConsentMissing),
        (1, build_command(&[euros, dollars]), Ok),
        (1, build_command(&[euros, dollars]), ConsentMissing),
    ]);
    assert_eq!(
        [1, 2, 10, 11].map(|number| ledger.get_balance(number)),
        [500, 1500, 1550, 450]
    );
}

#[test]
fn refuse_one_hold_for_two_legs() {
    let mut ledger = TestLedger::default();
    let leg = build_leg(2, 1, 10, Some(OperationId::from_u128(1)));
    let group = build_group(&[leg, leg]);
    create_consent_hold(&mut ledger, 2, leg, &group);
    ledger.expect_results([(1, Command::TransferGroup(group), ConsentMissing)]);
}

#[test]
fn post_a_hold_only_in_its_currency() {
    let mut ledger = TestLedger::default();
    let hold_id = create_hold(&mut ledger, 500);
    let [in_dollars, in_euros] = [Currency::USD, Currency::EUR].map(|currency| {
        ledger.build_write(Command::PostHoldInCurrency(Box::new(HoldPosting {
            hold_id,
            amount: Some(Amount(125)),
            currency,
            reference: Reference::default(),
        })))
    });
    ledger.rules = RulesVersion::V2;
    assert_eq!(ledger.submit_write(1, &in_euros).result, Malformed);
    ledger.rules = RulesVersion::V3;
    assert_eq!(ledger.submit_write(1, &in_dollars).result, CurrencyMismatch);
    assert_eq!(ledger.get_account(1).held, Amount(500));
    let outcome = ledger.submit_write(1, &in_euros);
    assert_eq!(outcome.result, Ok);
    assert_eq!(ledger.submit_write(1, &in_euros), outcome);
    assert_eq!(ledger.get_balance(1), OPENING_BALANCE - 125);
    // A bank's program that does not know the command can still decode its records.
    for encoded in &ledger.history.records[1..=2] {
        let Event::Write(write) = Record::decode_exact(encoded).unwrap().event else {
            panic!("expected a write");
        };
        assert_eq!(write.command, build_post(hold_id, Some(125)));
    }
}

#[test]
fn keep_an_account_open_while_a_hold_is_to_credit_it() {
    for (rules, closing_result, posting_result) in [
        (RulesVersion::V2, Ok, AccountClosed),
        (RulesVersion::V3, AccountNotEmpty, Ok),
    ] {
        let mut ledger = TestLedger::default();
        ledger.rules = rules;
        let (hold_id, closing) = (
            create_hold(&mut ledger, 5),
            Command::CloseAccount(AccountId(2)),
        );
        ledger.expect_results([
            (2, build_transfer_command(2, 3, OPENING_BALANCE), Ok),
            (2, closing.clone(), closing_result),
            (1, build_post(hold_id, None), posting_result),
        ]);
        if posting_result == Ok {
            assert_eq!(
                ledger.submit_command(2, build_transfer_command(2, 3, 5)),
                Ok
            );
            assert_eq!(ledger.submit_command(2, closing), Ok);
        }
    }
}
