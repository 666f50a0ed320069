//! The lists of a bank's accounts, open holds and keys.

use heronfield_model::Model;
use heronfield_protocol::listing::MAX_LISTING_LENGTH;
use heronfield_protocol::*;

use crate::harness::*;
use crate::workload::Workload;

fn build_query(query: ListQuery) -> [Operation<'static>; 1] {
    [Operation::Query(ActivityQuery::List(query))]
}

#[test]
fn list_what_the_model_has_across_restarts() {
    let (operator_keys, banks) = list_genesis_members();
    let mut hold_count = 0;
    for seed in 0..20 {
        let parameters = Parameters::default();
        let (mut ledger, mut workload) = (TestLedger::new(parameters), Workload::new(seed));
        let accounts = ledger.follower.iterate_accounts();
        let mut model = Model::new(CLUSTER_ID, parameters, &operator_keys, &banks, accounts);
        for block_number in 0..45_u32 {
            if block_number % 10 == 9 {
                ledger.restart_executor(seed as u8);
            }
            let query = match block_number % 3 {
                0 => ListQuery::Accounts {
                    offset: block_number % 7,
                },
                1 => ListQuery::Holds { after: None },
                _ => ListQuery::Keys,
            };
            let mut requests = workload.generate_block(&ledger);
            requests
                .extend((0..=3).map(|bank_id| ledger.build_request(bank_id, &build_query(query))));
            model.start_block(ledger.now);
            for (request, outcomes) in requests.iter().zip(ledger.execute_block(&requests)) {
                let result = model.check_request(&request.header, &request.payload, &outcomes);
                result.unwrap_or_else(|mismatch| panic!("seed={seed}: {mismatch}"));
                if let Some(Detail::Listing(listing)) =
                    outcomes.first().map(|outcome| &outcome.detail)
                    && let Listing::Holds(holds) = &**listing
                {
                    hold_count += holds.len();
                }
            }
        }
    }
    assert!(hold_count > 0);
}

#[test]
fn list_each_account_and_hold_once_across_pages() {
    const COUNT: u64 = MAX_LISTING_LENGTH as u64 + 7;
    let mut ledger = TestLedger::new(Parameters::default());
    let mut expected_hold_ids = Vec::new();
    let account_ids = (5000..5000 + COUNT).rev().map(AccountId);
    let mut writes = Vec::new();
    for account_id in account_ids.clone() {
        let currency = Currency::EUR;
        writes.push(ledger.build_write(Command::OpenAccount {
            account_id,
            currency,
        }));
        let hold = ledger.build_write(Command::CreateHold(Box::new(Hold {
            transfer: build_transfer(1, 2, 1),
            timeout_us: 60_000_000,
            group_digest: None,
        })));
        expected_hold_ids.push(hold.id);
        writes.push(hold);
    }
    ledger.submit_operations(1, &Vec::from_iter(writes.into_iter().map(Operation::Write)));
    let (mut listed_accounts, mut hold_ids) = (Vec::new(), Vec::new());
    for _ in 0..3 {
        let (offset, after) = (listed_accounts.len() as u32, hold_ids.last().copied());
        for query in [ListQuery::Accounts { offset }, ListQuery::Holds { after }] {
            let Detail::Listing(listing) = ledger
                .submit_operations(1, &build_query(query))
                .remove(0)
                .detail
            else {
                panic!("no listing for {query:?}");
            };
            match *listing {
                Listing::Accounts(accounts) => {
                    listed_accounts.extend(accounts.iter().map(|account| account.account_id))
                }
                Listing::Holds(holds) => hold_ids.extend(holds.iter().map(|hold| hold.hold_id)),
                listing => panic!("{listing:?} for {query:?}"),
            }
        }
    }
    let opening_ids = [1, 4, 7, 10].map(AccountId).into_iter();
    assert_eq!(
        listed_accounts,
        Vec::from_iter(opening_ids.chain(account_ids))
    );
    expected_hold_ids.sort();
    assert_eq!(hold_ids, expected_hold_ids);
}
