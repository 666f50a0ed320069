//! Customers' payments through the SDK: details, answers, returns and recalls.

mod cancellations;
mod commands;
mod expiry;

use std::fs;
use std::path::Path;
use std::time::Duration;

use futures_util::future::join_all;
use heronfield_client::payments::{MAX_PLAINTEXT_BYTES, NewPayment, PaymentError, ReturnOptions};
use heronfield_client::{Client, WriteId};
use heronfield_protocol::*;
use heronfield_workload::payment_load::{PaymentLoadOptions, run_payment_load};
use pollster::block_on;

use crate::support::{OPENING_BALANCE, TestCluster, list_entries, wait_until};

const IBAN: &str = "DE89370400440532013000";

fn build_details(number: usize) -> Vec<u8> {
    format!(
        "Erika Mustermann {IBAN} {number} {}",
        "x".repeat(number % 500)
    )
    .into_bytes()
}

/// Returns a payment from account 1 of bank 1 to account 2 of bank 2.
fn build_payment(amount: i64, details: &[u8]) -> (PaymentKey, NewPayment<'_>) {
    let write_id = WriteId::generate_unique();
    let transfer = Transfer {
        debit_account: AccountId(1),
        credit_account: AccountId(2),
        amount: Amount(amount),
        currency: None,
        reference: Reference::default(),
    };
    let key = PaymentKey {
        debit_bank_id: BankId(1),
        id: write_id.id,
    };
    let payment = NewPayment::new(write_id, transfer, BankId(2)).with_details(details);
    (
        key,
        NewPayment {
            timeout: Duration::from_secs(60),
            ..payment
        },
    )
}

/// Sends payments of 1 minor unit with the details of `numbers`, and asserts `expected_result`.
pub fn send_payments(
    payer: &Client,
    numbers: std::ops::Range<usize>,
    expected_result: ResultCode,
) -> Vec<PaymentKey> {
    block_on(join_all(numbers.map(async |number| {
        let details = build_details(number);
        let (key, payment) = build_payment(1, &details);
        assert_eq!(
            payer.send_payment(payment).await.unwrap().result,
            expected_result
        );
        key
    })))
}

/// Returns the details of every record in the feed of `client` that has any, sorted.
fn read_all_details(client: &Client) -> Vec<Vec<u8>> {
    let end_index = block_on(client.find_range(None, None, None))
        .unwrap()
        .record_count;
    let (mut start_index, mut details) = (0, Vec::new());
    while start_index < end_index {
        let page = block_on(client.read_page(None, start_index..end_index, 4000)).unwrap();
        let records = Vec::from_iter(page.entries.iterate_records());
        let records = Vec::from_iter(records.iter().map(|(index, record)| (*index, record)));
        details.extend(
            block_on(client.read_details(&records))
                .into_iter()
                .filter_map(Result::unwrap),
        );
        start_index = page.end_index;
    }
    details.sort();
    details
}

#[track_caller]
pub fn expect_all_details(client: &Client, count: usize) {
    let mut expected = Vec::from_iter((0..count).map(build_details));
    expected.sort();
    assert!(read_all_details(client) == expected);
}

fn expect_no_plaintext(path: &Path) {
    if path.is_dir() {
        return list_entries(path)
            .iter()
            .for_each(|path| expect_no_plaintext(path));
    }
    let contents = fs::read(path).unwrap();
    let text = String::from_utf8_lossy(&contents);
    assert!(
        !text.contains(IBAN) && !text.contains("Mustermann"),
        "{path:?}"
    );
}

fn parse_reason(text: &str) -> ReasonCode {
    text.parse().unwrap()
}

#[test]
fn keep_all_details_through_key_rotations_and_the_loss_of_all_original_disks() {
    let mut cluster = TestCluster::start_cluster("");
    let [payer, payee] = [1, 2].map(|bank_id| cluster.connect_bank(bank_id));
    send_payments(&payer, 0..3000, ResultCode::Ok);
    for client in [&payee, &payer] {
        block_on(client.publish_encryption_key(client.get_keyring().generate_key().unwrap()))
            .unwrap();
    }
    cluster.kill_replicas([5, 6]);
    send_payments(&payer, 3000..6000, ResultCode::Ok);
    expect_all_details(&payee, 6000);

    cluster.kill_replicas(0..5);
    cluster.restart_replicas(0..7);
    for indexes in [&[5, 6][..], &[0, 1], &[2, 3], &[4]] {
        cluster.kill_replicas(indexes.iter().copied());
        for &index in indexes {
            fs::remove_dir_all(
                cluster
                    .directory
                    .get_replica_directory(index)
                    .join("data/state"),
            )
            .unwrap();
        }
        cluster.restart_replicas(indexes.iter().copied());
        cluster.wait_for_status("every replica has all details", |report| {
            report
                .replicas
                .iter()
                .all(|replica| replica.get_holdings().is_complete())
        });
    }
    for bank_id in [1, 2] {
        expect_all_details(&cluster.connect_bank(bank_id), 6000);
    }
    cluster.kill_replicas(0..7);
    (0..7).for_each(|index| expect_no_plaintext(&cluster.directory.get_replica_directory(index)));
}

#[test]
fn end_each_offer_in_one_state_that_both_banks_see_and_prove() {
    let mut cluster = TestCluster::start_cluster("");
    let [payer, payee, other] = [1, 2, 3].map(|bank_id| cluster.connect_bank(bank_id));
    let long_details = [7; MAX_PLAINTEXT_BYTES + 1];
    let refusal = block_on(payer.send_payment(build_payment(1, &long_details).1));
    assert_eq!(
        refusal,
        Err(PaymentError::DetailsTooLong(long_details.len()))
    );
    block_on(payee.set_receiving_mode(ReceivingMode::Answer)).unwrap();
    let mut keys = send_payments(&payer, 0..200, ResultCode::Offered);
    assert_eq!(
        block_on(other.accept_payment(keys[0])),
        Err(PaymentError::UnknownPayment(keys[0]))
    );
    assert_eq!(
        block_on(payer.accept_payment(keys[0])),
        Err(PaymentError::WrongParty("credited"))
    );

    let leader = cluster.wait_for_leader();
    cluster.kill_replicas([leader.index]);
    // Two clients of the payee race with opposite answers.
    let (second_payee, reason) = (cluster.connect_bank(2), parse_reason("AC04"));
    let mut states = block_on(join_all(keys.iter().map(async |&key| {
        let answers = futures_util::future::join(
            payee.accept_payment(key),
            second_payee.reject_payment(key, reason),
        )
        .await;
        assert_eq!(answers.0, answers.1);
        answers.0.unwrap()
    })));
    assert!(
        states
            .iter()
            .all(|state| [PaymentState::Settled, PaymentState::Refused(reason)].contains(state))
    );

    let (key, payment) = build_payment(1, &long_details[1..]);
    block_on(payer.send_payment(NewPayment {
        timeout: Duration::from_secs(1),
        ..payment
    }))
    .unwrap();
    wait_until("the offer has an end record", || {
        block_on(payer.get_payment(key))
            .unwrap()
            .end_record_index
            .is_some()
    });
    assert_eq!(
        block_on(payee.accept_payment(key)),
        Ok(PaymentState::Expired)
    );
    keys.push(key);
    states.push(PaymentState::Expired);

    for (index, (&key, &state)) in keys
        .iter()
        .zip(&states)
        .enumerate()
        .filter(|(index, _)| index % 40 == 0)
    {
        let payment = block_on(payer.get_payment(key)).unwrap();
        let end_index = payment.end_record_index.unwrap();
        assert_eq!(payment.state, state);
        assert_eq!(block_on(payee.get_payment(key)).unwrap(), payment);
        assert_eq!(block_on(payee.get_payment_at(end_index)).unwrap(), payment);
        assert_eq!(
            block_on(other.get_payment_at(end_index)),
            Err(PaymentError::UnknownRecord(end_index))
        );
        assert!(block_on(other.get_payment(key)).is_err());
        let expected_details = if index < 200 {
            build_details(index)
        } else {
            long_details[1..].to_vec()
        };
        for client in [&payer, &payee] {
            assert_eq!(
                block_on(client.get_payment_details(&payment))
                    .unwrap()
                    .unwrap(),
                expected_details
            );
            let receipt = block_on(client.get_receipt(end_index)).unwrap();
            let record = Record::decode_exact(&receipt.record).unwrap();
            assert!(matches!(&record.event, Event::PaymentEnded(ended)
                if ended.get_payment_ref() == payment.get_ref() && PaymentState::from(ended.end) == state));
            let details = block_on(client.read_details(&[(end_index, &record)]))
                .remove(0)
                .unwrap();
            assert_eq!(
                details.as_ref(),
                (state == PaymentState::Settled).then_some(&expected_details)
            );
        }
    }
    let settled_count = states
        .iter()
        .filter(|&&state| state == PaymentState::Settled)
        .count();
    let account = read_account(&payer, 1);
    assert_eq!(
        (account.held.0, account.balance.0),
        (0, OPENING_BALANCE - settled_count as i64)
    );
}

fn read_account(client: &Client, account_id: u64) -> AccountState {
    match block_on(client.execute_operation(Operation::GetAccount(AccountId(account_id))))
        .unwrap()
        .detail
    {
        Detail::Account(account) => account,
        detail => panic!("{detail:?}"),
    }
}

fn set_debit_block(client: &Client, is_debit_blocked: bool) {
    let command = Command::SetAccountBlocks {
        account_id: AccountId(client.get_bank_id().0.into()),
        is_debit_blocked,
        is_credit_blocked: false,
    };
    block_on(client.execute_operation(WriteId::generate_unique().build_write(command))).unwrap();
}

#[test]
fn return_each_payment_once_through_two_clients_and_after_rejections() {
    let cluster = TestCluster::start_cluster("");
    let (payer, payees) = (
        cluster.connect_bank(1),
        [2, 2].map(|bank_id| cluster.connect_bank(bank_id)),
    );
    let keys = send_payments(&payer, 0..1000, ResultCode::Ok);
    let reason = parse_reason("DUPL");
    let recalls = [0, 1]
        .map(|_| block_on(payer.recall_payment(keys[0], reason, Some(b"sent twice"))).unwrap());
    assert_eq!(recalls[0].sequence, recalls[1].sequence);
    assert_eq!(
        block_on(payees[0].recall_payment(keys[0], reason, None)),
        Err(PaymentError::WrongParty("paying"))
    );
    assert!(read_all_details(&payees[0]).contains(&b"sent twice".to_vec()));

    set_debit_block(&payees[0], true);
    for payee in &payees {
        let rejection = block_on(payee.return_payment(keys[0], reason.into()));
        assert_eq!(
            rejection,
            Err(PaymentError::Rejected(ResultCode::AccountBlocked))
        );
    }
    set_debit_block(&payees[0], false);
    let too_much = ReturnOptions {
        amount: Some(Amount(2)),
        ..reason.into()
    };
    assert_eq!(
        block_on(payees[0].return_payment(keys[0], too_much)),
        Err(PaymentError::ReturnAmount(Amount(1)))
    );
    let original = block_on(payer.get_payment(keys[0])).unwrap();
    assert_eq!(block_on(payer.find_return(&original)), Ok(None));

    let returns = block_on(join_all(keys.iter().map(|&key| {
        let calls = payees
            .iter()
            .zip(["AC04", "FOCR"])
            .map(move |(payee, reason)| {
                let options = ReturnOptions {
                    details: Some(reason.as_bytes()),
                    ..parse_reason(reason).into()
                };
                payee.return_payment(key, options)
            });
        join_all(calls)
    })));
    for outcomes in &returns {
        let [first, second] = [0, 1].map(|index| outcomes[index].clone().unwrap());
        assert_eq!(first.payment, second.payment);
        assert_ne!(first.is_repeat, second.is_repeat);
    }
    assert_eq!(read_account(&payer, 1).balance.0, OPENING_BALANCE);
    let found = block_on(payer.find_return(&original)).unwrap().unwrap();
    let details = block_on(payer.get_payment_details(&found))
        .unwrap()
        .unwrap();
    assert_eq!(details, found.return_reason.unwrap().as_str().as_bytes());
}

#[test]
fn end_every_offer_once_under_load_while_the_leader_is_killed() {
    let mut cluster = TestCluster::start_cluster("");
    let clients = [1, 2, 3, 4].map(|bank_id| [(); 2].map(|()| cluster.connect_bank(bank_id)));
    let options = PaymentLoadOptions {
        rate: 1000,
        duration: 4,
        answer: true,
        offer_timeout: 3,
        return_count: 200,
        details_bytes: None,
    };
    let kill_leader = || {
        wait_until("offers are pending", || {
            read_account(&clients[0][0], 1).held.0 > 0
        });
        let leader = cluster.wait_for_leader();
        cluster.kill_replicas([leader.index]);
    };
    let report = run_payment_load(&clients, &options, kill_leader).unwrap();
    assert!(report.violations.is_empty(), "{report:?}");
    assert_eq!(report.readable_count, 4000);
    assert!(report.counts.expired_count >= 200, "{report:?}");
}
