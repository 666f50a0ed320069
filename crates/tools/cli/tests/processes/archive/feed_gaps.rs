//! Records of a feed that name a gap in the archives.

use std::fs;
use std::time::Duration;

use heronfield_client::payments::Original;
use heronfield_client::{BankConfig, Client, Limits, WriteId};
use heronfield_protocol::*;
use pollster::block_on;

use super::{FIRST_SEGMENT_NAME, start_expiring_cluster};
use crate::support::wait_until;

fn build_transfer(debit_account: u64, credit_account: u64) -> Transfer<'static> {
    Transfer {
        debit_account: AccountId(debit_account),
        credit_account: AccountId(credit_account),
        amount: Amount(1),
        currency: None,
        reference: Reference::default(),
    }
}

/// Known issue. The look-up of the payment's key would refute the return without its original.
#[test]
#[should_panic(expected = "a false return stops the feed")]
fn pass_a_false_return_that_names_a_gap_while_a_replica_is_down() {
    let (mut cluster, _) = start_expiring_cluster();
    cluster.wait_for_new_checkpoint();
    wait_until("every replica has archived the segment", || {
        cluster.is_segment_only_in_archives(0)
    });
    cluster.kill_replicas(0..7);
    for index in 0..7 {
        let directory = cluster.directory.get_data_directory(index);
        fs::remove_file(directory.join("archive").join(FIRST_SEGMENT_NAME)).unwrap();
    }
    cluster.restart_replicas(0..7);

    let [payer, faulty_bank] = [1, 3].map(|bank_id| cluster.connect_bank(bank_id));
    let write_id = WriteId::generate_unique();
    let write = write_id.build_write(Command::Transfer(build_transfer(1, 2)));
    block_on(payer.execute_operation(write)).unwrap();
    let key = PaymentKey {
        debit_bank_id: payer.get_bank_id(),
        id: write_id.id,
    };
    let payment = block_on(payer.get_payment(key)).unwrap();
    let original = PaymentRef {
        key,
        record_index: 0,
    };
    let false_return = Command::ReturnPayment(Box::new(PaymentReturn {
        transfer: build_transfer(3, 1),
        original,
        attempt: 0,
        reason: ReasonCode::NOT_SPECIFIED,
    }));
    let write = Operation::build_write(
        original.derive_return_id(0),
        Timestamp::read_clock(),
        false_return,
    );
    block_on(faulty_bank.execute_operation(write)).unwrap();
    let page = block_on(payer.read_page(None, payment.record_index..u64::MAX, 4000)).unwrap();
    let records = Vec::from_iter(page.entries.iterate_records());
    let records = Vec::from_iter(records.iter().map(|(index, record)| (*index, record)));
    let config = BankConfig::load_file(cluster.directory.get_bank_config_path(1)).unwrap();
    let is_refuted = || {
        let limits = Limits {
            timeout: Duration::from_secs(5),
            ..Limits::default()
        };
        // A client whose budget for the sender is exhausted would not wait for the original.
        let client = Client::connect_with_limits(&config, limits).unwrap();
        let originals = block_on(client.read_originals(&records, true));
        originals.is_ok_and(|originals| {
            matches!(originals.values().next_back(), Some(Original::Contradicted))
        })
    };
    wait_until("the return is refuted", is_refuted);
    cluster.kill_replicas([6]);
    assert!(is_refuted(), "a false return stops the feed");
}
