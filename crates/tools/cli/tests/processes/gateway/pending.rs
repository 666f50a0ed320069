//! Each interface reports how an offer or a queued transfer has ended, although the ledger repeats its first result.

use std::time::Duration;

use heronfield_client::WriteId;
use heronfield_client::payments::NewPayment;
use heronfield_protocol::{
    AccountId, Amount, BankId, PaymentKey, ReasonCode, ReceivingMode, Reference, ResultCode,
    Transfer,
};
use pollster::block_on;
use serde_json::json;

use super::queue::{UNFUNDED_AMOUNT, build_queued};
use super::{Gateway, set_field};
use crate::support::{IsoPayment, TestCluster, wait_until};

const BANK: &str = "--config bank-1/bank.toml";

#[test]
fn report_the_end_of_an_offer() {
    let cluster = TestCluster::start_cluster("");
    let [payer, payee] = [1, 2].map(|bank_id| cluster.connect_bank(bank_id));
    block_on(payee.set_receiving_mode(ReceivingMode::Answer)).unwrap();
    for end_result in [ResultCode::Ok, ResultCode::AlreadyRefused] {
        let write_id = WriteId::generate_unique();
        let id = write_id.id;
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
        let expect_result = |expected: ResultCode| {
            let results = [
                format!(
                    "transfer --id {id} --from 1 --to 2 --amount 1 --to-bank 2 --answer-timeout 60"
                ),
                format!("lookup {id}"),
            ]
            .map(|arguments| cluster.run_command(&format!("{arguments} {BANK}")));
            for result in &results {
                assert_eq!(
                    result.parse_json()["result"],
                    expected.as_str(),
                    "{result:?}"
                );
            }
            let exit_code = match expected {
                ResultCode::Ok => 0,
                ResultCode::Offered => 3,
                _ => 1,
            };
            assert_eq!(results[0].exit_code, Some(exit_code));
            let outcome = block_on(payer.send_payment(payment.clone())).unwrap();
            assert_eq!(outcome.result, expected);
        };
        expect_result(ResultCode::Offered);
        let key = PaymentKey {
            debit_bank_id: BankId(1),
            id,
        };
        match end_result {
            ResultCode::Ok => block_on(payee.accept_payment(key)),
            _ => block_on(payee.reject_payment(key, ReasonCode::NOT_SPECIFIED)),
        }
        .unwrap();
        expect_result(end_result);
    }
    assert_eq!(cluster.read_balance(2), "1000000001.00");
}

#[test]
fn report_the_end_of_a_queued_transfer() {
    const ID: &str = "7c9e6679-7425-40de-944b-e07fc1f90ae7";
    let cluster = TestCluster::start_cluster("");
    let gateway = Gateway::start_gateway(&cluster, 1, "");
    let message = IsoPayment {
        identifier: ("UETR", ID),
        ..IsoPayment::FIRST
    };
    let set_identity = |transfer| {
        set_field(
            set_field(transfer, "id", ID),
            "created_at",
            message.created_at,
        )
    };
    let queued = set_field(
        set_identity(build_queued(1, 2, UNFUNDED_AMOUNT)),
        "reference",
        "",
    );
    let file = format!(
        "id,created_at,debit_account,credit_account,amount\n{ID},{},1,2,{UNFUNDED_AMOUNT}\n",
        message.created_at
    );
    let expect_state =
        |http_status: u16, result: &str, exit_code: i32, iso_status: &str, note: &str| {
            let (status, write) = gateway.post_json("/v1/transfers", &queued);
            assert_eq!(
                json!([status, write["result"]]),
                json!([http_status, result])
            );
            let batch =
                gateway.post_json("/v1/transfer-batches", &json!({ "transfers": [queued] }));
            assert_eq!(batch.1["results"][0]["result"], result);
            let submission = cluster.submit_csv(&file, "");
            assert_eq!(submission.parse_json()["results"], json!({ result: 1 }));
            assert_eq!(submission.exit_code, Some(exit_code));
            let invalid_file = format!("{file}other,{},1,2,x\n", message.created_at);
            cluster.submit_csv(invalid_file, "").expect_failure(note);
            cluster.expect_status_report(
                &message.format_status_request(false),
                exit_code,
                &[iso_status],
            );
        };
    assert_eq!(gateway.post_json("/v1/transfers", &queued).0, 202);
    expect_state(202, "queued", 3, "PDNG", "may still settle");
    cluster
        .run_command("transfer --from 3 --to 1 --amount 500000000 --config bank-3/bank.toml")
        .expect_success();
    wait_until("the transfer settles", || {
        gateway.post_json("/v1/transfers", &queued).0 == 200
    });
    expect_state(200, "ok", 0, "ACSC", "has already applied");
    let lookup = gateway.get_json(&format!("/v1/transfers/{ID}")).1;
    let statement = gateway.get_json("/v1/accounts/1/statement").1;
    let entry = &statement["first_page"]["entries"][1];
    assert_eq!(
        [&lookup["end_record_index"], &lookup["ended_at"]],
        [&entry["record_index"], &entry["executed_at"]]
    );
    assert_eq!(cluster.read_balance(2), "2500000000.00");
}
