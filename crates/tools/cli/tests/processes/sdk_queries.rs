//! The SDK's statements, feeds and receipts on a real cluster.

use std::time::Instant;

use heronfield_client::{Client, Feed, QueryError, WriteId};
use heronfield_protocol::{
    AccountId, Amount, Command, Detail, Event, OperationId, Reference, ResultCode, Transfer,
};
use pollster::block_on;

use crate::support::{OPENING_BALANCE, TIMEOUT, TestCluster};

/// Saves `transfer_count` transfers of 3 minor units from account 1 of bank 1 to `credit_account`.
/// Returns their ids in ledger order.
pub fn send_transfers(
    client: &Client,
    credit_account: u64,
    transfer_count: usize,
) -> Vec<OperationId> {
    let transfer = Transfer {
        debit_account: AccountId(1),
        credit_account: AccountId(credit_account),
        amount: Amount(3),
        currency: None,
        reference: Reference::new("rent").unwrap(),
    };
    let ids = Vec::from_iter((0..transfer_count).map(|_| WriteId::generate_unique()));
    let writes = Vec::from_iter(
        ids.iter()
            .map(|id| id.build_write(Command::Transfer(transfer.clone()))),
    );
    let deadline = Instant::now() + TIMEOUT;
    let outcomes: Vec<_> = loop {
        match Result::from_iter(block_on(client.execute_batch(&writes))) {
            Ok(outcomes) => break outcomes,
            Err(error) => assert!(Instant::now() < deadline, "{error}"),
        }
    };
    let mut saved = Vec::from_iter(
        outcomes
            .iter()
            .zip(ids)
            .map(|(outcome, id)| (outcome.sequence, id.id)),
    );
    saved.sort();
    saved.into_iter().map(|(_, id)| id).collect()
}

/// Reads pages until they hold `entry_count` entries, and checks that they are contiguous.
fn read_feed(feed: &mut Feed, entry_count: usize) -> Vec<OperationId> {
    let (deadline, mut ids) = (Instant::now() + TIMEOUT, Vec::new());
    while ids.len() < entry_count {
        assert!(
            Instant::now() < deadline,
            "received {} of {entry_count} entries",
            ids.len()
        );
        let cursor = feed.get_cursor();
        match block_on(feed.read_page()) {
            Ok(page) => {
                assert_eq!(Some(page.start_index), cursor);
                ids.extend(
                    page.entries
                        .iterate_records()
                        .map(|(_, record)| record.get_movement().unwrap().id),
                );
            }
            Err(error) => assert!(matches!(error, QueryError::Timeout(_)), "{error}"),
        }
    }
    ids
}

#[test]
fn add_statement_entries_up_to_the_closing_balance() {
    let cluster = TestCluster::start_cluster("");
    let (payer, payee) = (cluster.connect_bank(1), cluster.connect_bank(2));
    let read_block_time = || {
        Some(
            block_on(payee.find_range(None, None, None))
                .unwrap()
                .timestamp,
        )
    };
    send_transfers(&payer, 2, 10);
    let from = read_block_time();
    let expected_ids = send_transfers(&payer, 2, 5000);
    send_transfers(&payer, 6, 10);
    let to = read_block_time();
    send_transfers(&payer, 2, 10);

    let mut statement = block_on(payee.open_statement(AccountId(2), from, to)).unwrap();
    assert_eq!(
        (statement.opening_balance.0, statement.closing_balance.0),
        (OPENING_BALANCE + 30, OPENING_BALANCE + 15_030)
    );
    let entries = Vec::from_iter(
        std::iter::from_fn(|| block_on(statement.read_entries()).unwrap()).flatten(),
    );
    assert_eq!(
        Vec::from_iter(entries.iter().map(|entry| entry.id)),
        expected_ids
    );
    let last = entries.last().unwrap();
    assert_eq!(
        (last.amount, last.balance, last.counterparty_account),
        (Amount(3), statement.closing_balance, Some(AccountId(1)))
    );

    let refusal = block_on(payer.open_statement(AccountId(2), None, None)).err();
    assert_eq!(refusal, Some(QueryError::Refused(ResultCode::Unauthorized)));
}

#[test]
fn deliver_each_entry_once_to_live_and_resumed_feeds_across_a_full_restart() {
    let mut cluster = TestCluster::start_cluster("");
    let (payer, payee) = (cluster.connect_bank(1), cluster.connect_bank(2));
    let mut live_feed = payee.open_feed(None);
    // The first page and two heartbeats, which are identical on an idle ledger.
    let pages = [(); 3].map(|()| block_on(live_feed.read_page()).unwrap());
    assert!(pages.iter().all(|page| page.entries.is_empty()));

    let mut expected_ids = send_transfers(&payer, 2, 3000);
    send_transfers(&payer, 3, 10);
    assert_eq!(read_feed(&mut live_feed, 3000), expected_ids);

    cluster.kill_replicas(0..7);
    cluster.restart_replicas(0..7);
    let mut resumed_feed = payee.open_feed(Some(pages[0].start_index));
    let later_ids = send_transfers(&payer, 6, 2000);
    assert_eq!(read_feed(&mut live_feed, 2000), later_ids);
    expected_ids.extend(later_ids);
    assert_eq!(read_feed(&mut resumed_feed, 5000), expected_ids);
}

#[test]
fn give_receipts_to_the_parties_only() {
    let mut cluster = TestCluster::start_cluster("");
    cluster.kill_replicas([5, 6]);
    let [payer, payee, third_bank] = [1, 2, 3].map(|bank_id| cluster.connect_bank(bank_id));
    let id = send_transfers(&payer, 2, 1)[0];
    let lookup =
        block_on(payer.execute_operation(WriteId::from_parts(id, None).unwrap().build_lookup()))
            .unwrap();
    let Detail::StoredWrite(stored) = lookup.detail else {
        panic!("lookup={lookup:?}")
    };
    for client in [&payer, &payee] {
        let (receipt, genesis) = (
            block_on(client.get_receipt(stored.record_index)).unwrap(),
            client.get_genesis(),
        );
        let record = receipt
            .verify_proof(&genesis.build_committee(), &genesis.parameters)
            .unwrap();
        assert!(
            matches!(&record.event, Event::Write(write) if write.id == id),
            "record={record:?}"
        );
    }
    let result = block_on(third_bank.get_receipt(stored.record_index));
    assert!(
        matches!(result, Err(QueryError::Refused(_))),
        "result={result:?}"
    );
}
