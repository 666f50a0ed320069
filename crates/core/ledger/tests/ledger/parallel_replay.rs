//! A replay on several threads against the serial one.

use heronfield_ledger::*;
use heronfield_protocol::*;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use crate::harness::*;

const SEED: HashSeed = HashSeed([5; 16]);

/// Returns the records of `ledger` in pieces of `piece_size`.
fn build_pieces(ledger: &TestLedger, piece_size: usize) -> Vec<Vec<u8>> {
    Vec::from_iter(ledger.history.records.chunks(piece_size).map(<[_]>::concat))
}

fn replay_pieces(tables: &mut Tables, pieces: &[Vec<u8>]) {
    let pieces = Vec::from_iter(pieces.iter().map(Vec::as_slice));
    tables.replay_records(&pieces, true).unwrap();
}

#[test]
fn import_and_replay_large_tables_on_the_pool_while_a_snapshot_stays_unchanged() {
    const OPENING_COUNT: u64 = 270_000;
    let accounts = (1..=OPENING_COUNT).map(build_opening_account);
    let mut ledger = TestLedger::with_accounts(Parameters::default(), accounts);
    let root = ledger.follower.compute_root();
    let opening_snapshot = ledger.follower.take_snapshot(MAX_CHUNK_HEIGHT);
    let mut random = StdRng::seed_from_u64(1);
    for new_account in OPENING_COUNT + 1..=OPENING_COUNT + 20 {
        let mut commands = vec![Command::OpenAccount {
            account_id: AccountId(new_account),
            currency: "USD".parse().unwrap(),
        }];
        commands.extend((0..500).map(|index| {
            let debit_account = random.random_range(3..OPENING_COUNT / 3) * 3 + 1;
            let credit_accounts = [11, new_account, random.random_range(1..=new_account)];
            build_transfer_command(
                debit_account,
                credit_accounts[index % 3],
                random.random_range(1..1200),
            )
        }));
        let writes = commands
            .into_iter()
            .map(|command| Operation::Write(ledger.build_write(command)));
        let operations = Vec::from_iter(writes);
        ledger.submit_operations(1, &operations);
    }
    assert!(ledger.get_balance(OPENING_COUNT + 20) > 0);

    let pieces = build_pieces(&ledger, 700);
    let (first_pieces, last_pieces) = pieces.split_at(8);
    let [mut tables, mut expected] = [0, 1].map(|_| import_snapshot(&opening_snapshot, root, SEED));
    replay_pieces(&mut tables, first_pieces);
    expected.apply_records(&first_pieces.concat()).unwrap();
    let middle_root = expected.compute_root();
    assert_eq!(tables.compute_root_in_parallel(4), middle_root);

    let snapshot = tables.take_snapshot(MAX_CHUNK_HEIGHT);
    replay_pieces(&mut tables, last_pieces);
    expected.apply_records(&last_pieces.concat()).unwrap();
    assert_eq!(tables.compute_root_in_parallel(4), expected.compute_root());
    for bank_id in (1..=BANK_COUNT).map(BankId) {
        let currency = "USD".parse().unwrap();
        assert_eq!(
            tables.get_position(bank_id, currency),
            ledger.executor.get_tables().get_position(bank_id, currency)
        );
    }
    // The records have written to every chunk of 17 MB of rows.
    assert!((1..500_000).contains(&snapshot.count_logged_bytes()));
    import_snapshot(&snapshot, middle_root, SEED);

    // The page spans row 262,144, where another task of the import begins.
    let query = Operation::Query(ActivityQuery::List(ListQuery::Accounts { offset: 87_300 }));
    let list_accounts = |ledger: &mut TestLedger| {
        ledger
            .submit_operations(1, std::slice::from_ref(&query))
            .remove(0)
            .detail
    };
    let expected_page = list_accounts(&mut ledger);
    assert!(matches!(expected_page, Detail::Listing(_)));
    ledger.restart_executor(3);
    assert_eq!(list_accounts(&mut ledger), expected_page);
}

#[test]
fn replay_balances_that_overflow_in_another_order() {
    let mut ledger = TestLedger::default();
    let mut tables = ledger.follower.fork_tables();
    let amount = i64::MAX - OPENING_BALANCE;
    let funding = AccountAmount {
        account_id: AccountId(1),
        amount: Amount(amount),
        currency: Currency::EUR,
    };
    let defunding = AccountAmount {
        account_id: AccountId(2),
        ..funding
    };
    for _ in 0..3 {
        ledger.expect_governance([(GovernanceAction::Fund(funding), ResultCode::Ok)]);
        ledger.expect_results([(1, build_transfer_command(1, 2, amount), ResultCode::Ok)]);
        ledger.expect_governance([(GovernanceAction::Defund(defunding), ResultCode::Ok)]);
    }
    replay_pieces(&mut tables, &build_pieces(&ledger, 2));
    assert_eq!(tables.compute_root(), ledger.follower.compute_root());
}
