//! The index of each payment's end and return.

use heronfield_protocol::ResultCode::*;
use heronfield_protocol::*;

use crate::harness::*;
use crate::payments::submit_offer;

fn start_ledger(id_retention_us: u64) -> TestLedger {
    let mut ledger = TestLedger::new(Parameters {
        retention_bytes: 1000,
        min_retention_us: 0,
        segment_record_count: 4,
        id_span_segment_count: 1,
        id_retention_us,
        ..Parameters::default()
    });
    ledger.submit_command(2, Command::SetReceiving(ReceivingMode::Answer));
    ledger
}

/// Settles an offer from bank 1 to bank 2, and returns it with the index of its end.
fn settle_offer(ledger: &mut TestLedger) -> (PaymentRef, u64) {
    let key = submit_offer(ledger, 10);
    ledger.submit_command(2, Command::AnswerPayment { key, refusal: None });
    let outcomes = ledger.submit_operations(1, &[Operation::GetPaymentState(key)]);
    let Detail::Progress(progress) = &outcomes[0].detail else {
        panic!("outcomes={outcomes:?}")
    };
    let record_index = progress.record_index;
    (
        PaymentRef { key, record_index },
        progress.end_record_index.unwrap(),
    )
}

fn build_return(
    ledger: &TestLedger,
    original: PaymentRef,
    attempt: u32,
    debit_account: u64,
    amount: i64,
) -> Operation<'static> {
    let command = Command::ReturnPayment(Box::new(PaymentReturn {
        transfer: build_transfer(debit_account, 1, amount),
        original,
        attempt,
        reason: ReasonCode::NOT_SPECIFIED,
    }));
    Operation::build_write(original.derive_return_id(attempt), ledger.now, command)
}

fn find_link(
    ledger: &mut TestLedger,
    bank_id: u32,
    kind: LinkKind,
    payment: PaymentRef,
) -> Result<u64, ResultCode> {
    let link = PaymentLink {
        kind,
        payment,
        credit_bank_id: BankId(2),
    };
    let outcome = ledger
        .submit_operations(bank_id, &[Operation::FindLink(link)])
        .remove(0);
    match outcome.detail {
        Detail::RecordIndex(record_index) => Result::Ok(record_index),
        _ => Err(outcome.result),
    }
}

fn expire_one_segment(ledger: &mut TestLedger) {
    let start_index = ledger.follower.get_first_retained_index();
    while ledger.follower.get_first_retained_index() == start_index {
        ledger.submit_command(3, Command::Marker);
    }
}

#[test]
fn find_the_end_and_refuse_a_second_return_wherever_a_segment_ends() {
    for marker_count in 0..4 {
        let mut ledger = start_ledger(1 << 40);
        (0..marker_count).for_each(|_| assert_eq!(ledger.submit_command(3, Command::Marker), Ok));
        let (original, end_index) = settle_offer(&mut ledger);
        // Neither a third bank's return nor a rejected one counts.
        let false_return = build_return(&ledger, original, 0, 3, 1);
        assert_eq!(
            list_results(&ledger.submit_operations(3, &[false_return])),
            [Ok]
        );
        assert_eq!(
            find_link(&mut ledger, 1, LinkKind::Return, original),
            Err(NotFound)
        );
        let returns = [(0, 1 << 40), (7, 5), (1, 5)]
            .map(|(attempt, amount)| build_return(&ledger, original, attempt, 2, amount));
        assert_eq!(
            list_results(&ledger.submit_operations(2, &returns)),
            [InsufficientFunds, Ok, AlreadySettled]
        );
        let return_index = find_link(&mut ledger, 2, LinkKind::Return, original).unwrap();
        let record = Record::decode_exact(&ledger.history.records[return_index as usize]).unwrap();
        assert_eq!(
            record.get_movement().unwrap().id,
            original.derive_return_id(7)
        );
        for attempt in 10..20 {
            ledger.restart_executor(attempt as u8);
            let second_return = build_return(&ledger, original, attempt, 2, 5);
            assert_eq!(
                list_results(&ledger.submit_operations(2, &[second_return])),
                [AlreadySettled]
            );
            for (kind, record_index) in
                [(LinkKind::End, end_index), (LinkKind::Return, return_index)]
            {
                assert_eq!(
                    [1, 2, 3].map(|bank_id| find_link(&mut ledger, bank_id, kind, original)),
                    [
                        Result::Ok(record_index),
                        Result::Ok(record_index),
                        Err(UnknownPayment)
                    ]
                );
            }
            expire_one_segment(&mut ledger);
        }
        assert!(ledger.follower.get_first_retained_index() > return_index);
        assert_eq!(ledger.get_balance(2), OPENING_BALANCE + 5);
    }
}

#[test]
fn never_deny_a_link_that_has_left_the_id_window() {
    let mut ledger = start_ledger(0);
    let (original, end_index) = settle_offer(&mut ledger);
    let mut result = Result::Ok(end_index);
    while result == Result::Ok(end_index) {
        expire_one_segment(&mut ledger);
        result = find_link(&mut ledger, 1, LinkKind::End, original);
    }
    assert_eq!(result, Err(BeyondIdWindow));
}

#[test]
fn record_no_link_under_rules_version_4() {
    let mut ledger = start_ledger(0);
    ledger.rules = RulesVersion::V4;
    let (original, _) = settle_offer(&mut ledger);
    let returns = [0, 1].map(|attempt| build_return(&ledger, original, attempt, 2, 5));
    assert_eq!(
        list_results(&ledger.submit_operations(2, &returns)),
        [Ok; 2]
    );
    assert_eq!(ledger.follower.get_record_count(), 6);
    assert_eq!(
        find_link(&mut ledger, 1, LinkKind::End, original),
        Err(Malformed)
    );
}
