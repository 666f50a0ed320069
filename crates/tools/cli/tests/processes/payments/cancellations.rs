//! Cancellations whose target is an offer, which only a queued transfer permits.

use heronfield_client::WriteId;
use heronfield_client::payments::NewPayment;
use heronfield_protocol::*;
use pollster::block_on;

use crate::support::TestCluster;

#[test]
fn keep_the_result_of_a_cancellation_after_its_offer_has_ended() {
    let cluster = TestCluster::start_cluster("");
    let [payer, payee] = [1, 2].map(|bank_id| cluster.connect_bank(bank_id));
    block_on(payee.set_receiving_mode(ReceivingMode::Answer)).unwrap();
    let transfer = Transfer {
        debit_account: AccountId(1),
        credit_account: AccountId(2),
        amount: Amount(500),
        currency: None,
        reference: Reference::default(),
    };
    let offer_id = WriteId::generate_unique();
    block_on(payer.send_payment(NewPayment::new(offer_id, transfer, BankId(2)))).unwrap();
    let list_results = |write_id: WriteId| {
        let write = write_id.build_write(Command::CancelQueued(offer_id.id));
        let outcome = block_on(payer.execute_operation(write)).unwrap();
        let lookup = block_on(payer.execute_operation(write_id.build_lookup())).unwrap();
        let recorded_result = block_on(payer.resolve_recorded_result(&lookup)).unwrap();
        [outcome.result, recorded_result]
    };
    let early_id = WriteId::generate_unique();
    assert_eq!(list_results(early_id), [ResultCode::UnknownPayment; 2]);
    let key = PaymentKey {
        debit_bank_id: BankId(1),
        id: offer_id.id,
    };
    assert_eq!(
        block_on(payee.accept_payment(key)),
        Ok(PaymentState::Settled)
    );
    assert_eq!(list_results(early_id), [ResultCode::UnknownPayment; 2]);
    let late_id = WriteId::generate_unique();
    assert_eq!(list_results(late_id), [ResultCode::AlreadySettled; 2]);
}
