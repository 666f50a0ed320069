//! Proposals that are valid for longer than the retention.

use heronfield_protocol::ResultCode::{IdConflict, Ok, ProposalExpired, TooOld};
use heronfield_protocol::*;

use crate::clocks::start_ledger;
use crate::harness::*;
use crate::repeats::{build_ledger, expire_all_records};

const DAY_US: u64 = 86_400_000_000;

fn build_funding(ledger: &mut TestLedger, amount: i64, valid_us: u64) -> Proposal {
    let action = GovernanceAction::Fund(AccountAmount {
        account_id: AccountId(1),
        amount: Amount(amount),
        currency: Currency::EUR,
    });
    Proposal {
        expires_at: Timestamp(ledger.now.0 + valid_us),
        ..ledger.build_proposal(action)
    }
}

fn submit_proposal(ledger: &mut TestLedger, proposal: &Proposal) -> Outcome {
    ledger.submit_write(0, &approve_proposal(proposal))
}

#[test]
fn enact_a_proposal_after_later_ones_have_left_the_retention() {
    let mut ledger = build_ledger();
    let [waiting, unused] = [1, 1000].map(|amount| build_funding(&mut ledger, amount, 7 * DAY_US));
    for (valid_us, expected) in [(7 * DAY_US, Ok), (1000, Ok), (0, ProposalExpired)] {
        let later = build_funding(&mut ledger, 10, valid_us);
        ledger.execute_block(&[]);
        assert_eq!(submit_proposal(&mut ledger, &later).result, expected);
    }
    expire_all_records(&mut ledger);
    ledger.restart_executor(1);
    ledger.now = waiting.expires_at;
    assert_eq!(submit_proposal(&mut ledger, &waiting).result, Ok);
    assert_eq!(
        submit_proposal(&mut ledger, &unused).result,
        ProposalExpired
    );
    assert_eq!(ledger.get_balance(1), OPENING_BALANCE + 21);
}

#[test]
fn answer_an_enacted_proposal_until_it_expires_and_never_enact_it_again() {
    let mut ledger = build_ledger();
    let proposal = build_funding(&mut ledger, 5, 7 * DAY_US);
    let first_outcome = submit_proposal(&mut ledger, &proposal);
    for day in 1..7 {
        ledger.now.0 += DAY_US;
        expire_all_records(&mut ledger);
        if day % 2 == 0 {
            ledger.restart_executor(day);
        }
        assert_eq!(
            submit_proposal(&mut ledger, &proposal),
            first_outcome,
            "day={day}"
        );
    }
    ledger.now.0 += DAY_US;
    expire_all_records(&mut ledger);
    // The clocks step back to a time at which the proposal was valid.
    ledger.calendar_lag_us = 2 * DAY_US;
    assert_eq!(submit_proposal(&mut ledger, &proposal), first_outcome);
    let lookup = build_lookup(&approve_proposal(&proposal));
    assert_eq!(ledger.submit_operations(0, &[lookup])[0].result, Ok);
    assert_eq!(ledger.get_balance(1), OPENING_BALANCE + 5);
}

#[test]
fn never_enact_an_answered_repeat_that_has_a_later_expiry() {
    for (amount, expected) in [(5, Ok), (6, IdConflict)] {
        let mut ledger = build_ledger();
        let first = build_funding(&mut ledger, 5, 1000);
        let repeat = Proposal {
            id: first.id,
            ..build_funding(&mut ledger, amount, DAY_US)
        };
        submit_proposal(&mut ledger, &first);
        assert_eq!(submit_proposal(&mut ledger, &repeat).result, expected);
        expire_all_records(&mut ledger);
        assert_eq!(submit_proposal(&mut ledger, &repeat).result, expected);
        assert_eq!(ledger.get_balance(1), OPENING_BALANCE + 5);
    }
}

#[test]
fn never_enact_a_proposal_again_that_left_the_retention_under_version_2() {
    let mut ledger = build_ledger();
    ledger.rules = RulesVersion::V2;
    let proposal = build_funding(&mut ledger, 5, DAY_US);
    assert_eq!(submit_proposal(&mut ledger, &proposal).result, Ok);
    expire_all_records(&mut ledger);
    for rules in [RulesVersion::V2, RulesVersion::V3] {
        ledger.rules = rules;
        assert_eq!(submit_proposal(&mut ledger, &proposal).result, TooOld);
    }
}

#[test]
fn enact_no_forgotten_proposal_again_that_is_approved_with_a_later_expiry() {
    for is_redated in [false, true] {
        let mut ledger = build_ledger();
        let mut proposal = build_funding(&mut ledger, 5, 1000);
        let first_outcome = submit_proposal(&mut ledger, &proposal);
        assert_eq!(first_outcome.result, Ok);
        for year in 1..4 {
            ledger.now.0 += 365 * DAY_US;
            expire_all_records(&mut ledger);
            ledger.restart_executor(year);
            expire_all_records(&mut ledger);
            proposal.expires_at = Timestamp(ledger.now.0 + DAY_US);
            if is_redated {
                proposal.created_at = ledger.now;
            }
            let outcome = submit_proposal(&mut ledger, &proposal);
            assert_eq!(
                (outcome.result, outcome.sequence, ledger.get_balance(1)),
                (Ok, first_outcome.sequence, OPENING_BALANCE + 5),
                "is_redated={is_redated}, year={year}"
            );
        }
    }
}

#[test]
fn enact_no_redated_proposal_again_that_left_the_retention_under_version_2() {
    let mut ledger = build_ledger();
    ledger.rules = RulesVersion::V2;
    let mut proposal = build_funding(&mut ledger, 5, DAY_US);
    // `governance propose` generates a UUIDv7.
    let id_time_ms = u128::from(proposal.created_at.0 / 1000);
    proposal.id = OperationId::from_u128(id_time_ms << 80 | 7 << 76 | 2 << 62);
    assert_eq!(submit_proposal(&mut ledger, &proposal).result, Ok);
    expire_all_records(&mut ledger);
    (ledger.rules, proposal.created_at) = (RulesVersion::V3, ledger.now);
    proposal.expires_at = Timestamp(ledger.now.0 + DAY_US);
    assert_eq!(submit_proposal(&mut ledger, &proposal).result, TooOld);
    assert_eq!(ledger.get_balance(1), OPENING_BALANCE + 5);
}

/// One in 64 random ids has the version and variant of a UUIDv7.
#[test]
fn enact_a_proposal_whose_id_has_a_time_before_genesis() {
    let mut ledger = start_ledger(START_TIME);
    let mut proposal = build_funding(&mut ledger, 5, DAY_US);
    proposal.id = OperationId::from_u128(7 << 76 | 2 << 62);
    assert_eq!(submit_proposal(&mut ledger, &proposal).result, Ok);
}

#[test]
fn append_nothing_in_empty_blocks_while_proposals_exceed_the_retention() {
    let mut ledger = build_ledger();
    for _ in 0..20 {
        let proposal = build_funding(&mut ledger, 1, DAY_US);
        assert_eq!(submit_proposal(&mut ledger, &proposal).result, Ok);
    }
    expire_all_records(&mut ledger);
    let [first_count, second_count] = [1, 2].map(|seed| {
        ledger.restart_executor(seed);
        (0..10).for_each(|_| drop(ledger.execute_block(&[])));
        ledger.follower.get_record_count()
    });
    assert_eq!(first_count, second_count);
}
