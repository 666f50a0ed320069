//! Writes about payments that were looked up before a lossy reset.

use std::time::Duration;

use heronfield_client::payments::{NewNotice, NewPayment, PaymentError};
use heronfield_client::{Client, WriteId};
use heronfield_protocol::*;
use pollster::block_on;

use super::{create_backup, reset_stopped_cluster, restore_backup};
use crate::support::TestCluster;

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
    assert_eq!(
        block_on(payee.accept_payment(key)),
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

/// Known issue: rules 4 lack `RequireHistory`.
#[test]
#[should_panic(expected = "a dropped payment was returned")]
fn return_no_dropped_payment_under_rules_4() {
    let mut cluster = TestCluster::start_cluster("--rules-version 4");
    let [payer, payee] = [1, 2].map(|bank_id| cluster.connect_bank(bank_id));
    let set_mode = "payment receiving answer --config bank-2/bank.toml";
    cluster.run_command(set_mode).expect_success();
    settle_offer(&payee, send_offer(&payer, WriteId::generate_unique()));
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
}
