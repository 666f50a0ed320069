//! What a revoked key has authorized in advance pays nothing afterwards.

use heronfield_protocol::ResultCode::{ConsentMissing, Ok, PaymentExpired, Queued};
use heronfield_protocol::*;

use crate::governance::build_addition;
use crate::harness::*;
use crate::holds::{build_group, build_leg, create_consent_hold, create_hold};
use crate::payments::{start_answering_ledger, submit_offer};
use crate::queue::build_queueing;
use crate::resets::impose_restriction;

const REVOCATIONS: [fn() -> GovernanceAction; 2] = [
    || GovernanceAction::RevokeKey(get_bank_key(1)),
    || GovernanceAction::ReplaceKeys {
        bank_id: BankId(1),
        public_key: get_bank_key(60),
    },
];

/// Returns the group with which bank 2 takes 20 from bank 1.
fn consent_to_group(ledger: &mut TestLedger) -> Command<'static> {
    let leg = build_leg(1, 2, 20, Some(OperationId::from_u128(77)));
    let group = build_group(&[leg]);
    create_consent_hold(ledger, 1, leg, &group);
    Command::TransferGroup(group)
}

/// Authorizes each kind of debit of bank 1 and a hold of 40, and returns the commands with which bank 2 collects.
fn authorize_debits(ledger: &mut TestLedger) -> [Command<'static>; 2] {
    let key = submit_offer(ledger, 10);
    create_hold(ledger, 40);
    let queueing = build_queueing(build_transfer(1, 2, 1200));
    assert_eq!(ledger.submit_command(1, queueing), Queued);
    let acceptance = Command::AnswerPayment { key, refusal: None };
    [acceptance, consent_to_group(ledger)]
}

/// The credit of 500 would fund the queued transfer.
fn expect_no_debit(mut ledger: TestLedger) {
    ledger.expect_results([(3, build_transfer_command(3, 1, 500), Ok)]);
    let account = ledger.get_account(1);
    assert_eq!(
        (account.balance.0, account.held.0),
        (OPENING_BALANCE + 500, 40)
    );
}

#[test]
fn settle_no_offer_consent_or_queued_transfer_from_the_block_of_a_revocation_on() {
    for build_action in REVOCATIONS {
        let mut ledger = start_answering_ledger();
        let commands = authorize_debits(&mut ledger);
        let collections = commands.map(|command| Operation::Write(ledger.build_write(command)));
        let revocation = approve_proposal(&ledger.build_proposal(build_action()));
        let outcomes = ledger.execute_block(&[
            ledger.build_request(0, &[Operation::Write(revocation)]),
            ledger.build_request(2, &collections),
        ]);
        assert_eq!(
            list_results(&outcomes.concat()),
            [Ok, PaymentExpired, ConsentMissing]
        );
        expect_no_debit(ledger);
    }
}

#[test]
fn settle_nothing_of_a_key_that_was_retired_before_its_revocation() {
    for rotation_count in [1, 8] {
        let mut ledger = start_answering_ledger();
        let [acceptance, group] = authorize_debits(&mut ledger);
        for seed in 50..50 + rotation_count {
            let retirement = Command::RetireKey {
                public_key: get_bank_key(seed),
                overlap_us: 0,
            };
            let addition = build_addition(CLUSTER_ID, seed);
            ledger.expect_results([(1, addition, Ok), (1, retirement, Ok)]);
        }
        ledger.expect_governance([(GovernanceAction::RevokeKey(get_bank_key(50)), Ok)]);
        ledger.expect_results([(2, acceptance, PaymentExpired), (2, group, ConsentMissing)]);
        expect_no_debit(ledger);
    }
}

#[test]
fn settle_nothing_of_a_key_whose_revocation_a_view_reset_repeats() {
    let (public_key, bank_id) = (get_bank_key(1), BankId(1));
    for restriction in [
        Restriction::RevokeKey { public_key },
        Restriction::RevokeAllKeys { bank_id },
    ] {
        let mut ledger = start_answering_ledger();
        let [acceptance, group] = authorize_debits(&mut ledger);
        impose_restriction(&mut ledger, restriction);
        ledger.expect_results([(2, acceptance, PaymentExpired), (2, group, ConsentMissing)]);
        expect_no_debit(ledger);
    }
}

#[test]
fn settle_nothing_of_a_retired_key_whose_revocation_a_view_reset_repeats() {
    let (mut ledger, public_key) = (start_answering_ledger(), get_bank_key(1));
    let [acceptance, group] = authorize_debits(&mut ledger);
    let restriction = Restriction::RetireKey {
        bank_id: BankId(1),
        public_key,
        expires_at: Timestamp(0),
    };
    impose_restriction(&mut ledger, restriction);
    let carried = CarriedRestriction {
        restriction: Restriction::RevokeKey { public_key },
        proposal_id: None,
        signer: None,
    };
    crate::resets::execute_reset(&mut ledger, 2, &[carried]);
    ledger.expect_results([(2, acceptance, PaymentExpired), (2, group, ConsentMissing)]);
    expect_no_debit(ledger);
}

#[test]
fn settle_no_offer_consent_or_queued_transfer_after_a_lossy_view_reset() {
    let mut ledger = start_answering_ledger();
    let [acceptance, group] = authorize_debits(&mut ledger);
    let reported_at = ledger.now;
    impose_restriction(&mut ledger, Restriction::EndAuthorizations { reported_at });
    ledger.expect_results([(2, acceptance, PaymentExpired), (2, group, ConsentMissing)]);
    expect_no_debit(ledger);
}

#[test]
fn repeat_a_release_of_holds_in_a_view_reset() {
    let (mut ledger, bank_id) = (TestLedger::default(), BankId(1));
    create_hold(&mut ledger, 40);
    let release = Restriction::from_action(GovernanceAction::ReleaseHolds(bank_id));
    impose_restriction(&mut ledger, release.unwrap());
    assert_eq!(ledger.get_account(1).held.0, 0);
}

#[test]
fn keep_a_consent_after_a_revocation_under_rules_version_3() {
    for build_action in REVOCATIONS {
        let mut ledger = TestLedger::default();
        ledger.rules = RulesVersion::V3;
        let group = consent_to_group(&mut ledger);
        ledger.expect_governance([(build_action(), Ok)]);
        ledger.expect_results([(2, group, Ok)]);
    }
}
