//! The genesis time, and blocks whose block time is ahead of their calendar time.

use heronfield_protocol::ResultCode::{NotFound, Ok, TooOld};
use heronfield_protocol::*;

use crate::harness::*;

const DAY_US: u64 = 86_400_000_000;

pub fn start_ledger(genesis_time: Timestamp) -> TestLedger {
    let mut ledger = TestLedger::default();
    ledger.genesis_time = genesis_time;
    ledger.restart_executor(1);
    ledger
}

fn build_dated_write(ledger: &mut TestLedger, created_at: u64) -> Write<'static> {
    Write {
        created_at: Timestamp(created_at),
        ..ledger.build_write(build_transfer_command(1, 2, 1))
    }
}

fn submit_dated_write(ledger: &mut TestLedger, created_at: u64) -> ResultCode {
    let write = build_dated_write(ledger, created_at);
    ledger.submit_write(1, &write).result
}

#[test]
fn refuse_an_unknown_id_from_before_genesis() {
    let mut ledger = start_ledger(START_TIME);
    ledger.rules = RulesVersion::V1;
    let paid_write = build_dated_write(&mut ledger, START_TIME.0 - 1);
    let expected = ledger.submit_write(1, &paid_write);
    assert_eq!(expected.result, Ok);
    ledger.rules = RulesVersion::V2;
    assert_eq!(ledger.submit_write(1, &paid_write), expected);
    let dates = [0, START_TIME.0 - 1, START_TIME.0];
    assert_eq!(
        dates.map(|date| submit_dated_write(&mut ledger, date)),
        [TooOld, TooOld, Ok]
    );
    let lookups = dates.map(|date| build_lookup(&build_dated_write(&mut ledger, date)));
    assert_eq!(
        list_results(&ledger.submit_operations(1, &lookups)),
        [NotFound, TooOld, NotFound]
    );
}

#[test]
fn correct_a_genesis_time_in_the_future_for_good() {
    let mut ledger = start_ledger(Timestamp(START_TIME.0 + DAY_US));
    for _ in 0..2 {
        assert_eq!(submit_dated_write(&mut ledger, START_TIME.0 - 1), Ok);
        assert_eq!(
            submit_dated_write(&mut ledger, START_TIME.0 - DAY_US),
            TooOld
        );
        ledger.now.0 += 2 * DAY_US;
        ledger.restart_executor(2);
    }
}

#[test]
fn keep_the_genesis_time_while_only_the_replicas_clocks_are_slow() {
    let mut ledger = start_ledger(START_TIME);
    ledger.calendar_lag_us = DAY_US;
    ledger.execute_block(&[]);
    ledger.calendar_lag_us = 0;
    assert_eq!(submit_dated_write(&mut ledger, START_TIME.0 - 1), TooOld);
}

#[test]
fn restore_the_genesis_time_after_a_backward_step_of_replicas_and_banks() {
    let mut ledger = start_ledger(START_TIME);
    assert_eq!(submit_dated_write(&mut ledger, START_TIME.0), Ok);
    ledger.calendar_lag_us = DAY_US;
    assert_eq!(submit_dated_write(&mut ledger, START_TIME.0 - DAY_US), Ok);
    ledger.calendar_lag_us = 0;
    assert_eq!(submit_dated_write(&mut ledger, START_TIME.0 - 1), TooOld);
}

#[test]
fn accept_new_writes_and_proposals_after_the_clocks_of_replicas_and_banks_were_fast() {
    let mut ledger = TestLedger::new(Parameters {
        retention_bytes: 100,
        min_retention_us: 0,
        segment_record_count: 4,
        ..Parameters::default()
    });
    assert_eq!(submit_dated_write(&mut ledger, START_TIME.0), Ok);
    ledger.calendar_lag_us = DAY_US;
    for offset_us in 0..20 {
        assert_eq!(
            submit_dated_write(&mut ledger, START_TIME.0 - DAY_US + offset_us),
            Ok
        );
    }
    let mut proposal = ledger.build_proposal(GovernanceAction::AddCurrency("CHF".parse().unwrap()));
    proposal.expires_at = Timestamp(START_TIME.0 - DAY_US / 2);
    assert_eq!(
        ledger.submit_write(0, &approve_proposal(&proposal)).result,
        Ok
    );
    ledger.calendar_lag_us = 0;
    ledger.execute_block(&[]);
    assert!(ledger.executor.get_tables().get_first_retained_index() > 0);
}

#[test]
fn check_time_against_the_calendar_time_and_only_under_the_current_rules() {
    let mut ledger = start_ledger(START_TIME);
    ledger.calendar_lag_us = DAY_US;
    let calendar_time = ledger.now.0 - DAY_US;
    let checks = [calendar_time, calendar_time + DAY_US / 2]
        .map(|time| Operation::CheckTime(Timestamp(time)));
    let actual = list_results(&ledger.submit_operations(1, &checks));
    assert_eq!(actual, [Ok, ResultCode::Throttled]);

    let mut ledger = start_ledger(START_TIME);
    ledger.rules = RulesVersion::V2;
    let actual = list_results(&ledger.submit_operations(1, &checks));
    assert_eq!(actual, [ResultCode::Malformed; 2]);
}

#[test]
fn execute_an_expired_write_after_a_backward_step_only_under_rules_version_3() {
    for (rules, expected) in [
        (RulesVersion::V3, Ok),
        (RulesVersion::V4, ResultCode::ClockStepped),
    ] {
        let mut ledger = start_ledger(Timestamp(0));
        ledger.rules = rules;
        let write = ledger.build_write(build_transfer_command(1, 2, 1));
        let delayed = ledger.build_request(1, &[Operation::Write(write.clone())]);
        ledger.now.0 += DAY_US;
        let reads = [Operation::CheckTime(ledger.now), build_lookup(&write)];
        assert_eq!(
            list_results(&ledger.submit_operations(1, &reads)),
            [Ok, ResultCode::NotFound]
        );
        ledger.restart_executor(1);
        ledger.calendar_lag_us = DAY_US;
        assert_eq!(ledger.execute_block(&[delayed])[0][0].result, expected);
    }
}

/// Calendar time moves at random. Each write is signed with the last reported step count, and delayed.
#[test]
fn keep_every_confirmed_expiry_and_serve_new_requests_through_random_steps() {
    use rand::{RngExt as _, SeedableRng as _};
    let mut random = rand::rngs::StdRng::seed_from_u64(1);
    let mut ledger = start_ledger(Timestamp(0));
    let (operator_keys, banks) = list_genesis_members();
    let accounts = ledger.follower.iterate_accounts();
    let mut model = heronfield_model::Model::new(
        CLUSTER_ID,
        ledger.parameters,
        &operator_keys,
        &banks,
        accounts,
    );
    let mut execute_request = |ledger: &mut TestLedger, request: &TestRequest| {
        let calendar_time = request.header.expires_at;
        ledger.calendar_lag_us = ledger.now.0 - calendar_time.0;
        model.start_block(BlockContext {
            calendar_time,
            ..ledger.now.into()
        });
        let mut outcomes = ledger
            .execute_block(std::slice::from_ref(request))
            .remove(0);
        model
            .check_request(&request.header, &request.payload, &outcomes)
            .unwrap();
        outcomes.remove(0)
    };
    let (mut step_count, mut delayed_requests) = (0, Vec::<(TestRequest, bool)>::new());
    for _ in 0..2000 {
        let time = Timestamp(random.random_range(1..START_TIME.0));
        match random.random_range(0..3) {
            0 => {
                let mut check = ledger.build_request(2, &[Operation::CheckTime(time)]);
                check.header.expires_at = time;
                assert_eq!(execute_request(&mut ledger, &check).result, Ok);
                for (request, has_expired) in &mut delayed_requests {
                    *has_expired |= request.header.expires_at < time;
                }
            }
            1 if !delayed_requests.is_empty() => {
                let (mut request, has_expired) = delayed_requests.pop().unwrap();
                let outcome = execute_request(&mut ledger, &request);
                if let Detail::StepCount(count) = outcome.detail {
                    step_count = count;
                    request.header.nonce = RequestHeader::build_nonce(
                        step_count,
                        heronfield_protocol::Delivery::Copied,
                        1,
                    );
                    assert_eq!(execute_request(&mut ledger, &request).result, Ok);
                } else {
                    assert_eq!((outcome.result, has_expired), (Ok, false));
                }
            }
            _ => {
                let write = Write {
                    created_at: time,
                    ..ledger.build_write(Command::Marker)
                };
                let mut request = ledger.build_request(1, &[Operation::Write(write)]);
                request.header.expires_at = time;
                request.header.nonce = RequestHeader::build_nonce(
                    step_count,
                    heronfield_protocol::Delivery::Copied,
                    0,
                );
                delayed_requests.push((request, false));
            }
        }
    }
    assert!(step_count > 100, "step_count={step_count}");
}
