//! Writes about payments that were looked up before a lossy reset.

use std::pin::pin;
use std::sync::{Arc, mpsc};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use heronfield_client::payments::{NewNotice, NewPayment, PaymentError};
use heronfield_client::{BankConfig, Client, Limits, WriteId};
use heronfield_protocol::*;
use heronfield_setup::cluster::Signal;
use pollster::block_on;

use super::{create_backup, reset_stopped_cluster, restore_backup};
use crate::support::{TestCluster, wait_until};

const REASON: ReasonCode = ReasonCode::NOT_SPECIFIED;

/// Offers 1.00 to bank 2 under `write_id`.
fn send_offer(payer: &Client, write_id: WriteId) -> PaymentKey {
    let transfer = Transfer {
        debit_account: AccountId(1),
        credit_account: AccountId(2),
        amount: Amount(100),
        currency: None,
        reference: Reference::default(),
    };
    let payment = NewPayment {
        timeout: Duration::from_secs(60),
        ..NewPayment::new(write_id, transfer, BankId(2))
    };
    block_on(payer.send_payment(payment)).unwrap();
    PaymentKey {
        debit_bank_id: BankId(1),
        id: write_id.id,
    }
}

fn settle_offer(payee: &Client, key: PaymentKey) -> Payment {
    let offer = block_on(payee.get_payment(key)).unwrap();
    assert_eq!(
        block_on(payee.answer_found_payment(&offer, None)),
        Ok(PaymentState::Settled)
    );
    block_on(payee.get_payment(key)).unwrap()
}

#[test]
fn answer_return_and_recall_only_a_payment_that_the_reset_has_kept() {
    let mut cluster = TestCluster::start_cluster("");
    let [payer, payee] = [1, 2].map(|bank_id| cluster.connect_bank(bank_id));
    let set_mode = "payment receiving answer --config bank-2/bank.toml";
    cluster.run_command(set_mode).expect_success();
    let write_ids = [(); 4].map(|()| WriteId::generate_unique());
    let kept = settle_offer(&payee, send_offer(&payer, write_ids[0]));
    let pending_key = send_offer(&payer, write_ids[1]);
    create_backup(&mut cluster);
    let unsettled = settle_offer(&payee, pending_key);
    let dropped = settle_offer(&payee, send_offer(&payer, write_ids[2]));
    let offer = block_on(payee.get_payment(send_offer(&payer, write_ids[3]))).unwrap();
    let resent = settle_offer(&payee, offer.key);
    restore_backup(&mut cluster, false);
    reset_stopped_cluster(&mut cluster);
    let [new_payer, new_payee] = [1, 2].map(|bank_id| cluster.connect_bank(bank_id));
    send_offer(&new_payer, write_ids[3]);
    assert_eq!(
        block_on(payee.answer_found_payment(&offer, None)),
        Err(PaymentError::Rejected(ResultCode::UnknownPayment))
    );
    let current = settle_offer(&new_payee, offer.key);
    let balance = cluster.read_balance(2);

    let send_writes = |original: &Payment| {
        let notice = NewNotice {
            kind: NoticeKind::Recall,
            key: original.key,
            reason: REASON,
            details: None,
            message_id: None,
        };
        [
            block_on(payer.send_found_notice(original, notice)).map(drop),
            block_on(payee.return_found_payment(original, REASON.into(), None)).map(drop),
        ]
    };
    // At first the clients know of no reset, like a call that waits for the replicas.
    for knows_reset in [false, true] {
        for (original, expected) in [
            (&dropped, PaymentError::UnknownPayment(dropped.key)),
            (&unsettled, PaymentError::NotSettled(PaymentState::Expired)),
            (&resent, PaymentError::Rejected(ResultCode::UnknownPayment)),
        ] {
            let expected = [Err(expected.clone()), Err(expected)];
            assert_eq!(send_writes(original), expected, "knows_reset={knows_reset}");
        }
        assert_eq!(cluster.read_balance(2), balance);
        let original = if knows_reset { &current } else { &kept };
        assert_eq!(send_writes(original), [Ok(()), Ok(())]);
        // Bank 2 gets the returned amount back.
        settle_offer(&payee, send_offer(&payer, WriteId::generate_unique()));
        for client in [&payer, &payee] {
            block_on(client.find_feed_range(None)).unwrap();
        }
    }
}

/// Rules 4 lack `RequireHistory`.
#[test]
fn return_no_dropped_payment_under_rules_4() {
    let mut cluster = TestCluster::start_cluster("--rules-version 4");
    let [payer, payee] = [1, 2].map(|bank_id| cluster.connect_bank(bank_id));
    let set_mode = "payment receiving answer --config bank-2/bank.toml";
    cluster.run_command(set_mode).expect_success();
    let kept = settle_offer(&payee, send_offer(&payer, WriteId::generate_unique()));
    create_backup(&mut cluster);
    let dropped = settle_offer(&payee, send_offer(&payer, WriteId::generate_unique()));
    restore_backup(&mut cluster, false);
    reset_stopped_cluster(&mut cluster);
    let balance = cluster.read_balance(2);
    let result = block_on(payee.return_found_payment(&dropped, REASON.into(), None));
    assert_eq!(
        cluster.read_balance(2),
        balance,
        "a dropped payment was returned: {result:?}"
    );
    assert_eq!(result, Err(PaymentError::UnknownPayment(dropped.key)));
    let outcome = block_on(payee.return_found_payment(&kept, REASON.into(), None));
    assert!(!outcome.unwrap().is_repeat);
}

/// The future is not polled from the execution of its marker until after the reset.
#[test]
fn send_no_recall_whose_marker_a_reset_has_dropped_under_rules_4() {
    let mut cluster = TestCluster::start_cluster("--rules-version 4");
    let config = BankConfig::load_file(cluster.directory.get_bank_config_path(1)).unwrap();
    let limits = Limits {
        timeout: Duration::from_secs(600),
        ..Limits::default()
    };
    let payer = Client::connect_with_limits(&config, limits).unwrap();
    create_backup(&mut cluster);
    let key = send_offer(&payer, WriteId::generate_unique());
    let dropped = block_on(payer.get_payment(key)).unwrap();
    let notice = NewNotice {
        kind: NoticeKind::Recall,
        key,
        reason: REASON,
        details: None,
        message_id: None,
    };
    let mut recall = pin!(payer.send_found_notice(&dropped, notice));
    let read_sequence = || {
        let outcome = block_on(payer.execute_operation(Operation::CheckTime(Timestamp(0))));
        outcome.unwrap().sequence
    };
    let first_sequence = read_sequence();
    let (sender, receiver) = mpsc::channel();
    let waker = Waker::from(Arc::new(ChannelWaker(sender)));
    // Paused replicas cannot answer the marker within the first poll.
    let signal_replicas = |cluster: &mut TestCluster, signal| {
        (0..7).for_each(|index| cluster.processes.send_signal(index, signal).unwrap());
    };
    signal_replicas(&mut cluster, Signal::STOP);
    assert!(
        recall
            .as_mut()
            .poll(&mut Context::from_waker(&waker))
            .is_pending()
    );
    signal_replicas(&mut cluster, Signal::CONT);
    receiver.recv().unwrap();
    assert_eq!(read_sequence(), first_sequence + 1);
    restore_backup(&mut cluster, false);
    reset_stopped_cluster(&mut cluster);
    assert_eq!(block_on(recall), Err(PaymentError::UnknownPayment(key)));
}

/// Acceptances and returns under rules 4 read the same number as `read_lookup_lineage`.
#[test]
fn keep_the_reset_number_after_a_failed_call() {
    let mut cluster = TestCluster::start_cluster("--rules-version 4");
    create_backup(&mut cluster);
    restore_backup(&mut cluster, false);
    reset_stopped_cluster(&mut cluster);
    let config = BankConfig::load_file(cluster.directory.get_bank_config_path(1)).unwrap();
    let limits = Limits {
        timeout: Duration::from_secs(3),
        ..Limits::default()
    };
    let client = Client::connect_with_limits(&config, limits).unwrap();
    let execute_read = || block_on(client.execute_operation(Operation::CheckTime(Timestamp(0))));
    wait_until("a call is answered", || execute_read().is_ok());
    cluster.kill_replicas(0..7);
    assert!(execute_read().is_err());
    // Only a client that knows of no reset returns a lineage without a query.
    let lineage = block_on(client.read_lookup_lineage());
    assert!(lineage.is_err(), "lineage={lineage:?}");
}

struct ChannelWaker(mpsc::Sender<()>);

impl Wake for ChannelWaker {
    fn wake(self: Arc<Self>) {
        _ = self.0.send(());
    }
}
