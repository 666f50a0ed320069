//! The block of a view reset.

use heronfield_model::Model;
use heronfield_protocol::*;
use rand::RngExt as _;

use crate::harness::*;
use crate::workload::Workload;

pub fn execute_reset(ledger: &mut TestLedger, reset_number: u32, carried: &[CarriedRestriction]) {
    let mut request = ledger.build_request(0, &[Operation::CheckTime(Timestamp(0))]);
    request.payload = ResetPayload::try_from(carried.to_vec())
        .unwrap()
        .encode_to_vec();
    ledger.reset_number = Some(reset_number);
    assert!(
        ledger
            .try_execute_block(&[request])
            .unwrap()
            .replies
            .is_empty()
    );
}

/// Executes a reset that carries only `restriction`.
pub fn impose_restriction(ledger: &mut TestLedger, restriction: Restriction) {
    let carried = CarriedRestriction {
        restriction,
        proposal_id: None,
        signer: None,
    };
    execute_reset(ledger, 1, &[carried]);
}

fn generate_restriction(workload: &mut Workload, now: Timestamp) -> CarriedRestriction {
    let random = &mut workload.random;
    let bank_id = BankId(random.random_range(0..=BANK_COUNT + 1));
    let public_key = get_bank_key(random.random_range(0..=BANK_COUNT + 1));
    let account_id = AccountId(random.random_range(0..=ACCOUNT_COUNT));
    let restriction = match random.random_range(0..18) {
        16.. => Restriction::EndAuthorizations {
            reported_at: Timestamp(now.0 + random.random_range(0..10_000)),
        },
        14.. => Restriction::ReleaseHolds { bank_id },
        12.. => Restriction::RestrictBank {
            directions: BankRestriction {
                bank_id,
                has_debits: random.random(),
                has_credits: random.random(),
            },
            is_confirmed: random.random(),
        },
        0 => Restriction::RevokeKey { public_key },
        1 => Restriction::RevokeAllKeys { bank_id },
        2 => Restriction::SuspendBank { bank_id },
        3 => Restriction::LimitQuotas {
            bank_id,
            account_quota: 4,
            hold_quota: random.random_range(0..3),
        },
        4..7 => Restriction::LimitCredit {
            account_id,
            minor_units: random.random_range(0..200),
        },
        7..9 => Restriction::RetireKey {
            bank_id,
            public_key,
            expires_at: Timestamp(now.0 - 5000 + random.random_range(0..10_000)),
        },
        _ => Restriction::BlockAccount {
            bank_id,
            account_id,
            is_debit_blocked: random.random(),
            is_credit_blocked: random.random(),
        },
    };
    CarriedRestriction {
        restriction,
        proposal_id: None,
        signer: None,
    }
}

#[test]
fn agree_with_the_model_across_resets_and_restarts() {
    let (operator_keys, banks) = list_genesis_members();
    for seed in 0..60 {
        let parameters = Parameters::default();
        let (mut ledger, mut workload) = (TestLedger::new(parameters), Workload::new(seed));
        let accounts = ledger.follower.iterate_accounts();
        let mut model = Model::new(CLUSTER_ID, parameters, &operator_keys, &banks, accounts);
        for reset_number in [1, 4, 4] {
            let carried = [(); 3].map(|()| generate_restriction(&mut workload, ledger.now));
            model.execute_reset(ledger.now, reset_number, &carried);
            execute_reset(&mut ledger, reset_number, &carried);
            ledger.restart_executor(seed as u8);
            for _ in 0..15 {
                let mut requests = workload.generate_block(&ledger);
                requests
                    .push(ledger.build_request(0, &[Operation::Query(ActivityQuery::ListResets)]));
                let requirement = Operation::RequireHistory {
                    reset_number: 1,
                    dependent_count: 1,
                };
                let dependent = Operation::GetPosition(Currency::EUR);
                requests.push(ledger.build_request(0, &[requirement, dependent.clone()]));
                for since in [Timestamp(0), ledger.now] {
                    let requirement = Operation::RequireNoLoss {
                        since,
                        dependent_count: 1,
                    };
                    requests.push(ledger.build_request(0, &[requirement, dependent.clone()]));
                }
                model.start_block(ledger.now);
                for (request, outcomes) in requests.iter().zip(ledger.execute_block(&requests)) {
                    let result = model.check_request(&request.header, &request.payload, &outcomes);
                    result.unwrap_or_else(|mismatch| panic!("seed={seed}: {mismatch}"));
                }
            }
        }
        let resets = ledger.follower.list_resets().resets;
        let events = resets.iter().map(|reset| {
            let encoded = &ledger.history.records[reset.record_index as usize];
            Record::decode_exact(encoded).unwrap().event
        });
        assert!(events.eq([1, 4].map(Event::ViewReset)), "seed={seed}");
    }
}

#[test]
fn impose_no_proposal_that_the_kept_history_has_decided() {
    let (mut ledger, bank_id) = (TestLedger::new(Parameters::default()), BankId(1));
    let [kept, lifting, dropped] = [true, false, true].map(|is_suspended| {
        ledger.build_proposal(GovernanceAction::SetSuspended {
            bank_id,
            is_suspended,
        })
    });
    for proposal in [kept, lifting] {
        ledger.submit_write(0, &approve_proposal(&proposal));
    }
    for (reset_number, proposal, expected) in [
        (1, kept, ResultCode::Ok),
        (2, dropped, ResultCode::BankSuspended),
    ] {
        let carried = CarriedRestriction {
            restriction: Restriction::SuspendBank { bank_id },
            proposal_id: Some(proposal.id),
            signer: None,
        };
        execute_reset(&mut ledger, reset_number, &[carried]);
        assert_eq!(
            ledger.submit_command(1, build_transfer_command(1, 2, 1)),
            expected
        );
    }
}

/// Bank 60 is admitted only after the first reset. Rules 4 are released, so their answers must not change.
#[test]
fn enact_no_proposal_that_an_earlier_reset_has_carried() {
    for (rules, expected_transfer_result, expected_proposal_result) in [
        (RulesVersion::V4, ResultCode::BankSuspended, ResultCode::Ok),
        (
            RulesVersion::V5,
            ResultCode::Ok,
            ResultCode::ProposalExpired,
        ),
    ] {
        let mut ledger = TestLedger::default();
        ledger.rules = rules;
        let build_action = |bank_id, is_suspended| GovernanceAction::SetSuspended {
            bank_id: BankId(bank_id),
            is_suspended,
        };
        let proposals = [1, 60].map(|bank_id| ledger.build_proposal(build_action(bank_id, true)));
        let carried = proposals.map(|proposal| CarriedRestriction {
            restriction: Restriction::from_action(proposal.action).unwrap(),
            proposal_id: Some(proposal.id),
            signer: None,
        });
        let send_transfer =
            |ledger: &mut TestLedger| ledger.submit_command(1, build_transfer_command(1, 2, 1));
        execute_reset(&mut ledger, 1, &carried);
        assert_eq!(send_transfer(&mut ledger), ResultCode::BankSuspended);
        let admission = GovernanceAction::AdmitBank {
            bank_id: BankId(60),
            public_key: get_bank_key(60),
        };
        ledger.expect_governance([
            (build_action(1, false), ResultCode::Ok),
            (admission, ResultCode::Ok),
        ]);
        ledger.restart_executor(1);
        execute_reset(&mut ledger, 2, &carried);
        assert_eq!(send_transfer(&mut ledger), expected_transfer_result);
        let results =
            proposals.map(|proposal| ledger.submit_write(0, &approve_proposal(&proposal)).result);
        assert_eq!(results, [expected_proposal_result; 2], "rules={rules}");
    }
}

#[test]
fn record_no_reset_under_rules_version_3() {
    let mut ledger = TestLedger::new(Parameters::default());
    (ledger.rules, ledger.reset_number) = (RulesVersion::V3, Some(1));
    assert_eq!(ledger.try_execute_block(&[]).unwrap().record_count, 0);
}

#[test]
fn refuse_a_revoked_key_that_only_the_dropped_history_has_added() {
    for (rules, expected) in [
        (RulesVersion::V4, ResultCode::Ok),
        (RulesVersion::V5, ResultCode::KeyInUse),
    ] {
        let (mut ledger, public_key) = (TestLedger::default(), get_bank_key(60));
        ledger.rules = rules;
        impose_restriction(&mut ledger, Restriction::RevokeKey { public_key });
        ledger.restart_executor(1);
        let bank_id = BankId(60);
        let admission = GovernanceAction::AdmitBank {
            bank_id,
            public_key,
        };
        ledger.expect_governance([(admission, expected)]);
    }
}

#[test]
fn lift_no_restriction_with_approvals_from_before_a_lossy_reset() {
    let mut ledger = TestLedger::default();
    let build_action = |is_suspended| GovernanceAction::SetSuspended {
        bank_id: BankId(1),
        is_suspended,
    };
    let [suspension, lifting] =
        [true, false].map(|value| ledger.build_proposal(build_action(value)));
    let reported_at = Timestamp(lifting.created_at.0 + 1);
    impose_restriction(&mut ledger, Restriction::EndAuthorizations { reported_at });
    ledger.restart_executor(1);
    let results = [suspension, lifting]
        .map(|proposal| ledger.submit_write(0, &approve_proposal(&proposal)).result);
    assert_eq!(results, [ResultCode::Ok, ResultCode::ProposalExpired]);
    ledger.expect_governance([(build_action(false), ResultCode::Ok)]);
}
