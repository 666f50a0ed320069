//! The properties of the queue: an unfunded transfer neither reads its payee's balance nor affects a cycle that it is
//! not on, and a limit per block changes when transfers settle but not which.

use heronfield_ledger::OpeningAccount;
use heronfield_protocol::ResultCode::Queued;
use heronfield_protocol::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::harness::*;

const SECOND_US: u64 = 1_000_000;

/// The debit account, the credit account and the amount.
type Terms = (u64, u64, i64);

/// Account k has `balances[k - 1]` and no credit limit.
fn start_ledger(balances: &[i64]) -> TestLedger {
    let accounts = (1..)
        .zip(balances)
        .map(|(number, &balance)| OpeningAccount {
            balance: Amount(balance),
            credit_limit: Amount(0),
            ..build_opening_account(number)
        });
    TestLedger::with_accounts(Parameters::default(), accounts)
}

fn build_queued((debit, credit, amount): Terms) -> QueuedTransfer<'static> {
    QueuedTransfer {
        transfer: build_transfer(debit, credit, amount),
        is_urgent: false,
        not_before: None,
        expires_at: Timestamp(START_TIME.0 + 3600 * SECOND_US),
    }
}

fn build_urgent(terms: Terms) -> QueuedTransfer<'static> {
    QueuedTransfer {
        is_urgent: true,
        ..build_queued(terms)
    }
}

/// Sends all of `transfers` in one block.
fn queue_transfers(
    ledger: &mut TestLedger,
    transfers: impl IntoIterator<Item = QueuedTransfer<'static>>,
) -> Vec<PaymentKey> {
    let (mut keys, mut requests) = (Vec::new(), Vec::new());
    for queued in transfers {
        let debit_bank_id = build_opening_account(queued.transfer.debit_account.0).bank_id;
        let write = ledger.build_write(Command::QueueTransfer(queued.into()));
        let id = write.id;
        keys.push(PaymentKey { debit_bank_id, id });
        requests.push(ledger.build_request(debit_bank_id.0, &[Operation::Write(write)]));
    }
    let results = list_results(&ledger.execute_block(&requests).concat());
    assert!(
        results
            .iter()
            .all(|result| matches!(result, Queued | ResultCode::Ok))
    );
    keys
}

fn run_seconds(ledger: &mut TestLedger, second_count: usize) {
    for _ in 0..second_count {
        ledger.now.0 += SECOND_US;
        ledger.execute_block(&[]);
    }
}

fn list_settled(ledger: &mut TestLedger, keys: &[PaymentKey]) -> Vec<bool> {
    let is_settled = |&key: &PaymentKey| {
        let read = [Operation::GetPaymentState(key)];
        match &ledger.submit_operations(key.debit_bank_id.0, &read)[0].detail {
            Detail::Progress(progress) => progress.state == PaymentState::Settled,
            // It had its funds at once, and was never queued.
            _ => true,
        }
    };
    keys.iter().map(is_settled).collect()
}

fn settle_transfers(balances: &[i64], transfers: &[Terms]) -> Vec<bool> {
    let mut ledger = start_ledger(balances);
    let keys = queue_transfers(&mut ledger, transfers.iter().copied().map(build_queued));
    run_seconds(&mut ledger, 2);
    list_settled(&mut ledger, &keys)
}

fn draw_transfers(random: &mut StdRng, account_count: u64, max_count: usize) -> Vec<Terms> {
    let draw_terms = |_| {
        let debit = random.random_range(0..account_count);
        let credit = (debit + random.random_range(1..account_count)) % account_count;
        let amounts = [1, 2, 3, 50, 100, 100, 101, 200, i64::MAX / 2, i64::MAX];
        (debit + 1, credit + 1, amounts[random.random_range(0..10)])
    };
    (0..max_count).map(draw_terms).collect()
}

/// Tries every subset in which no account has two debits or two credits, and each payer has a credit.
fn has_funded_cycle(transfers: &[Terms], balances: &[i64]) -> bool {
    (1..1_u32 << transfers.len()).any(|bits| {
        let indexes = (0..transfers.len()).filter(|index| bits >> index & 1 == 1);
        let subset = Vec::from_iter(indexes.map(|index| transfers[index]));
        subset.iter().all(|&(debit, _, amount)| {
            let credits = Vec::from_iter(subset.iter().filter(|terms| terms.1 == debit));
            let balance = balances[debit as usize - 1];
            subset.iter().filter(|terms| terms.0 == debit).count() == 1
                && matches!(credits[..], [credit] if balance.checked_add(credit.2).is_some_and(|sum| sum >= amount))
        })
    })
}

#[test]
fn leave_no_cycle_that_a_brute_force_search_can_settle() {
    let mut settled_count = 0;
    for seed in 0..400 {
        let mut random = StdRng::seed_from_u64(seed);
        let balances = [(); 5].map(|()| [0, 0, 1, 50][random.random_range(0..4)]);
        let mut ledger = start_ledger(&balances);
        let transfers = draw_transfers(&mut random, 5, 11);
        let keys = queue_transfers(&mut ledger, transfers.iter().copied().map(build_queued));
        run_seconds(&mut ledger, transfers.len());
        let ends = transfers.iter().zip(list_settled(&mut ledger, &keys));
        let waiting = Vec::from_iter(ends.filter(|end| !end.1).map(|end| *end.0));
        let balances = [1, 2, 3, 4, 5].map(|number| ledger.get_balance(number));
        assert!(balances.iter().all(|&balance| balance >= 0), "seed={seed}");
        assert!(
            !has_funded_cycle(&waiting, &balances),
            "seed={seed}: {waiting:?} with balances={balances:?}"
        );
        settled_count += transfers.len() - waiting.len();
    }
    assert!(settled_count > 1000, "settled_count={settled_count}");
}

#[test]
fn settle_the_same_transfers_whatever_a_payee_without_a_queue_owns() {
    let probe = [
        (1, 2, i64::MAX - 500),
        (1, 3, 1),
        (1, 4, i64::MAX),
        (4, 1, i64::MAX),
    ];
    let drawn = (0..100).map(|seed| {
        let mut transfers = draw_transfers(&mut StdRng::seed_from_u64(seed), 4, 10);
        transfers.retain(|terms| terms.0 != 2);
        transfers
    });
    for transfers in drawn.chain([probe.to_vec()]) {
        let [poor, rich] =
            [0, 1000].map(|balance| settle_transfers(&[0, balance, 0, 0], &transfers));
        assert_eq!(poor, rich, "transfers={transfers:?}");
    }
}

#[test]
fn settle_a_group_beside_transfers_that_are_on_no_cycle_with_it() {
    let group = [(5, 6, 50), (5, 6, 50), (6, 5, 100)];
    let overflowing = [(1, 4), (1, 4), (4, 1), (4, 1)].map(|(from, to)| (from, to, i64::MAX));
    let drawn = (0..100).map(|seed| draw_transfers(&mut StdRng::seed_from_u64(seed), 4, 8));
    for others in drawn.chain([overflowing.to_vec()]) {
        let transfers = [&group[..], &[(5, 3, 1), (5, 3, 1), (6, 1, 60)], &others].concat();
        let is_settled = settle_transfers(&[0; 6], &transfers);
        assert_eq!(
            is_settled[..6],
            [true, true, true, false, false, false],
            "others={others:?}"
        );
    }
}

#[test]
fn settle_a_cycle_that_needs_several_urgent_transfers_of_one_account() {
    let mut ledger = start_ledger(&[0; 3]);
    let transfers = [
        build_queued((1, 2, 30)),
        build_urgent((1, 2, 50)),
        build_urgent((1, 2, 20)),
        build_queued((2, 1, 100)),
    ];
    let keys = queue_transfers(&mut ledger, transfers);
    run_seconds(&mut ledger, 1);
    assert_eq!(list_settled(&mut ledger, &keys), [true; 4]);

    let transfers = [
        build_queued((1, 2, 30)),
        build_urgent((1, 3, 1)),
        build_queued((2, 1, 30)),
    ];
    let keys = queue_transfers(&mut ledger, transfers);
    run_seconds(&mut ledger, 2);
    assert_eq!(list_settled(&mut ledger, &keys), [false; 3]);
}

#[test]
fn settle_a_cycle_behind_more_large_transfers_than_one_offsetting_considers() {
    let mut ledger = start_ledger(&[0; 3]);
    queue_transfers(
        &mut ledger,
        (0..5000).map(|_| build_queued((1, 3, 1 << 40))),
    );
    let keys = queue_transfers(&mut ledger, [(1, 2, 100), (2, 1, 100)].map(build_queued));
    run_seconds(&mut ledger, 20);
    assert_eq!(list_settled(&mut ledger, &keys), [true; 2]);
}

#[test]
fn pay_the_urgent_transfer_although_a_block_starts_only_the_others() {
    for other_count in [0, 5000, 9000] {
        let mut ledger = start_ledger(&[100, 0, 0]);
        let schedule = |queued| QueuedTransfer {
            not_before: Some(Timestamp(START_TIME.0 + SECOND_US)),
            ..queued
        };
        let mut keys = queue_transfers(&mut ledger, [schedule(build_queued((1, 3, 100)))]);
        queue_transfers(
            &mut ledger,
            (0..other_count).map(|_| schedule(build_queued((2, 3, 1)))),
        );
        keys.extend(queue_transfers(
            &mut ledger,
            [schedule(build_urgent((1, 3, 100)))],
        ));
        ledger.restart_executor(3);
        ledger.now.0 += SECOND_US;
        let late = Command::QueueTransfer(build_queued((1, 3, 100)).into());
        assert_eq!(ledger.submit_command(1, late), Queued);
        run_seconds(&mut ledger, 2);
        assert_eq!(
            list_settled(&mut ledger, &keys),
            [false, true],
            "other_count={other_count}"
        );
    }
}
