//! Payments whose records have left the state.

use std::fs;

use futures_util::future::join;
use heronfield_client::WriteId;
use heronfield_client::payments::PaymentError;
use heronfield_protocol::{Command, PaymentState, ReceivingMode, ResultCode, Timestamp};
use pollster::block_on;
use serde_json::json;

use super::{build_details, parse_reason, send_payments, set_debit_block};
use crate::exactly_once::expired_ids::{delete_records, expire_records, start_cluster};
use crate::gateway::Gateway;
use crate::support::{Load, TestCluster, flip_bit, wait_until};

const SMALL_RETENTION: &str = "--parameter segment_record_count=256 --parameter retention_bytes=50000 --parameter min_retention_us=0";
const FIRST_DETAILS_NAME: &str = "details-0000000000.v1";

#[test]
fn return_archived_payments_once_and_export_their_details() {
    let mut cluster = TestCluster::start_cluster(SMALL_RETENTION);
    let [payer, payee, second_payee] = [1, 2, 2].map(|bank_id| cluster.connect_bank(bank_id));
    let reason = parse_reason("AC04").into();
    block_on(payee.set_receiving_mode(ReceivingMode::Answer)).unwrap();
    let keys = send_payments(&payer, 0..3, ResultCode::Offered);
    keys.iter().for_each(|&key| {
        assert_eq!(
            block_on(payee.accept_payment(key)),
            Ok(PaymentState::Settled)
        )
    });
    // The first is returned before it expires, the second after a rejection, and the third only afterwards.
    let (first, _) = block_on(join(
        payee.return_payment(keys[0], reason),
        second_payee.return_payment(keys[0], reason),
    ));
    set_debit_block(&payee, true);
    assert!(matches!(
        block_on(payee.return_payment(keys[1], reason)),
        Err(PaymentError::Rejected(_))
    ));
    set_debit_block(&payee, false);
    set_debit_block(&payer, true);
    let rejected_key = send_payments(&payer, 3..4, ResultCode::AccountBlocked)[0];
    let rejected = block_on(payer.get_payment(rejected_key)).unwrap();
    set_debit_block(&payer, false);
    let archive = cluster.directory.get_data_directory(0).join("archive");
    let load = Load::start_load(&cluster);
    wait_until("the details are archived", || {
        archive.join(FIRST_DETAILS_NAME).exists()
    });
    drop(load);

    assert_eq!(block_on(payer.get_payment(rejected_key)), Ok(rejected));
    assert_eq!(
        block_on(payee.get_payment(rejected_key)),
        Err(PaymentError::UnknownPayment(rejected_key))
    );
    for (number, &key) in keys.iter().enumerate() {
        let outcomes = [0, 1].map(|_| block_on(payee.return_payment(key, reason)).unwrap());
        assert_eq!(
            outcomes.each_ref().map(|outcome| outcome.is_repeat),
            [number == 0, true]
        );
        let payment = block_on(payer.get_payment(key)).unwrap();
        assert_eq!(
            block_on(payer.find_return(&payment)).unwrap().as_ref(),
            Some(&outcomes[1].payment)
        );
        assert_eq!(
            block_on(payer.get_payment_details(&payment)),
            Ok(Some(build_details(number)))
        );
        assert!(number > 0 || outcomes[0].payment == first.clone().unwrap().payment);
    }

    let run_archive = |arguments: &str| {
        cluster.run_command(&format!(
            "archive {arguments} --config replica-0/replica.toml"
        ))
    };
    let (contents, object) = (
        fs::read(archive.join(FIRST_DETAILS_NAME)).unwrap(),
        cluster
            .directory
            .get_root()
            .join("store")
            .join(FIRST_DETAILS_NAME),
    );
    run_archive("export store").expect_success();
    flip_bit(&object);
    run_archive("export store --prune-above 0").expect_success();
    assert_eq!(fs::read(&object).unwrap(), contents);
    assert!(!archive.join(FIRST_DETAILS_NAME).exists());
    run_archive("fetch store").expect_success();
    assert_eq!(
        fs::read(archive.join(FIRST_DETAILS_NAME)).unwrap(),
        contents
    );
    run_archive("status --wait 60").expect_success();

    // A stopped replica refills nothing, so the fetch must bring the details, or report that it cannot.
    cluster.kill_replicas([0]);
    let run_archive = |arguments: &str| {
        cluster.run_command(&format!(
            "archive {arguments} --config replica-0/replica.toml"
        ))
    };
    run_archive("export store --prune-above 0").expect_success();
    fs::remove_file(&object).unwrap();
    run_archive("fetch store").expect_failure(FIRST_DETAILS_NAME);
    run_archive("fetch --peers").expect_success();
    assert_eq!(
        fs::read(archive.join(FIRST_DETAILS_NAME)).unwrap(),
        contents
    );
    let run_audit = || cluster.run_command("audit replica-0/data --genesis genesis.json");
    run_audit().expect_success();
    flip_bit(&archive.join(FIRST_DETAILS_NAME));
    run_audit().expect_failure(FIRST_DETAILS_NAME);
}

#[test]
fn refuse_a_return_beyond_the_id_window() {
    let cluster = TestCluster::start_cluster(&format!(
        "{SMALL_RETENTION} --parameter id_retention_us=1 --parameter id_span_segment_count=1"
    ));
    let [payer, payee] = [1, 2].map(|bank_id| cluster.connect_bank(bank_id));
    let key = send_payments(&payer, 0..1, ResultCode::Ok)[0];
    let payment = block_on(payee.get_payment(key)).unwrap();
    let _load = Load::start_load(&cluster);
    wait_until("the id has left the window", || {
        block_on(payee.get_payment(key)) == Err(PaymentError::UnknownPayment(key))
    });
    let command = format!(
        "payment return {} --from-bank 1 --config bank-2/bank.toml",
        key.id
    );
    cluster
        .run_command(&command)
        .expect_failure("an older one cannot be returned");
    assert_eq!(
        block_on(payee.get_payment_at(payment.record_index)),
        Ok(payment)
    );
}

#[test]
fn deny_no_forgotten_uuid7_that_was_dated_before_its_own_time() {
    let cluster = TestCluster::start_cluster(&format!(
        "{SMALL_RETENTION} --parameter id_retention_us=1 --parameter id_span_segment_count=1"
    ));
    let WriteId { id, created_at } = WriteId::generate_unique();
    let created_at = Timestamp(created_at.0 - 700_000);
    let write = WriteId { id, created_at }.build_write(Command::Marker);
    block_on(cluster.connect_bank(1).execute_operation(write)).unwrap();
    let run_command = |name| cluster.run_command(&format!("{name} {id} --config bank-1/bank.toml"));
    wait_until("the id has left the window", || {
        expire_records(&cluster);
        run_command("lookup").exit_code != Some(0)
    });
    for result in ["lookup", "receipt get"].map(run_command) {
        assert_eq!(result.expect_failure("too_old").exit_code, Some(3));
    }
    let gateway = Gateway::start_gateway(&cluster, 1, "");
    let (status, answer) = gateway.post_json(&format!("/v1/transfers/{id}/resolve"), &json!({}));
    assert_eq!(status, 410, "answer={answer}");
}

#[test]
fn report_an_unknown_outcome_for_a_payment_whose_record_is_gone() {
    let mut cluster = start_cluster("discard");
    let key = send_payments(&cluster.connect_bank(1), 0..1, ResultCode::Ok)[0];
    delete_records(&mut cluster);
    for name in ["accept", "return", "get"] {
        let command = format!(
            "payment {name} {} --from-bank 1 --config bank-2/bank.toml",
            key.id
        );
        let result = cluster.run_command(&command);
        assert_eq!(result.expect_failure("too_old").exit_code, Some(3));
    }
}
