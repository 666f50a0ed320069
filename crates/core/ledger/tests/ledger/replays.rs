//! Copies of a signed request, which a faulty replica may order until the request expires.

use heronfield_protocol::ResultCode::Ok;
use heronfield_protocol::*;

use crate::harness::*;

/// Starts each of 100 blocks with `copies`, and expects the result `ok` for the operations that
/// `build_operations` returns. Only the first block may refuse those, and only of the operators.
#[track_caller]
fn check_service(
    ledger: &mut TestLedger,
    copies: &[TestRequest],
    build_operations: impl Fn(&mut TestLedger) -> Vec<Operation<'static>>,
) {
    let bank_id = copies[0].header.bank_id.0;
    for block_index in 0..100 {
        let operations = build_operations(ledger);
        let requests = [copies, &[ledger.build_request(bank_id, &operations)]].concat();
        let replies = ledger.try_execute_block(&requests).unwrap().replies;
        let results = list_results(&decode_reply(replies.last().unwrap(), operations.len()));
        assert!(
            results.iter().all(|&result| result == Ok) || (bank_id, block_index) == (0, 0),
            "block_index={block_index}, results={results:?}"
        );
        if block_index % 10 == 0 {
            ledger.restart_executor(block_index);
        }
    }
}

#[test]
fn serve_a_bank_behind_copies_of_its_requests() {
    let new_key = NewKey::sign_proof(CLUSTER_ID, BankId(1), &build_bank_key(50));
    let query = ActivityQuery::GetReceipt { record_index: 0 };
    for case_index in 0..4 {
        let mut ledger = TestLedger::new(Parameters {
            recent_read_cost_us: 200,
            ..Parameters::default()
        });
        let write = ledger.build_write(build_transfer_command(1, 2, 1));
        ledger.submit_write(1, &write);
        let operation = match case_index {
            0 => Operation::Write(write.clone()),
            1 => build_lookup(&write),
            2 => Operation::Query(query),
            _ => Operation::Write(ledger.build_write(Command::AddKey(new_key.into()))),
        };
        let copies = vec![ledger.build_request(1, &[operation]); 3000];
        check_service(&mut ledger, &copies, |ledger| {
            let new_write = ledger.build_write(build_transfer_command(1, 2, 1));
            vec![Operation::Write(new_write), build_lookup(&write)]
        });
    }
}

#[test]
fn serve_an_operator_behind_copies_of_its_requests() {
    let mut ledger = TestLedger::default();
    let build_proposal = |ledger: &mut TestLedger| {
        let proposal = ledger.build_proposal(GovernanceAction::AddCurrency(Currency::EUR));
        vec![Operation::Write(approve_proposal(&proposal))]
    };
    let copies = [(); 4].map(|()| {
        let operations = build_proposal(&mut ledger);
        let request = ledger.build_request(0, &operations);
        ledger.execute_block(std::slice::from_ref(&request));
        request
    });
    check_service(&mut ledger, &copies, build_proposal);
}

#[test]
fn keep_a_subscription_despite_a_copy_of_the_one_that_it_replaced() {
    let mut ledger = TestLedger::default();
    let [first, second] = [2_000_000, 3_000_000].map(|duration_us| {
        let query = ActivityQuery::Subscribe {
            interval_us: 0,
            duration_us,
            standby_replicas: ReplicaMask::default(),
        };
        ledger.build_request(1, &[Operation::Query(query)])
    });
    let write = ledger.build_write(build_transfer_command(2, 1, 1));
    let transfer = ledger.build_request(2, &[Operation::Write(write)]);
    let digests = [&first, &second, &first, &transfer].map(|request| {
        let output = ledger
            .try_execute_block(std::slice::from_ref(request))
            .unwrap();
        let (block, replier) = (output.feed_block.unwrap(), Some(ReplicaIndex(0)));
        let pages = ledger
            .subscriptions
            .publish_block(block, &output.records, replier);
        pages.last().map(|page| page.request_digest)
    });
    assert_ne!(digests[0], digests[1]);
    assert_eq!(digests[3], digests[1]);
}

#[test]
fn report_a_bank_for_throttled_lookups_but_not_for_copies_or_resends() {
    let mut ledger = TestLedger::new(Parameters {
        recent_read_cost_us: 10_000,
        ..Parameters::default()
    });
    let write = ledger.build_write(build_transfer_command(1, 2, 1));
    ledger.submit_write(1, &write);
    let mut list_reported_banks = |operation: &Operation<'_>, operation_count, copy_count| {
        ledger.now.0 += 1_000_000;
        let request = ledger.build_request(1, &vec![operation.clone(); operation_count]);
        let output = ledger
            .try_execute_block(&vec![request; copy_count])
            .unwrap();
        let outcomes = decode_reply(output.replies.last().unwrap(), operation_count);
        assert_eq!(outcomes.last().unwrap().result, ResultCode::Throttled);
        Vec::from_iter(output.throttled_bank_ids)
    };
    let lookup = build_lookup(&write);
    assert_eq!(list_reported_banks(&lookup, 100, 1), [BankId(1)]);
    assert_eq!(list_reported_banks(&lookup, 1, 100), []);
    assert_eq!(
        list_reported_banks(&Operation::Write(write.clone()), 100, 1),
        []
    );
}
