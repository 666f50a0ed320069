//! Seeded random workloads: against the model, against a twin, and with damaged records.

use std::collections::BTreeSet;

use heronfield_model::Model;
use heronfield_protocol::*;
use rand::RngExt as _;

use crate::harness::*;
use crate::workload::Workload;

fn build_parameters(seed: u64) -> Parameters {
    Parameters {
        retention_bytes: 3000 << (seed % 4),
        min_retention_us: seed % 3 * 20_000,
        segment_record_count: 4 << (2 * (seed % 3)),
        account_quota: 2,
        hold_quota: 4,
        id_retention_us: seed % 5 * 15_000,
        id_span_segment_count: 1 << (2 * (seed / 2 % 3)),
        ..Parameters::default()
    }
}

#[test]
fn agree_with_the_model_through_expiry_and_restarts() {
    compare_with_model(RulesVersion::CURRENT);
}

#[test]
fn agree_with_the_model_under_rules_version_2() {
    compare_with_model(RulesVersion::V2);
}

#[test]
fn agree_with_the_model_under_rules_version_4() {
    compare_with_model(RulesVersion::V4);
}

#[test]
fn agree_with_the_model_under_rules_version_3() {
    compare_with_model(RulesVersion::V3);
}

/// Returns a request that reads the newest holds of one bank and checks the owner of one account.
fn build_hold_and_owner_reads(ledger: &TestLedger, block_index: u32) -> TestRequest {
    let bank_id = block_index % BANK_COUNT + 1;
    let records = ledger.history.records.iter().rev();
    let hold_reads = records.filter_map(|bytes| match Record::decode_exact(bytes).unwrap().event {
        Event::Write(write)
            if write.bank_id.0 == bank_id && write.command.get_kind() == WriteKind::CreateHold =>
        {
            Some(Operation::GetHold(write.id))
        }
        _ => None,
    });
    let owner_check = block_index
        .is_multiple_of(2)
        .then_some(Operation::CheckOwner {
            account_id: AccountId(u64::from(block_index) % (ACCOUNT_COUNT + 1)),
            owner: Some(BankName::Id(BankId(block_index % 5))),
        });
    let reads = hold_reads
        .take(8)
        .chain(owner_check)
        .chain([Operation::GetHold(OperationId([0; 16]))]);
    ledger.build_request(bank_id, &Vec::from_iter(reads))
}

fn compare_with_model(final_rules: RulesVersion) {
    let mut results = BTreeSet::new();
    let mut consented_group_count = 0;
    let (operator_keys, banks) = list_genesis_members();
    for seed in 0..40 {
        let parameters = build_parameters(seed);
        let (mut ledger, mut workload) = (TestLedger::new(parameters), Workload::new(seed));
        let mut model = Model::new(
            CLUSTER_ID,
            parameters,
            &operator_keys,
            &banks,
            ledger.follower.iterate_accounts(),
        );
        for block_index in 0..150 {
            let mut requests = workload.generate_block(&ledger);
            requests.push(build_hold_and_owner_reads(&ledger, block_index));
            if seed % 4 == 1 && (96..98).contains(&block_index) {
                let proposal =
                    ledger.build_proposal(GovernanceAction::ImportIds(ledger.build_import()));
                requests.insert(
                    0,
                    ledger.build_request(0, &[Operation::Write(approve_proposal(&proposal))]),
                );
            }
            // A quarter of the ledgers are upgraded every 30 blocks, and then import their expired ids.
            ledger.rules = match (seed % 4, block_index) {
                (1, ..30) => RulesVersion::V1,
                (1, ..60) => RulesVersion::V2,
                (1, ..90) => RulesVersion::V3.min(final_rules),
                _ => final_rules,
            };
            model.start_block(BlockContext {
                rules: ledger.rules,
                ..ledger.now.into()
            });
            for (request, outcomes) in requests.iter().zip(ledger.execute_block(&requests)) {
                model
                    .check_request(&request.header, &request.payload, &outcomes)
                    .unwrap_or_else(|mismatch| panic!("seed={seed}: {mismatch}"));
                assert!(!list_results(&outcomes).contains(&ResultCode::Throttled));
                results.extend(outcomes.iter().map(|outcome| outcome.result.as_str()));
            }
            let mut accounts: Vec<_> = ledger.follower.iterate_accounts().collect();
            accounts.sort_by_key(|(_, account)| account.account_id);
            assert!(
                accounts.into_iter().eq(model.iterate_accounts()),
                "seed={seed}, block_index={block_index}"
            );
            let expired_count = ledger.follower.get_first_retained_index() as usize;
            model.expire_records(&ledger.history.records[..expired_count]);
            if workload.random.random_ratio(1, 20) {
                ledger.restart_executor(workload.random.random());
            }
        }
        let is_consented_group = |bytes: &&Vec<u8>| {
            matches!(Record::decode_exact(bytes).unwrap().event, Event::Write(WriteEvent {
                result: ResultCode::Ok, command: Command::TransferGroup(group), ..
            }) if group.legs.iter().any(|leg| leg.hold_id.is_some()))
        };
        consented_group_count += ledger
            .history
            .records
            .iter()
            .filter(is_consented_group)
            .count();
    }
    for result in ["id_used", "wrong_import"] {
        assert_eq!(
            results.contains(result),
            final_rules >= RulesVersion::V4,
            "result={result}"
        );
    }
    assert!(results.len() >= 19, "the workload reached only {results:?}");
    assert!(
        consented_group_count > 40,
        "consented_group_count={consented_group_count}"
    );
}

#[test]
fn produce_identical_bytes_under_other_seeds_and_restart_points() {
    let mut throttled_count = 0;
    for seed in 0..20 {
        let parameters = Parameters {
            recent_record_count: 30,
            old_read_cost_us: 8000,
            read_budget_us: 2500,
            ..build_parameters(seed)
        };
        let (mut ledger, mut twin) = (TestLedger::new(parameters), TestLedger::new(parameters));
        let mut workload = Workload::new(seed);
        for _ in 0..150 {
            let mut requests = workload.generate_block(&ledger);
            if let Some(request) = requests
                .first_mut()
                .filter(|_| workload.random.random_ratio(1, 3))
            {
                let offset = workload.random.random_range(0..request.payload.len());
                request.payload[offset] = workload.random.random();
            }
            let [output, twin_output] =
                [&mut ledger, &mut twin].map(|ledger| ledger.try_execute_block(&requests).unwrap());
            assert_eq!(
                (&output.records, &output.replies),
                (&twin_output.records, &twin_output.replies),
                "seed={seed}"
            );
            assert_eq!(
                ledger.follower.compute_root(),
                twin.follower.compute_root(),
                "seed={seed}"
            );
            for (request, reply) in requests
                .iter()
                .zip(&output.replies)
                .filter(|_| output.page_jobs.is_empty())
            {
                let results =
                    list_results(&decode_reply(reply, request.header.operation_count.into()));
                throttled_count += usize::from(results.contains(&ResultCode::Throttled));
            }
            if workload.random.random_ratio(1, 5) {
                twin.restart_executor(workload.random.random());
            }
        }
        assert_eq!(
            ledger.executor.into_parts().0.compute_root(),
            twin.follower.compute_root()
        );
    }
    assert!(throttled_count > 0);
}

#[test]
fn conserve_money_or_fail_without_a_panic_on_damaged_records() {
    let (mut ledger, mut workload) = (TestLedger::new(build_parameters(0)), Workload::new(0));
    let mut verdicts = BTreeSet::new();
    for _ in 0..300 {
        let (mut tables, requests) = (
            ledger.follower.fork_tables(),
            workload.generate_block(&ledger),
        );
        let records = ledger.try_execute_block(&requests).unwrap().records;
        for _ in 0..if records.is_empty() { 0 } else { 100 } {
            let (mut tables, mut bytes) = (tables.fork_tables(), records.clone());
            let offset = workload.random.random_range(0..bytes.len());
            bytes[offset] = workload.random.random::<u8>() >> workload.random.random_range(0..8);
            let is_accepted = tables.apply_records(&bytes).is_ok();
            let totals = tables.compute_currency_totals();
            assert!(
                !is_accepted
                    || totals
                        .values()
                        .all(|totals| totals.account_sum == -totals.issuance_balance)
            );
            verdicts.insert(is_accepted);
        }
    }
    assert_eq!(verdicts.len(), 2);
}

#[test]
fn agree_with_the_model_on_proposals_that_outlast_the_retention() {
    let (operator_keys, banks) = list_genesis_members();
    let mut results = BTreeSet::new();
    for seed in 0..8 {
        let parameters = build_parameters(seed);
        let (mut ledger, mut workload) = (TestLedger::new(parameters), Workload::new(seed));
        let accounts = ledger.follower.iterate_accounts();
        let mut model = Model::new(CLUSTER_ID, parameters, &operator_keys, &banks, accounts);
        let mut proposals = Vec::new();
        for block_index in 0..300 {
            let mut requests = workload.generate_block(&ledger);
            let random = &mut workload.random;
            let mut proposal = ledger.build_proposal(GovernanceAction::AddCurrency(Currency::EUR));
            proposal.expires_at.0 = ledger.now.0 + random.random_range(0..80_000);
            proposals.push(proposal);
            let mut proposal =
                proposals[proposals.len().saturating_sub(random.random_range(1..60))];
            match random.random_range(0..60) {
                0 => proposal.created_at = ledger.now,
                1 => proposal.expires_at.0 += 50_000,
                _ => {}
            }
            let write = approve_proposal(&proposal);
            requests
                .push(ledger.build_request(0, &[build_lookup(&write), Operation::Write(write)]));
            ledger.rules = match seed % 2 == 1 && block_index < 50 {
                true => RulesVersion::V2,
                false => RulesVersion::V3,
            };
            model.start_block(BlockContext {
                rules: ledger.rules,
                ..ledger.now.into()
            });
            let outcomes = ledger.execute_block(&requests);
            for (request, outcomes) in requests.iter().zip(&outcomes) {
                model
                    .check_request(&request.header, &request.payload, outcomes)
                    .unwrap_or_else(|mismatch| panic!("seed={seed}: {mismatch}"));
            }
            let outcomes = &outcomes[requests.len() - 1];
            results.insert([0, 1].map(|index| outcomes[index].result.as_str()));
            let expired_count = ledger.follower.get_first_retained_index() as usize;
            model.expire_records(&ledger.history.records[..expired_count]);
            if workload.random.random_ratio(1, 20) {
                ledger.restart_executor(workload.random.random());
            }
        }
    }
    for expected in [
        ["not_found", "ok"],
        ["not_found", "proposal_expired"],
        ["too_old", "too_old"],
        ["ok", "ok"],
    ] {
        assert!(results.contains(&expected), "results={results:?}");
    }
}
