//! Details, offers, answers and returns.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfield_model::Model;
use heronfield_protocol::details::MAX_DETAILS_BYTES;
use heronfield_protocol::outcome::{MAX_OUTCOME_BYTES, encode_outcomes};
use heronfield_protocol::record::decode_records;
use heronfield_protocol::*;
use heronfield_workload::Random;
use heronfield_workload::payments::{PaymentParty, PaymentTraffic};

use crate::harness::*;

fn build_offer(amount: i64) -> Command<'static> {
    Command::OfferPayment(Box::new(Offer {
        transfer: build_transfer(1, 2, amount),
        credit_bank_id: BankId(2),
        timeout_us: 1_000_000,
        deadline: None,
    }))
}

pub fn start_answering_ledger() -> TestLedger {
    let mut ledger = TestLedger::default();
    ledger.submit_command(2, Command::SetReceiving(ReceivingMode::Answer));
    ledger
}

/// Offers `amount` from bank 1 to bank 2.
pub fn submit_offer(ledger: &mut TestLedger, amount: i64) -> PaymentKey {
    let write = ledger.build_write(build_offer(amount));
    assert_eq!(ledger.submit_write(1, &write).result, ResultCode::Offered);
    PaymentKey {
        debit_bank_id: BankId(1),
        id: write.id,
    }
}

fn read_state(
    ledger: &mut TestLedger,
    bank_id: u32,
    key: PaymentKey,
) -> Result<PaymentState, ResultCode> {
    match ledger
        .submit_operations(bank_id, &[Operation::GetPayment(key)])
        .remove(0)
    {
        Outcome {
            detail: Detail::Payment(payment),
            ..
        } => Ok(payment.state),
        outcome => Err(outcome.result),
    }
}

/// Returns reads of the links of the newest returns, settled or not.
fn list_link_reads(ledger: &TestLedger) -> Vec<Operation<'static>> {
    let records = ledger.history.records.iter().rev();
    let reads = records.filter_map(|bytes| match Record::decode_exact(bytes).unwrap().event {
        Event::Write(WriteEvent {
            bank_id,
            command: Command::ReturnPayment(payment_return),
            ..
        }) => Some(Operation::FindLink(payment_return.get_link(bank_id))),
        _ => None,
    });
    reads.take(8).collect()
}

#[test]
fn agree_with_the_model_on_payments_through_expiry_and_restarts() {
    let ((operator_keys, banks), mut results) = (list_genesis_members(), BTreeSet::new());
    for seed in 0..30 {
        let parameters = Parameters {
            retention_bytes: 1000 << (seed % 6),
            min_retention_us: 0,
            segment_record_count: 4 << (2 * (seed % 2)),
            id_retention_us: seed % 5 * 15_000,
            id_span_segment_count: 1,
            ..Parameters::default()
        };
        let (mut ledger, mut random) = (TestLedger::new(parameters), Random::new(seed));
        let mut model = Model::new(
            CLUSTER_ID,
            parameters,
            &operator_keys,
            &banks,
            ledger.follower.iterate_accounts(),
        );
        let parties = [1, 2].map(|number| PaymentParty {
            bank_id: BankId(number),
            account_ids: [number, number + BANK_COUNT].map(|id| AccountId(id.into())),
        });
        let mut traffic = PaymentTraffic::new(parties, Duration::from_millis(5));
        for _ in 0..200 {
            let requests = Vec::from_iter((0..random.draw_index(4)).map(|_| {
                let (sender, mut operations) = traffic.draw_request(
                    ledger.now,
                    ledger.follower.get_record_count(),
                    &mut random,
                );
                operations.extend(list_link_reads(&ledger));
                // The third bank is a party of nothing.
                ledger.build_request(
                    if random.draw_bool(0.05) {
                        3
                    } else {
                        sender as u32 + 1
                    },
                    &operations,
                )
            }));
            model.start_block(ledger.now);
            for (request, outcomes) in requests.iter().zip(ledger.execute_block(&requests)) {
                model
                    .check_request(&request.header, &request.payload, &outcomes)
                    .unwrap_or_else(|mismatch| panic!("seed={seed}: {mismatch}"));
                results.extend(list_results(&outcomes));
            }
            assert!(
                ledger
                    .follower
                    .iterate_accounts()
                    .eq(model.iterate_accounts()),
                "seed={seed}"
            );
            model.expire_records(
                &ledger.history.records[..ledger.follower.get_first_retained_index() as usize],
            );
            if random.draw_bool(0.05) {
                ledger.restart_executor(random.draw_seed() as u8);
                ledger.now.0 += random.draw_item(&[0, 999_000]);
            }
        }
    }
    use ResultCode::*;
    for result in [
        Offered,
        AnswerRequired,
        ReceiverOffline,
        UnknownPayment,
        AlreadySettled,
        AlreadyRefused,
        PaymentExpired,
        BeyondIdWindow,
        ReturnRejected,
        IdConflict,
        AccountBlocked,
    ] {
        assert!(
            results.contains(&result),
            "the workload has not reached {result}"
        );
    }
}

#[test]
fn accept_an_offer_until_the_last_microsecond_of_its_timeout() {
    for (delay_us, result, state, balance) in [
        (
            999_999,
            ResultCode::Ok,
            PaymentState::Settled,
            OPENING_BALANCE + 5,
        ),
        (
            1_000_000,
            ResultCode::PaymentExpired,
            PaymentState::Expired,
            OPENING_BALANCE,
        ),
    ] {
        let mut ledger = start_answering_ledger();
        let (offered_at, key) = (ledger.now, submit_offer(&mut ledger, 5));
        assert_eq!(ledger.get_account(1).held, Amount(5));
        ledger.now = Timestamp(offered_at.0 + delay_us);
        assert_eq!(
            ledger.submit_command(2, Command::AnswerPayment { key, refusal: None }),
            result
        );
        assert_eq!(
            [1, 2, 3].map(|bank_id| read_state(&mut ledger, bank_id, key)),
            [Ok(state), Ok(state), Err(ResultCode::UnknownPayment)]
        );
        assert_eq!(
            (ledger.get_account(1).held, ledger.get_balance(2)),
            (Amount(0), balance)
        );
    }
}

#[test]
fn treat_an_offer_as_expired_while_its_end_waits_for_a_later_block() {
    let mut ledger = start_answering_ledger();
    let terms = AccountAmount {
        account_id: AccountId(1),
        amount: Amount(10_000),
        currency: Currency::EUR,
    };
    let funding = approve_proposal(&ledger.build_proposal(GovernanceAction::Fund(terms)));
    ledger.submit_write(0, &funding);
    let offers =
        Vec::from_iter((0..8200).map(|_| Operation::Write(ledger.build_write(build_offer(1)))));
    offers
        .chunks(2050)
        .for_each(|offers| drop(ledger.submit_operations(1, offers)));
    let key = submit_offer(&mut ledger, 1);
    ledger.now.0 += 1_000_000;
    assert_eq!(read_state(&mut ledger, 1, key), Ok(PaymentState::Expired));
    assert_eq!(
        ledger.submit_command(2, Command::AnswerPayment { key, refusal: None }),
        ResultCode::PaymentExpired
    );
    assert_eq!(ledger.get_account(1).held, Amount(9));
    assert_eq!(read_state(&mut ledger, 2, key), Ok(PaymentState::Expired));
    assert_eq!(
        (ledger.get_account(1).held, ledger.get_balance(2)),
        (Amount(0), OPENING_BALANCE)
    );
}

#[test]
fn locate_details_by_segment_and_keep_none_of_a_rejection_or_a_repeat() {
    let mut ledger = TestLedger::new(Parameters {
        segment_record_count: 4,
        ..Parameters::default()
    });
    let mut writes = Vec::from_iter([1, 1 << 40, 1, 1, 1, 1].into_iter().zip(1..).map(
        |(amount, byte)| Write {
            details: Some(Details::new(vec![byte; MAX_DETAILS_BYTES]).unwrap()),
            ..ledger.build_write(build_transfer_command(1, 2, amount))
        },
    ));
    writes.push(Write {
        details: writes[1].details.clone(),
        ..writes[0].clone()
    });
    let request =
        ledger.build_request(1, &Vec::from_iter(writes.into_iter().map(Operation::Write)));
    let output = ledger.try_execute_block(&[request]).unwrap();
    assert_eq!(
        decode_reply(&output.replies[0], 7)[6],
        Outcome::new(ResultCode::Ok, 1)
    );
    let runs = output.details.iter().map(|run| {
        (
            run.first_record_index,
            run.offset,
            Vec::from_iter(run.bytes.iter().copied().step_by(MAX_DETAILS_BYTES)),
        )
    });
    assert_eq!(
        Vec::from_iter(runs),
        [(0, 0, vec![1, 3, 4]), (4, 0, vec![5, 6])]
    );
    for (index, record) in decode_records(&output.records)
        .flatten()
        .enumerate()
        .filter(|entry| entry.0 != 1)
    {
        let reference = record.get_details_ref().unwrap();
        assert!(reference.verify_bytes(
            &output.details[index / 4].bytes[reference.offset as usize..][..MAX_DETAILS_BYTES]
        ));
    }
    assert!(output.records.len() < 6 * 100);
}

#[test]
fn count_details_toward_the_retention_from_rules_5_on() {
    for (rules, expected_retained_counts) in
        [(RulesVersion::V4, 200..201), (RulesVersion::V5, 12..32)]
    {
        let mut ledger = TestLedger::new(Parameters {
            segment_record_count: 4,
            retention_bytes: 12 * MAX_DETAILS_BYTES as u64,
            min_retention_us: 0,
            ..Parameters::default()
        });
        ledger.rules = rules;
        for number in 0..200 {
            let write = Write {
                details: Some(Details::new(vec![number; MAX_DETAILS_BYTES]).unwrap()),
                ..ledger.build_write(build_transfer_command(1, 2, 1))
            };
            assert_eq!(ledger.submit_write(1, &write).result, ResultCode::Ok);
            if number % 7 == 0 {
                let byte_count = ledger.executor.get_index().get_retained_details_bytes();
                ledger.restart_executor(number);
                assert_eq!(
                    ledger.executor.get_index().get_retained_details_bytes(),
                    byte_count
                );
            }
        }
        let retained_count =
            ledger.executor.get_index().get_retained_details_bytes() / MAX_DETAILS_BYTES as u64;
        assert!(
            expected_retained_counts.contains(&retained_count),
            "rules={rules} retained_count={retained_count}"
        );
    }
}

#[test]
fn refuse_details_on_other_writes_and_under_earlier_rules() {
    let mut ledger = TestLedger::default();
    for (command, rules) in [
        (Command::Marker, RulesVersion::V4),
        (build_transfer_command(1, 2, 1), RulesVersion::V3),
    ] {
        ledger.rules = rules;
        let write = Write {
            details: Some(Details::new(vec![1]).unwrap()),
            ..ledger.build_write(command)
        };
        assert_eq!(ledger.submit_write(1, &write).result, ResultCode::Malformed);
    }
    assert!(Details::new(vec![0; MAX_DETAILS_BYTES + 1]).is_err());
}

#[test]
fn bound_the_outcome_of_the_largest_payment() {
    let key = PaymentKey {
        debit_bank_id: BankId(u32::MAX),
        id: OperationId::default(),
    };
    let payment = Payment {
        key,
        record_index: u64::MAX,
        timestamp: Timestamp(u64::MAX),
        credit_bank_id: Some(BankId(u32::MAX)),
        transfer: Transfer {
            reference: Reference::new("x".repeat(operation::MAX_REFERENCE_BYTES)).unwrap(),
            currency: Some(Currency::EUR),
            ..build_transfer(u64::MAX, u64::MAX, i64::MIN)
        },
        details: Some(DetailsRef {
            digest: Digest::default(),
            offset: u32::MAX,
            length: u32::MAX,
        }),
        state: PaymentState::Pending {
            expires_at: Timestamp(u64::MAX),
        },
        end_record_index: Some(u64::MAX),
        original: Some(PaymentRef {
            key,
            record_index: u64::MAX,
        }),
        return_reason: Some(ReasonCode::NOT_SPECIFIED),
    };
    let outcome = Outcome {
        detail: Detail::Payment(Box::new(payment)),
        ..Outcome::new(ResultCode::Ok, 1 << 63)
    };
    assert!(encode_outcomes(&[outcome]).len() <= MAX_OUTCOME_BYTES);
}

#[test]
fn refuse_every_encryption_key_of_small_order() {
    let mut ledger = TestLedger::default();
    for text in heronfield_model::SMALL_ORDER_KEYS {
        let mut key = EncryptionKey(std::array::from_fn(|index| {
            u8::from_str_radix(&text[2 * index..][..2], 16).unwrap()
        }));
        for (index, mask, expected) in [
            (31, 0, ResultCode::WeakKey),
            (31, 0x80, ResultCode::WeakKey),
            (9, 1, ResultCode::Ok),
        ] {
            key.0[index] ^= mask;
            ledger.expect_results([(1, Command::SetEncryptionKey(key), expected)]);
        }
    }
}
