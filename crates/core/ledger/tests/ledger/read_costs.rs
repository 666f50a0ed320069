//! The bytes of history that duplicates and look-ups can make execution read.

use heronfield_protocol::*;

use crate::harness::*;

const PAGE_RECORD_COUNT: usize = 64;
/// What one old read pays for.
const READ_BYTES: usize = 8 << 10;
/// Each page is read this often in a request, so that a few megabytes of history exhaust a budget.
const READS_PER_PAGE: usize = 8;

/// Returns a group that is rejected, and has a record of about 900 bytes.
fn build_long_command() -> Command<'static> {
    let leg = GroupLeg {
        debit_account: AccountId(u64::MAX),
        credit_account: AccountId(u64::MAX),
        amount: Amount(i64::MAX),
        currency: Currency::EUR,
        hold_id: Some(OperationId::from_u128(1)),
    };
    Command::TransferGroup(Group {
        legs: vec![leg; 16].try_into().unwrap(),
        reference: Reference::new("r".repeat(175)).unwrap(),
    })
}

/// Records `page_count` pages of long writes of `bank_id`, and returns the first write of each.
fn fill_pages(ledger: &mut TestLedger, bank_id: u32, page_count: usize) -> Vec<Write<'static>> {
    let fill_page = |_| {
        let writes = [(); PAGE_RECORD_COUNT].map(|()| ledger.build_write(build_long_command()));
        let first_write = writes[0].clone();
        ledger.submit_operations(bank_id, &writes.map(Operation::Write));
        first_write
    };
    (0..page_count).map(fill_page).collect()
}

/// Executes `requests` as one block, and returns the size of the pages whose records it read.
fn measure_read_bytes(ledger: &mut TestLedger, requests: &[TestRequest]) -> usize {
    ledger.history.read_count.set(0);
    ledger.execute_block(requests);
    count_read_bytes(ledger)
}

fn count_read_bytes(ledger: &TestLedger) -> usize {
    ledger.history.read_count.get() * PAGE_RECORD_COUNT * ledger.history.records[0].len()
}

#[test]
fn bound_the_bytes_that_a_bank_reads_beyond_the_newest_128_mib() {
    let mut ledger = TestLedger::new(Parameters::default());
    let old_writes = fill_pages(&mut ledger, 1, 1000);
    let page_bytes = PAGE_RECORD_COUNT * ledger.history.records[0].len();
    let recent_writes = fill_pages(&mut ledger, 1, (128 << 20) / page_bytes);
    let build_operations: [fn(&Write<'static>) -> Operation<'static>; 3] = [
        build_lookup,
        |write| Operation::Write(write.clone()),
        |write| Operation::RequireWrite {
            id: write.id,
            dependent_count: 0,
        },
    ];
    // A page costs 25 µs per `READ_BYTES`, rounded down, and the budget of 0.5 s admits a last one on credit.
    let max_page_count = 500_000_usize.div_ceil(25 * page_bytes / READ_BYTES);
    for (seed, build_operation) in (0..).zip(build_operations) {
        ledger.now.0 += 1_000_000;
        let operations = Vec::from_iter(old_writes.iter().cycle().take(4000).map(build_operation));
        let request = ledger.build_request(1, &operations);
        let read_bytes = measure_read_bytes(&mut ledger, &[request]);
        assert!(
            (10_000 * READ_BYTES..=max_page_count * page_bytes).contains(&read_bytes),
            "read_bytes={read_bytes}"
        );
        ledger.restart_executor(seed);
    }
    ledger.now.0 += 1_000_000;
    let lookups = Vec::from_iter(recent_writes[10..].iter().map(build_lookup));
    assert!(!list_results(&ledger.submit_operations(1, &lookups)).contains(&ResultCode::Throttled));
}

#[test]
fn charge_blocks_of_version_2_by_the_count_of_reads() {
    let mut ledger = TestLedger::new(Parameters {
        recent_record_count: 0,
        ..Parameters::default()
    });
    ledger.rules = RulesVersion::V2;
    let lookups = Vec::from_iter(fill_pages(&mut ledger, 1, 100).iter().map(build_lookup));
    let refilled_at = Timestamp(ledger.now.0 + 100 * 200);
    ledger.submit_operations(1, &lookups);
    let [record] = &ledger.history.records[100 * PAGE_RECORD_COUNT..] else {
        panic!("expected one record");
    };
    let bank_id = BankId(1);
    assert_eq!(
        Record::decode_exact(record).unwrap().event,
        Event::ReadsCharged {
            bank_id,
            refilled_at
        }
    );
}

/// Lets three banks look up `page_count` old pages each, every 50 ms for ten seconds. Returns the ledger,
/// the bytes that it read, and each bank's number of answered look-ups.
fn run_old_lookups(page_count: usize) -> (TestLedger, usize, [usize; 3]) {
    let mut ledger = TestLedger::new(Parameters {
        recent_record_count: 0,
        ..Parameters::default()
    });
    let lookups = [1, 2, 3].map(|bank_id| {
        let writes = fill_pages(&mut ledger, bank_id, page_count);
        let writes = writes.iter().cycle().take(READS_PER_PAGE * page_count);
        (bank_id, Vec::from_iter(writes.map(build_lookup)))
    });
    let mut answer_counts = [0; 3];
    ledger.history.read_count.set(0);
    for _ in 0..200 {
        ledger.now.0 += 49_000;
        let requests = lookups
            .each_ref()
            .map(|(bank_id, operations)| ledger.build_request(*bank_id, operations));
        for (count, outcomes) in answer_counts
            .iter_mut()
            .zip(ledger.execute_block(&requests))
        {
            let is_answered = |outcome: &&Outcome| outcome.result != ResultCode::Throttled;
            *count += outcomes.iter().filter(is_answered).count();
        }
    }
    let read_bytes = count_read_bytes(&ledger);
    (ledger, read_bytes, answer_counts)
}

/// Together they need about 50,000 old reads a second, which is more than one bank gets.
#[test]
fn answer_every_old_read_of_banks_below_the_shared_rate() {
    let (ledger, read_bytes, _) = run_old_lookups(15);
    let page_bytes = PAGE_RECORD_COUNT * ledger.history.records[0].len();
    assert_eq!(read_bytes / page_bytes, 200 * 3 * 15 * READS_PER_PAGE);
    assert!(read_bytes > 480_000 * READ_BYTES, "read_bytes={read_bytes}");
}

#[test]
fn share_the_rate_of_old_reads_between_banks() {
    let (mut ledger, read_bytes, answer_counts) = run_old_lookups(100);
    // The price rises within a block, so the bank that is always first gets more. No other is starved.
    let mean_count = answer_counts.iter().sum::<usize>() / 3;
    assert!(
        answer_counts.iter().all(|count| 3 * count > 2 * mean_count),
        "answer_counts={answer_counts:?}"
    );
    // Ten seconds pay for 800,000 reads.
    assert!(
        (720_000 * READ_BYTES..880_000 * READ_BYTES).contains(&read_bytes),
        "read_bytes={read_bytes}"
    );
    let result = ledger.submit_command(1, build_transfer_command(1, 2, 1));
    assert_eq!(result, ResultCode::Ok);
}

/// One bank sends half of them. Each reads another page than the one before.
#[test]
fn answer_50000_old_lookups_and_resends_a_second_beside_new_transfers() {
    for (rules, is_answered) in [(RulesVersion::V3, false), (RulesVersion::V4, true)] {
        let mut ledger = TestLedger::new(Parameters {
            recent_record_count: 0,
            ..Parameters::default()
        });
        ledger.rules = rules;
        let traffic = [(1, 500), (2, 250), (3, 250)].map(|(bank_id, count)| {
            let write = ledger.build_write(Command::Marker);
            ledger.submit_write(bank_id, &write);
            let operations = [build_lookup(&write), Operation::Write(write)];
            (
                bank_id,
                Vec::from_iter(operations.into_iter().cycle().take(count)),
            )
        });
        let mut results = Vec::new();
        for _ in 0..250 {
            ledger.now.0 += 19_000;
            let requests = traffic.clone().map(|(bank_id, mut operations)| {
                operations.push(Operation::Write(ledger.build_write(Command::Marker)));
                ledger.build_request(bank_id, &operations)
            });
            results.extend(list_results(&ledger.execute_block(&requests).concat()));
        }
        assert_eq!(
            !results.contains(&ResultCode::Throttled),
            is_answered,
            "rules={rules:?}"
        );
    }
}

/// The operators have no budget.
#[test]
fn read_no_history_for_the_operators() {
    let mut ledger = TestLedger::default();
    let proposal = ledger.build_proposal(GovernanceAction::AddCurrency(Currency::EUR));
    let write = approve_proposal(&proposal);
    let first_outcome = ledger.submit_write(0, &write);
    ledger.restart_executor(1);
    assert_eq!(ledger.submit_write(0, &write), first_outcome);
    assert_eq!(ledger.history.read_count.get(), 0);
}

#[test]
fn admit_a_subscription_while_resends_exhaust_the_budget() {
    for (rules, is_admitted) in [(RulesVersion::V2, false), (RulesVersion::V3, true)] {
        let mut ledger = TestLedger::new(Parameters {
            recent_read_cost_us: 10_000,
            ..Parameters::default()
        });
        ledger.rules = rules;
        let write = ledger.build_write(build_transfer_command(1, 2, 1));
        ledger.submit_write(1, &write);
        let outcomes = ledger.submit_operations(1, &vec![Operation::Write(write); 100]);
        assert_eq!(outcomes[99].result, ResultCode::Throttled);
        let query = Operation::Query(ActivityQuery::Subscribe {
            interval_us: 0,
            duration_us: 1_000_000,
            standby_replicas: ReplicaMask::default(),
        });
        let request = ledger.build_request(1, &[query]);
        let output = ledger.try_execute_block(&[request]).unwrap();
        assert_eq!(output.feed_block.is_some(), is_admitted, "rules={rules:?}");
    }
}

/// Executes one block of `query_count` different queries of bank 1, and returns how many were admitted.
fn count_admitted_queries(
    ledger: &mut TestLedger,
    copies: &[TestRequest],
    query_count: u64,
) -> usize {
    let build_request = |offset| {
        let query = ActivityQuery::FindRange {
            account_id: None,
            from: Some(ledger.now),
            to: Some(Timestamp(offset)),
        };
        ledger.build_request(1, &[Operation::Query(query)])
    };
    let requests = [copies, &Vec::from_iter((0..query_count).map(build_request))].concat();
    ledger.try_execute_block(&requests).unwrap().page_jobs.len()
}

/// New payments need the queries of the id index, and look-ups if their ids have other spellings.
#[test]
fn admit_half_a_budget_of_lookups_and_queries_while_resends_exhaust_the_budget() {
    for (rules, expected_counts) in [(RulesVersion::V2, [0, 0]), (RulesVersion::V3, [41, 0])] {
        let mut ledger = TestLedger::new(Parameters {
            recent_read_cost_us: 10_000,
            ..Parameters::default()
        });
        ledger.rules = rules;
        let write = ledger.build_write(build_transfer_command(1, 2, 1));
        ledger.submit_write(1, &write);
        let outcomes = ledger.submit_operations(1, &vec![Operation::Write(write.clone()); 100]);
        assert_eq!(outcomes[99].result, ResultCode::Throttled);
        let outcomes = ledger.submit_operations(1, &vec![build_lookup(&write); 5]);
        let is_admitted = !list_results(&outcomes).contains(&ResultCode::Throttled);
        assert_eq!(is_admitted, rules == RulesVersion::V3);
        let counts = [1, 2].map(|seed| {
            ledger.restart_executor(seed);
            count_admitted_queries(&mut ledger, &[], 60)
        });
        assert_eq!(counts, expected_counts, "rules={rules:?}");
        let outcomes = ledger.submit_operations(1, &[build_lookup(&write)]);
        assert_eq!(list_results(&outcomes), [ResultCode::Throttled]);
    }
}

#[test]
fn admit_new_queries_behind_copies_of_a_query() {
    let mut ledger = TestLedger::default();
    let query = Operation::Query(ActivityQuery::GetReceipt { record_index: 0 });
    let copies = vec![ledger.build_request(1, &[query]); 100];
    assert_eq!(count_admitted_queries(&mut ledger, &copies, 0), 25);
    ledger.restart_executor(1);
    assert_eq!(count_admitted_queries(&mut ledger, &copies, 20), 1 + 20);
}
